package io.epochsync.simulation;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.Author;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.StoredBundles;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A first sync shows whether a replica has stored bundles: its states then precede a replayed
 * change.
 */
final class BundleSchedulerTest {
  private static final int PATIENT_COUNT = 16;

  /** After so many rounds, bundles are outdated, but usable. */
  private static final int OUTDATING_ROUND_COUNT = 13;

  private final Scenario scenario =
      new Scenario(
          new ClusterShape(
              3, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000, new ContentSizes(16 << 10), 1));

  private final SimulatedNode successor = findReplicaNode(1);
  private final SimulatedNode follower = findReplicaNode(2);

  private int writtenRoundCount;

  @BeforeEach
  void importPatients() {
    IntStream.range(0, PATIENT_COUNT)
        .forEach(index -> scenario.importPatient("p" + index, "north"));
  }

  @Test
  void idleLeaderAndSuccessorStoreBundlesAndKeepThemAcrossARestart() {
    writeRounds(40);
    scenario.scheduler.runFor(65_000);
    successor.killProcess();
    successor.startProcess();
    writeToPatients(1, "last");
    scenario.scheduler.runFor(10_000);

    for (SimulatedNode node : List.of(scenario.leader, successor)) {
      assertThat(countBundles(node.listPartitionReplicas().getFirst())).isPositive();
    }
    assertThat(countBundles(follower.listPartitionReplicas().getFirst())).isZero();
    assertThat(pullFirstPatient(successor)).containsExactly("state p0 v40", "change p0 v41");
  }

  @Test
  void underLongBulkLoadTheLeaderReplacesUnusableBundles() {
    scenario.overloadNode(scenario.leader, 200_000);
    scenario.scheduler.runFor(65_000);
    writeRounds(40);
    scenario.scheduler.runFor(5_000);

    assertThat(isOutdated(scenario.leader)).isFalse();
  }

  @Test
  void underLongBulkLoadOnlyTheLeaderReplacesOutdatedBundles() {
    scenario.overloadNode(successor, 70_000);
    scenario.scheduler.runFor(2_000);
    writeRounds(OUTDATING_ROUND_COUNT);
    scenario.overloadNode(scenario.leader, 70_000);
    scenario.scheduler.runFor(55_000);
    assertThat(isOutdated(scenario.leader)).isTrue();

    scenario.scheduler.runFor(10_000);
    assertThat(isOutdated(scenario.leader)).isFalse();
    scenario.scheduler.runFor(20_000);
    assertThat(isOutdated(successor)).isTrue();

    scenario.scheduler.runFor(60_000);
    assertThat(isOutdated(successor)).isFalse();
  }

  @Test
  void underLongBulkLoadTheSuccessorReplacesUnusableBundles() {
    scenario.overloadNode(successor, 200_000);
    scenario.scheduler.runFor(65_000);
    writeRounds(OUTDATING_ROUND_COUNT);
    // An overloaded follower postpones its entries for up to 30 s.
    scenario.scheduler.runFor(35_000);
    assertThat(isOutdated(successor)).isTrue();

    writeRounds(OUTDATING_ROUND_COUNT);
    scenario.scheduler.runFor(35_000);
    assertThat(isOutdated(successor)).isFalse();
  }

  @Test
  void formerLeaderKeepsItsBundlesUntilTheyAreOutdated() {
    scenario.scheduler.runFor(1_000);
    transferLeadership(scenario.leader, follower);
    writeRounds(40);
    scenario.scheduler.runFor(5_000);
    transferLeadership(follower, scenario.leader);
    scenario.scheduler.runFor(5_000);
    PartitionReplica replica = follower.listPartitionReplicas().getFirst();
    assertThat(countBundles(replica)).isPositive();

    writeRounds(40);
    scenario.scheduler.runFor(5_000);
    scenario.awaitResult(
        scenario.cluster.callNode(follower, _ -> replica.getStateMachine().checkpoint()));

    assertThat(countBundles(replica)).isZero();
  }

  @Test
  void idleLeaderWaitsForTheStormOfTheOtherNodes() {
    scenario.cluster.getNodes().stream()
        .filter(node -> !node.equals(scenario.leader))
        .forEach(node -> scenario.overloadNode(node, 30_000));
    scenario.scheduler.runFor(5_000);
    writeRounds(40);
    scenario.scheduler.runFor(20_000);
    assertThat(isOutdated(scenario.leader)).isTrue();

    scenario.scheduler.runFor(20_000);
    assertThat(isOutdated(scenario.leader)).isFalse();
  }

  @Test
  void unusableBundlesAreReplacedBeforeTheOutdatedOnesOfATeamWithMoreMembers() {
    IntStream.range(0, PATIENT_COUNT)
        .forEach(index -> scenario.importPatient("q" + index, "south"));
    scenario.overloadNode(scenario.leader, 30_000);
    scenario.scheduler.runFor(5_000);
    writeRounds(OUTDATING_ROUND_COUNT);
    Operations note =
        Operations.of(
            Operation.update("chart", Edit.createTextField("note", "n".repeat(64 << 10))));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("long-note", "q0", note))));
    StoredBundles north = getBundles(scenario.leader, "north");
    StoredBundles south = getBundles(scenario.leader, "south");
    assertThat(north.isUsableByAllMembers()).isTrue();
    assertThat(south.isUsableByAllMembers()).isFalse();

    for (int millis = 0; millis < 60_000 && !south.hasFinishedPass(); millis++) {
      assertThat(isOutdated(scenario.leader)).isTrue();
      scenario.scheduler.runFor(1);
    }

    assertThat(south.hasFinishedPass()).isTrue();
  }

  @Test
  void waitingResyncsMoveOnlyToTheSuccessor() {
    IntStream.range(PATIENT_COUNT, 500)
        .forEach(index -> scenario.importPatient("p" + index, "north"));
    writeRounds(40);
    scenario.scheduler.runFor(65_000);
    scenario.leader.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.BULK_READ, true);
    successor.killProcess();
    List<DirectReader> readers =
        IntStream.range(0, 5)
            .mapToObj(index -> new Author(Scenario.NURSE.user(), "tablet" + index))
            .map(author -> new DirectReader(scenario.cluster, author, "north"))
            .toList();
    readers.forEach(
        reader ->
            reader.startPull(
                scenario.leader, Limits.MIN_PAGE_BYTES, SyncService.PageEncoding.BINARY, false));
    scenario.scheduler.runFor(2_000);
    successor.startProcess();
    scenario.scheduler.runFor(3_500);
    scenario.leader.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.BULK_READ, false);
    scenario.scheduler.runFor(1_000);

    for (DirectReader reader : readers) {
      scenario.pullEvents(reader, scenario.leader);
      assertThat(reader.getLastRefusal().getReplicas()).startsWith(successor.getClientUrl());
    }
  }

  static int countBundles(PartitionReplica replica) {
    int[] count = {0};
    replica
        .getState()
        .store
        .getRows()
        .scanPrefix(Table.STATE_BUNDLE.getPrefix(), (_, _) -> count[0]++);
    return count[0];
  }

  private SimulatedNode findReplicaNode(int index) {
    String url =
        scenario
            .awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE))
            .getFirst()
            .replicas()
            .get(index);
    return scenario.cluster.getNodes().stream()
        .filter(node -> node.getClientUrl().equals(url))
        .findFirst()
        .orElseThrow();
  }

  private void transferLeadership(SimulatedNode source, SimulatedNode target) {
    RaftReplica group = (RaftReplica) source.listPartitionReplicas().getFirst().getGroup();
    scenario.awaitResult(
        scenario.cluster.callNode(source, _ -> group.transferLeadership(target.getId())));
  }

  private static boolean isOutdated(SimulatedNode node) {
    return getBundles(node, "north").isPassDue(StoredBundles.Staleness.SEVERE);
  }

  private static StoredBundles getBundles(SimulatedNode node, String team) {
    return node.listPartitionReplicas().getFirst().getState().findTeam(team).getBundles();
  }

  private void writeRounds(int roundCount) {
    for (int count = 0; count < roundCount; count++) {
      writeToPatients(PATIENT_COUNT, "round" + writtenRoundCount++ + "-");
    }
  }

  private void writeToPatients(int patientCount, String marker) {
    Operations operations = Operations.of(Operation.update("chart", createMarkedField(marker)));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            IntStream.range(0, patientCount)
                .mapToObj(index -> Mutation.of(marker + index, "p" + index, operations))
                .toList()));
  }

  private List<String> pullFirstPatient(SimulatedNode node) {
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    scenario.awaitResult(
        reader
            .startPull(node, Limits.DEFAULT_PAGE_BYTES, SyncService.PageEncoding.BUNDLED, false)
            .end());
    return TestReader.describeEvents(reader.takeEvents()).stream()
        .filter(event -> event.contains(" p0 "))
        .toList();
  }
}
