package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.access.AccessOutcome.Status;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.simulation.cluster.ClusterShape;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap has space for about 7,000 idempotency keys. */
final class CallKeyLimitTest {
  private static final int PART_COUNT = 500;
  private static final String REFUSAL =
      "idempotency keys, and the heap of its leader permits no more";

  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 1, 3, 1 << 20, 4 << 20, Long.MAX_VALUE, 300_000));

  @Test
  void partsOfBatchesAreRefusedUntilKeysExpireWhileRepeatsAndSingleCallsContinue() {
    for (int batch = 0; batch < 7; batch++) {
      AdminCall call = createCall("batch" + batch);
      scenario.awaitResult(
          CompletableFuture.allOf(
              IntStream.range(0, PART_COUNT)
                  .mapToObj(index -> reserveKey(call.createPart(index)).exceptionally(_ -> null))
                  .toArray(CompletableFuture<?>[]::new)));
    }
    AdminCall excess = createCall("excess").createPart(0);

    assertThatThrownBy(() -> scenario.awaitResult(reserveKey(excess)))
        .hasMessageContaining(REFUSAL);
    scenario.awaitResult(reserveKey(createCall("batch0").createPart(0)));
    scenario.awaitResult(reserveKey(createCall("revoke")));
    AdminService service = scenario.leader.getProcess().getAdminService();
    scenario.awaitResult(service.startErasureSweep(createCall("sweep")));
    scenario.awaitResult(service.truncateFeeds(createCall("truncation"), 0));

    scenario.scheduler.runFor(16 * 60_000);
    assertThatNoException().isThrownBy(() -> scenario.awaitResult(reserveKey(excess)));
  }

  @Test
  void removalsHaveAReserveOfKeys() {
    for (int index = 0; index < 5_300; index++) {
      scenario.awaitResult(reserveKey(createCall("call" + index)).exceptionally(_ -> null));
    }
    AdminService service = scenario.leader.getProcess().getAdminService();

    assertThatThrownBy(() -> scenario.awaitResult(reserveKey(createCall("grant"))))
        .hasMessageContaining(REFUSAL);
    scenario.awaitResult(reserveKey(createCall("revoke").markRemoval()));
    scenario.awaitResult(
        service.revokeDevice(createCall("batch").createPart(0).markRemoval(), "other", "tablet"));
  }

  @Test
  void fullTargetRefusesGrantsUntilResultsExpireWhileRepeatsAndRevokesContinue() {
    for (int index = 0; index < CallLedger.MAX_TARGET_OPERATIONS; index++) {
      setMembership("grant" + index, true);
    }

    assertThatThrownBy(() -> setMembership("excess", true))
        .hasMessageContaining("6000 recent calls");
    assertThat(setMembership("revoke", false)).isEqualTo(Status.CHANGED);
    assertThat(setMembership("grant0", true)).isEqualTo(Status.CHANGED);
    assertThat(setMembership("second revoke", false)).isEqualTo(Status.UNCHANGED);

    scenario.scheduler.runFor(16 * 60_000);
    assertThat(setMembership("excess", true)).isEqualTo(Status.CHANGED);
  }

  @Test
  void resultsOfAFullTargetExpireOnAnIdlePartitionWithoutARefusal() {
    for (int index = 0; index < CallLedger.MAX_TARGET_OPERATIONS; index++) {
      setMembership("grant" + index, true);
    }

    scenario.scheduler.runFor(16 * 60_000);

    assertThat(setMembership("later", true)).isEqualTo(Status.UNCHANGED);
  }

  @Test
  void resultsOnAnIdlePartitionExpireAfterALeaderChange() {
    for (int index = 0; index < CallLedger.MAX_TARGET_OPERATIONS; index++) {
      setMembership("grant" + index, true);
    }
    scenario.leader.killProcess();
    scenario.scheduler.runFor(10_000);
    scenario.leader.startProcess();
    scenario.scheduler.runFor(20 * 60_000);

    assertThat(setMembership("later", true)).isEqualTo(Status.UNCHANGED);
  }

  @Test
  void callsThatEndAccessFitAfterOtherRevokesHaveFilledTheReserve() {
    AdminService service = scenario.leader.getProcess().getAdminService();
    setMembership("grant", true);
    for (int index = 1; index < 7_000; index++) {
      scenario.awaitResult(
          service.setMembership(createCall("revoke" + index), "south", "other", false, null));
    }

    assertThatThrownBy(
            () ->
                scenario.awaitResult(
                    service.setMembership(createCall("excess"), "south", "other", false, null)))
        .hasMessageContaining("recent calls");
    assertThat(setMembership("revoke", false)).isEqualTo(Status.CHANGED);
    assertThat(
            scenario
                .awaitResult(service.revokeDevice(createCall("device"), "other", "tablet"))
                .isChanged())
        .isTrue();
    assertThat(
            scenario
                .awaitResult(service.setSuspension(createCall("suspension"), "other", true))
                .outcome()
                .status())
        .isEqualTo(Status.CHANGED);
  }

  private Status setMembership(String key, boolean isMember) {
    AdminService service = scenario.leader.getProcess().getAdminService();
    return scenario
        .awaitResult(service.setMembership(createCall(key), "north", "other", isMember, null))
        .outcome()
        .status();
  }

  private CompletableFuture<Void> reserveKey(AdminCall call) {
    return scenario.cluster.callNode(
        scenario.leader, process -> process.getAdminService().reserveKey(call));
  }

  private static AdminCall createCall(String key) {
    return new AdminCall("admin", key, 0, AdminCall.NO_EXPIRY, () -> false);
  }
}
