package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.SimulatedClock;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bugs that random seeds and fault tests have found, each reduced to the steps that cause it. */
final class RegressionTest {
  private static final ClusterShape SMALL_LOG =
      new ClusterShape(3, 1, 3, 2048, 1L << 30, Long.MAX_VALUE, 300_000);

  private final Scenario scenario = new Scenario(SMALL_LOG);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @Test
  void purgeListsAStoreWhoseNodeLostPowerAfterItsFirstPage() {
    scenario.importPatient("p1", "north");
    // The page reaches its reader sooner than a message reaches the leader.
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 0, 0, 0, 0));
    var end = scenario.startPull(reader, scenario.otherNode).end();
    scenario.awaitResult(
        end.thenRun(() -> scenario.cluster.getNodes().forEach(SimulatedNode::cutPower)));
    assertThat(reader.takeEvents()).hasAtLeastOneElementOfType(Event.State.class);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(10_000);

    String purge = scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of()));

    AdminService service = scenario.leader.getProcess().getAdminService();
    assertThat(scenario.awaitResult(service.getPurge(purge)).pendingDevices()).hasSize(1);
  }

  @Test
  void writeDependsOnAnExpiredKeyOfAnEarlierCommandOfItsPush() {
    scenario.importPatient("p1", "north");
    Mutation first = createNote(1, "");
    pushAsNurse(first);
    scenario.cluster.skipTime(Duration.ofDays(20).toMillis());
    Dependency dependency =
        new Dependency(first.key(), Dependency.UNACKNOWLEDGED, List.of(), List.of());

    // The second write fills a command, and expires the key of the first.
    List<MutationResult> results =
        pushAsNurse(
            first,
            createNote(2, "x".repeat(140_000)),
            createNote(3, "").withAfter(List.of(dependency)));

    assertThat(results)
        .extracting(MutationResult::status)
        .containsOnly(MutationResult.Status.APPLIED);
  }

  private Mutation createNote(int sequence, String text) {
    long nowMillis = scenario.leader.getMachine().getLoop().getWallMillis();
    String key = new UUID((nowMillis + sequence) << 16 | 0x7000, Long.MIN_VALUE).toString();
    return Mutation.of(
        key,
        "p1",
        Operations.of(Operation.create("note" + sequence, Edit.createTextField("text", text))));
  }

  private List<MutationResult> pushAsNurse(Mutation... mutations) {
    return scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(mutations)));
  }

  @Test
  void sweepErasesABlockThatIsTruncatedDuringTheScrub() {
    SimulatedNode node = scenario.otherNode;
    AdminService service = scenario.leader.getProcess().getAdminService();
    String marker = MarkerScanner.createMarker("visit");
    Operations visit =
        Operations.of(Operation.create("visit", Edit.createTextField("note", marker)));
    scenario.importPatient("p1", "north");
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            node, SimulatedCluster.ADMINISTRATOR, List.of(Mutation.of("key", "p1", visit))));
    // A first sweep seals the block that holds the marker.
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of("chart")));
    scenario.awaitResult(service.startErasureSweep(AdminCall.of("admin")));
    scenario.scheduler.runFor(10_000);
    assertThat(node.scanStores()).containsExactly("visit");

    // After a checkpoint of 8 s, the scrub pauses for 8 s.
    String purge =
        scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of("visit")));
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, true);
    scenario.awaitResult(service.startErasureSweep(AdminCall.of("admin")));
    scenario.scheduler.runFor(8_000);
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, false);
    // These writes compact the log, so that its erasure causes no further checkpoint.
    for (int index = 0; index < 100; index++) {
      scenario.awaitResult(scenario.pushRecord(node, "p1", "record" + index));
    }
    scenario.scheduler.runFor(1_000);
    scenario.awaitResult(
        scenario.administrator.truncateFeeds(
            SimulatedClock.START_WALL_MILLIS + scenario.scheduler.getTimeMillis()));
    scenario.scheduler.runFor(30_000);

    assertThat(scenario.awaitResult(service.getPurge(purge)).purge().stage())
        .isEqualTo(Purge.Stage.ERASED);
    assertThat(node.scanStores()).isEmpty();
  }

  @Test
  void appliedWriteIsADuplicateIfARecordPurgePrecedesTheNodesOwnRepeat() {
    assertThat(purgeBeforeInternalRepeat(List.of("visit")))
        .isEqualTo(MutationResult.applied(1, true, List.of()).withPurgedRecords(List.of("visit")));
  }

  @Test
  void appliedWriteGetsRetryIfAPatientPurgePrecedesTheNodesOwnRepeat() {
    assertThat(purgeBeforeInternalRepeat(List.of()).status())
        .isEqualTo(MutationResult.Status.RETRY);
    assertThat(
            scenario.awaitResult(scenario.pushRecord(scenario.otherNode, "p1", "visit")).reason())
        .isEqualTo(MutationResult.Reason.PURGED);
  }

  /**
   * Returns the result of a push whose node learns nothing of it until {@code records} are purged.
   */
  private MutationResult purgeBeforeInternalRepeat(List<String> records) {
    SimulatedNode node = scenario.otherNode;
    scenario.importPatient("p1", "north");
    scenario.pullEvents(reader, scenario.leader);
    scenario.scheduler.runFor(1_000);

    scenario.cluster.getNetwork().blockLink(scenario.leader.getMachine(), node.getMachine());
    CompletableFuture<MutationResult> firstAttempt = scenario.pushRecord(node, "p1", "visit");
    scenario.scheduler.runFor(100);
    assertThat(scenario.pullEvents(reader, scenario.leader)).containsExactly("change p1 v1");
    scenario.awaitResult(scenario.administrator.purgePatient("p1", records));
    scenario.cluster.getNetwork().unblockLinks();

    return scenario.awaitResult(firstAttempt);
  }

  @Test
  void clusterRestartsAfterOneNodeHasLostItsLogButNotItsStore() {
    scenario.importPatient("p1", "north");
    scenario.awaitResult(scenario.administrator.purgePatient("p1", List.of("chart")));
    // The sweep makes every replica write a checkpoint.
    scenario.awaitResult(
        scenario.leader.getProcess().getAdminService().startErasureSweep(AdminCall.of("admin")));
    scenario.scheduler.runFor(10_000);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));

    scenario.cluster.getNodes().forEach(SimulatedNode::cutPower);
    SimulatedDisk disk = scenario.otherNode.getMachine().getDisk();
    disk.listFiles().stream().filter(name -> name.startsWith("wal-")).forEach(disk::deleteFile);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);

    scenario.scheduler.runUntil("the node is ready", 60_000, scenario.otherNode::isReady);
    assertThat(scenario.pullEvents(reader, scenario.otherNode)).endsWith("state p1 v2");
  }

  @Test
  void nodeWithAnOldDiskAcceptsACursorOfANewerKey() {
    SimulatedNode node = scenario.otherNode;
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(2_000);
    SimulatedNode.Backup backup = node.createBackup();
    scenario.awaitResult(
        scenario.leader.getProcess().getClusterService().rotateCursorKey(AdminCall.of("admin")));
    scenario.scheduler.runFor(5_000);
    scenario.pullEvents(reader, scenario.leader);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit"));

    node.restoreBackup(backup);
    scenario.isolateNode(node);
    node.startProcess();
    scenario.scheduler.runFor(100);
    DirectReader.Pull pull = scenario.startPull(reader, node);
    scenario.scheduler.runFor(100);
    assertThat(pull.end()).as("the pull waits for the controller's keys").isNotDone();

    scenario.cluster.getNetwork().unblockLinks();
    scenario.awaitResult(pull.end());
    scenario.scheduler.runUntil("the node is ready", 10_000, node::isReady);
    assertThat(scenario.pullEvents(reader, node)).containsExactly("change p1 v1");
  }
}
