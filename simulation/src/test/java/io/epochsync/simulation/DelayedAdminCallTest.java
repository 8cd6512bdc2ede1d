package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of an administrator's call reaches the leader late. */
final class DelayedAdminCallTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void copyWithTheSameKeyGetsTheOriginalResultAndDoesNotUndoARevoke() {
    AdminCall call = new AdminCall("admin", "key", 1, AdminCall.NO_EXPIRY, () -> false);
    AccessResult original = scenario.awaitResult(grantMembership(call));
    assertThat(revokeMembership()).isEqualTo(AccessOutcome.Status.CHANGED);
    scenario.isolateNode(scenario.leader);

    assertThat(scenario.awaitResult(grantMembership(call))).isEqualTo(original);
    assertThat(revokeMembership()).isEqualTo(AccessOutcome.Status.UNCHANGED);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 0, 3_600_000})
  void callThatExpiresOnThePeerLinkIsDroppedAtAnyClockSkew(long leaderOffsetMillis) {
    scenario.leader.getMachine().getClock().setWallOffset(leaderOffsetMillis);
    // Reading the leader's clock takes 200 ms, and the command arrives 100 ms later.
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 0, 0, 0, 0));
    long expiresAtMillis = scenario.otherNode.getMachine().getClock().getWallMillis() + 250;
    var grant = grantMembership(new AdminCall("admin", null, 0, expiresAtMillis, () -> false));
    scenario.scheduler.runFor(3_000);

    assertThat(grant.exceptionNow()).hasMessageContaining("Request-Expires passed");
    assertThat(revokeMembership()).isEqualTo(AccessOutcome.Status.UNCHANGED);
  }

  @Test
  void callThatExpiresOnThePeerLinkIsDroppedIfTheLeadersClockIsSetBack() {
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 0, 0, 0, 0));
    long expiresAtMillis = scenario.otherNode.getMachine().getClock().getWallMillis() + 250;
    var grant = grantMembership(new AdminCall("admin", null, 0, expiresAtMillis, () -> false));
    // The leader's clock has been read, and the command has not arrived.
    scenario.scheduler.runFor(200);
    scenario.leader.getMachine().getClock().setWallOffset(-30_000);
    scenario.scheduler.runFor(3_000);

    assertThat(grant).isCompletedExceptionally();
    assertThat(revokeMembership()).isEqualTo(AccessOutcome.Status.UNCHANGED);
  }

  @Test
  void callThatIsAbandonedOnAnIsolatedNodeIsNotRetried() {
    AtomicBoolean isAbandoned = new AtomicBoolean();
    scenario.isolateNode(scenario.otherNode);
    var grant =
        grantMembership(new AdminCall("admin", null, 0, AdminCall.NO_EXPIRY, isAbandoned::get));
    scenario.scheduler.runFor(1_000);
    isAbandoned.set(true);
    scenario.cluster.getNetwork().unblockLinks();
    scenario.scheduler.runFor(7_000);

    assertThat(grant.exceptionNow()).hasMessageContaining("the node was paused");
    assertThat(revokeMembership()).isEqualTo(AccessOutcome.Status.UNCHANGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void repeatOfAnInterruptedCallHasTheFirstEffectAndResult(int stepCount) {
    awaitEnd(getService().createTeam(createInterruptedCall("team", stepCount), "east"));
    assertThat(scenario.awaitResult(getService().createTeam(createCall("team"), "east"))).isTrue();

    awaitEnd(getService().setLateNotes(createInterruptedCall("notes", stepCount), "east", true));
    boolean hadEffect =
        scenario.awaitResult(getService().setLateNotes(AdminCall.of("admin"), "east", false));
    assertThat(scenario.awaitResult(getService().setLateNotes(createCall("notes"), "east", true)))
        .isTrue();
    assertThat(scenario.awaitResult(getService().readLateNotes("east"))).isEqualTo(!hadEffect);
  }

  private static AdminCall createCall(String key) {
    return createInterruptedCall(key, Integer.MAX_VALUE);
  }

  /** Returns a call that is abandoned once it has started {@code stepCount} steps. */
  private static AdminCall createInterruptedCall(String key, int stepCount) {
    AtomicInteger startedCount = new AtomicInteger();
    return new AdminCall(
        "admin", key, 1, AdminCall.NO_EXPIRY, () -> startedCount.incrementAndGet() > stepCount);
  }

  private void awaitEnd(CompletableFuture<?> call) {
    scenario.awaitResult(call.handle((_, _) -> true));
  }

  private CompletableFuture<AccessResult> grantMembership(AdminCall call) {
    return getService().setMembership(call, "north", "visitor", true, null);
  }

  private AccessOutcome.Status revokeMembership() {
    return scenario
        .awaitResult(
            getService().setMembership(AdminCall.of("admin"), "north", "visitor", false, null))
        .outcome()
        .status();
  }

  private AdminService getService() {
    return scenario.otherNode.getProcess().getAdminService();
  }
}
