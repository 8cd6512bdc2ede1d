package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listings and counts of held writes while their patient moves. */
final class HeldListingTest {
  private static final int MOVE_COUNT = 100;

  private Scenario scenario = new Scenario(3);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listingIsCompleteDuringAHandoff(boolean namesPatient) {
    assertThat(scenario.awaitResult(listHeldKeys(namesPatient))).as("an unknown patient").isEmpty();
    holdWrite("p1");

    assertThat(queryDuringMoves(() -> listHeldKeys(namesPatient))).containsExactly(List.of("key"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countIsExactDuringAHandoff(boolean isTeamReviewer) {
    holdWrite("p1");
    List<String> teams = isTeamReviewer ? List.of("north", "south") : null;

    assertThat(queryDuringMoves(() -> describeCounts(scenario.leader, teams)))
        .containsExactlyInAnyOrder("1 [north=1]", "1 [south=1]");
  }

  @Test
  void listingIsCompleteIfItSpansSeveralHandoffs() {
    holdWrite("p1");
    delayPackets();

    assertThat(queryDuringMoves(() -> listHeldKeys(false))).containsExactly(List.of("key"));
  }

  @Test
  void countIsExactIfItSpansSeveralHandoffs() {
    holdWrite("p1");
    delayPackets();

    assertThat(queryDuringMoves(() -> describeCounts(scenario.leader, null)))
        .containsExactlyInAnyOrder("1 [north=1]", "1 [south=1]");
  }

  @Test
  void countIsExactWhileOneOfTwoRecipientsIsUnreachable() {
    scenario.awaitResult(scenario.administrator.createTeam("west"));
    SimulatedNode source = findTeamLeader("north");
    SimulatedNode mirror = findTeamLeader("south");
    SimulatedNode newHome = findTeamLeader("west");
    assertThat(List.of(source, mirror, newHome)).doesNotHaveDuplicates();
    holdWrite("p1");

    int stalledCount = 0;
    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      var assignment = scenario.administrator.assignPatient("p1", List.of("west", "south"));
      scenario.scheduler.runFor(delayMillis);
      scenario.cluster.getNetwork().blockLink(mirror.getMachine(), source.getMachine());
      scenario.scheduler.runFor(200);

      assertThat(scenario.awaitResult(describeCounts(newHome, null)))
          .isIn("1 [north=1]", "1 [south=1, west=1]");
      assertThat(scenario.awaitResult(listHeldKeys(newHome, null, null))).containsExactly("key");
      stalledCount += assignment.isDone() ? 0 : 1;
      scenario.cluster.getNetwork().unblockLinks();
      scenario.awaitResult(assignment);
      scenario.awaitResult(scenario.administrator.assignPatient("p1", List.of("north")));
    }
    assertThat(stalledCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"p1", "p2", "p3", "p4"})
  void sourceThatMissesTheEndOfItsHandoffDoesNotReportOutdatedTeams(String patient) {
    scenario.awaitResult(scenario.administrator.createTeam("west"));
    SimulatedNode source = findTeamLeader("north");
    SimulatedNode newHome = findTeamLeader("south");
    SimulatedNode observer = findTeamLeader("west");
    Administrator administrator = new Administrator(scenario.cluster, List.of(observer));
    holdWrite(patient);

    int checkedCount = 0;
    // If the directory needs the blocked link, the two assignments must end first, in about 40 ms.
    for (int delayMillis = 0; delayMillis < 56; delayMillis++) {
      var assignments =
          administrator
              .assignPatient(patient, List.of("south"))
              .thenCompose(_ -> administrator.assignPatient(patient, List.of("west")));
      scenario.scheduler.runFor(delayMillis);
      scenario.cluster.getNetwork().blockLink(newHome.getMachine(), source.getMachine());
      scenario.scheduler.runFor(300);

      if (assignments.isDone()) {
        checkedCount++;
        assertThat(scenario.awaitResult(describeCounts(observer, null))).isEqualTo("1 [west=1]");
        assertThat(scenario.awaitResult(listHeldKeys(observer, "south", null))).isEmpty();
        assertThat(scenario.awaitResult(describeCounts(observer, List.of("south"))))
            .isEqualTo("0 []");
      }
      scenario.cluster.getNetwork().unblockLinks();
      scenario.awaitResult(assignments);
      scenario.scheduler.runFor(10_000);
      scenario.awaitResult(administrator.assignPatient(patient, List.of("north")));
    }
    assertThat(checkedCount).isPositive();
  }

  @Test
  void listingThatSpansAMoveAndARestartOfItsSourceIsRefused() {
    scenario = new Scenario(new ClusterShape(3, 3, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    scenario.awaitResult(scenario.administrator.createTeam("west"));
    SimulatedNode source = findTeamLeader("north");
    SimulatedNode newHome = findTeamLeader("south");
    SimulatedNode observer = findTeamLeader("west");
    List<String> patients = List.of("p1", "p2", "p3", "p4", "p5", "p6");
    patients.forEach(this::holdWrite);
    scenario.cluster.getNetwork().blockLink(observer.getMachine(), source.getMachine());
    var listing = listHeldKeys(observer, null, null);
    scenario.scheduler.runFor(100);
    // Only the moves whose directory is not on the observer can finish.
    Administrator administrator = new Administrator(scenario.cluster, List.of(newHome));
    patients.forEach(patient -> administrator.assignPatient(patient, List.of("south")));
    scenario.scheduler.runFor(500);
    source.stopProcess();
    scenario.awaitResult(source.getProcessExit());
    source.startProcess();
    scenario.cluster.getNetwork().unblockLinks();

    Throwable refusal = scenario.awaitResult(listing.handle((_, failure) -> failure));
    assertThat(refusal).hasMessageContaining("a replica started during the call");
  }

  @ParameterizedTest
  @ValueSource(longs = {-10_000, -120_000})
  void listingIsCompleteIfASlowClockHasDatedTheEndOfAHandoff(long clockErrorMillis) {
    scenario = new Scenario(new ClusterShape(3, 3, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
    scenario.awaitResult(scenario.administrator.createTeam("west"));
    SimulatedNode source = findTeamLeader("north");
    SimulatedNode newHome = findTeamLeader("south");
    SimulatedNode observer = findTeamLeader("west");
    List<String> patients = List.of("p1", "p2", "p3", "p4", "p5", "p6");
    patients.forEach(this::holdWrite);
    source.setClockError(clockErrorMillis);
    // A listing is refused if it takes longer than a replica has run.
    scenario.scheduler.runFor(30_000);
    scenario.cluster.getNetwork().blockLink(observer.getMachine(), source.getMachine());
    var listing = listHeldKeys(observer, null, null);
    var counts = describeCounts(observer, null);
    scenario.scheduler.runFor(100);
    Administrator administrator = new Administrator(scenario.cluster, List.of(newHome));
    patients.forEach(patient -> administrator.assignPatient(patient, List.of("south")));
    scenario.scheduler.runFor(500);

    // As for a new leader with a correct clock.
    source.setClockError(0);
    scenario.cluster.getNetwork().unblockLinks();

    assertThat(scenario.awaitResult(listing)).hasSameSizeAs(patients);
    assertThat(scenario.awaitResult(counts)).startsWith(patients.size() + " [");
  }

  private SimulatedNode findTeamLeader(String team) {
    scenario.awaitResult(scenario.administrator.setMembership(team, Scenario.NURSE.user(), true));
    return scenario
        .awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE))
        .stream()
        .filter(route -> route.team().equals(team))
        .flatMap(
            route ->
                scenario.cluster.getNodes().stream()
                    .filter(node -> node.getClientUrl().equals(route.replicas().getFirst())))
        .findFirst()
        .orElseThrow();
  }

  private void delayPackets() {
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(500, 0, 0, 0.05, 100));
  }

  private void holdWrite(String patient) {
    scenario.importPatient(patient, "north");
    Mutation update = Mutation.of("key", patient, Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(update)));
  }

  /** Starts {@code query} once per millisecond, and returns its distinct results. */
  private <T> List<T> queryDuringMoves(Supplier<CompletableFuture<T>> query) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (int move = 0; move < MOVE_COUNT; move++) {
      var assignment =
          scenario.administrator.assignPatient("p1", List.of(move % 2 == 0 ? "south" : "north"));
      while (!assignment.isDone()) {
        results.add(query.get());
        scenario.scheduler.runFor(1);
      }
    }
    return results.stream().map(scenario::awaitResult).distinct().toList();
  }

  /** Returns the total, followed by the count of each team. */
  private CompletableFuture<String> describeCounts(
      SimulatedNode node, @Nullable List<String> reviewerTeams) {
    var reviewer =
        reviewerTeams == null ? null : new HeldWriteService.Reviewer("reviewer", reviewerTeams);
    return scenario
        .cluster
        .callNode(node, process -> process.getHeldWriteService().countHeldWrites(reviewer))
        .thenApply(
            summary ->
                summary.total()
                    + " "
                    + summary.queues().stream()
                        .map(queue -> queue.team() + "=" + queue.count())
                        .toList());
  }

  private CompletableFuture<List<String>> listHeldKeys(boolean namesPatient) {
    return listHeldKeys(scenario.leader, null, namesPatient ? "p1" : null);
  }

  private CompletableFuture<List<String>> listHeldKeys(
      SimulatedNode node, @Nullable String team, @Nullable String patient) {
    return scenario
        .cluster
        .callNode(
            node,
            process ->
                process
                    .getHeldWriteService()
                    .listHeldWrites(
                        new HeldWriteService.Filter(team, patient, null, false, null, null),
                        null,
                        null,
                        10,
                        false))
        .thenApply(page -> page.items().stream().map(HeldWriteService.HeldSummary::key).toList());
  }
}
