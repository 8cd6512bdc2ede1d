package io.epochsync.simulation;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.erasure.TestReports;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.ReplicatedStateMachine.SnapshotSource;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every simulated disk when a purge is reported as erased. */
final class ErasureTest {
  /** Shorter than the delay of an automatic sweep. */
  private static final long SWEEP_TIMEOUT_MILLIS = 300_000;

  private static final long HOUR_MILLIS = 3_600_000;
  private static final ClusterShape FOUR_NODES =
      new ClusterShape(4, 4, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, HOUR_MILLIS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newNodeThatNeverLearnsOfItsRemovalErasesWhenItReturns(boolean pollsStatus) {
    Fixture fixture = new Fixture(FOUR_NODES);
    fixture.scheduler.runFor(5_000);
    SimulatedNode node = fixture.cluster.getNodes().getLast();
    node.wipeDisks();
    node.startProcess();
    fixture.scheduler.runFor(10_000);
    String purge = fixture.createAndPurgePatient();
    fixture.cluster.getNetwork().isolateMachines(List.of(node.getMachine()));
    fixture.scheduler.runFor(3_000);
    fixture.callNode(
        process -> process.getClusterService().removeNodes(AdminCall.of("admin"), node.getId()));
    fixture.scheduler.runFor(15_000);
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    fixture.callNode(
        process -> process.getClusterService().addNodes(AdminCall.of("admin"), node.getId()));
    fixture.scheduler.runFor(120_000);

    assertThat(scanNode(node)).contains("chart");

    fixture.cluster.getNetwork().unblockLinks();
    for (int step = 0; step < 50; step++) {
      // A status call can make the check of the node precede its first heartbeat.
      if (pollsStatus) {
        fixture.readStatus(purge);
      }
      fixture.scheduler.runFor(100);
    }
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void sweepResumesAfterAPowerLossOfAllNodes() {
    Fixture fixture = new Fixture(FOUR_NODES);
    String purge = fixture.createAndPurgePatient();
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));

    fixture.cluster.getNodes().forEach(SimulatedNode::cutPower);
    fixture.cluster.getNodes().forEach(SimulatedNode::startProcess);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void sweepThatPrecedesTheRegularTrimEmptiesTheOutboxes() {
    Fixture fixture = new Fixture(FOUR_NODES);
    for (int round = 0; round < 5; round++) {
      String purge = fixture.createAndPurgePatient();

      fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
      fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

      assertThat(fixture.findMarkers()).isEmpty();
    }
  }

  @Test
  void sweepErasesStoredBundles() {
    Fixture fixture =
        new Fixture(
            new ClusterShape(
                3,
                1,
                3,
                1 << 20,
                1L << 30,
                Long.MAX_VALUE,
                HOUR_MILLIS,
                new ContentSizes(1024),
                1));
    fixture.importMarkedPatient("p1");
    for (int round = 0; round < 3; round++) {
      Operations records = Operations.of(Operation.update("chart", createMarkedField("v" + round)));
      fixture.awaitResult(
          fixture.cluster.pushMutations(
              fixture.cluster.getNodes().getFirst(),
              SimulatedCluster.ADMINISTRATOR,
              List.of(Mutation.of("key" + round, "p1", records))));
    }
    fixture.scheduler.runFor(65_000);
    assertThat(fixture.listReplicas())
        .map(BundleSchedulerTest::countBundles)
        .containsExactlyInAnyOrder(1, 1, 0);

    fixture.erasePatient("p1");

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void purgeIsErasedWithinAnHourWithoutARequest() {
    Fixture fixture = new Fixture(ClusterShape.createDefault(2));

    String purge = fixture.createAndPurgePatient();

    fixture.awaitErasure(purge, HOUR_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void removingANodeThatStaysDownCompletesTheSweep() {
    Fixture fixture = new Fixture(FOUR_NODES);

    SimulatedNode stopped = fixture.cluster.getNodes().getLast();
    String purge = fixture.createAndPurgePatient();
    stopped.killProcess();
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.scheduler.runFor(120_000);
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(stopped.getId());

    fixture.callNode(
        node -> node.getClusterService().removeNodes(AdminCall.of("admin"), stopped.getId()));
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).contains("chart");
    stopped.wipeDisks();
    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void newNodeThatMissesASweepWhileItIsRemovedErasesWhenItReturns() {
    Fixture fixture = new Fixture(FOUR_NODES);
    // No check of the disks is due in the next 50 s.
    fixture.scheduler.runFor(5_000);
    SimulatedNode node = fixture.cluster.getNodes().getLast();
    node.wipeDisks();
    node.startProcess();
    fixture.scheduler.runFor(10_000);
    String purge = fixture.createAndPurgePatient();
    fixture.callNode(
        process -> process.getClusterService().removeNodes(AdminCall.of("admin"), node.getId()));
    fixture.scheduler.runFor(15_000);
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    assertThat(scanNode(node)).contains("chart");

    fixture.callNode(
        process -> process.getClusterService().addNodes(AdminCall.of("admin"), node.getId()));
    fixture.scheduler.runFor(5_000);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void nodeThatStartsFromAnOldCopyOfItsDiskErasesAgain(
      boolean isCopiedDuringSweep, boolean hasLaterSweep) {
    Fixture fixture = new Fixture(FOUR_NODES);
    String purge = fixture.createAndPurgePatient();
    SimulatedNode node = fixture.cluster.getNodes().get(2);
    if (isCopiedDuringSweep) {
      fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
      fixture.scheduler.runUntil(
          "a checkpoint stores the data", 30_000, () -> !node.scanStores().isEmpty());
    }
    node.stopProcess();
    fixture.awaitResult(node.getProcessExit());
    SimulatedNode.Backup copy = node.createBackup();
    node.startProcess();
    fixture.awaitErasure(purge, HOUR_MILLIS);

    node.restoreBackup(copy);
    assertThat(scanNode(node)).contains("chart");
    node.startProcess();
    if (hasLaterSweep) {
      fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    }
    fixture.scheduler.runFor(5_000);
    node.cutPower();
    node.startProcess();
    fixture.scheduler.runFor(SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void purgeIsNotErasedWhileAnOldCopyOfADiskHasItsData(boolean pausesOtherNodes) {
    Fixture fixture = new Fixture(FOUR_NODES);
    String purge = fixture.createAndPurgePatient();
    SimulatedNode node = fixture.cluster.getNodes().get(2);
    node.stopProcess();
    fixture.awaitResult(node.getProcessExit());
    SimulatedNode.Backup copy = node.createBackup();
    node.startProcess();
    fixture.awaitErasure(purge, HOUR_MILLIS);
    node.restoreBackup(copy);
    node.startProcess();
    fixture.scheduler.runUntil("the node is ready", 60_000, node::isReady);
    if (pausesOtherNodes) {
      assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(2);
      node.killProcess();
      fixture.scheduler.runFor(5_000);
      for (SimulatedNode other : fixture.cluster.getNodes()) {
        if (!other.equals(node)) {
          other.pauseProcess();
          fixture.scheduler.runFor(5_000);
          other.getMachine().getLoop().resume();
          fixture.scheduler.runFor(5_000);
        }
      }
      fixture.scheduler.runFor(20_000);
    }

    AdminService.PurgeStatus status = fixture.readStatus(purge);
    assertThat(status.purge().stage()).isNotEqualTo(Purge.Stage.ERASED);
    assertThat(status.pendingReplicas()).containsExactly(2);
    assertThat(
            fixture
                .callNode(process -> process.getReportService().listPurges(null, 10, false))
                .items())
        .noneMatch(listed -> listed.stage() == Purge.Stage.ERASED);
    if (pausesOtherNodes) {
      node.startProcess();
    }
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void oldDiskCountsAgainstAPurgeThatWasErasedDuringALaterSweep() {
    Fixture fixture = new Fixture(FOUR_NODES);
    String purge = fixture.createAndPurgePatient();
    SimulatedNode node = fixture.cluster.getNodes().get(2);
    node.stopProcess();
    fixture.awaitResult(node.getProcessExit());
    SimulatedNode.Backup copy = node.createBackup();
    node.startProcess();
    fixture.scheduler.runFor(10_000);
    List<byte[]> reports = new ArrayList<>();
    AtomicInteger repeatedIndex = new AtomicInteger();
    fixture
        .cluster
        .getNodes()
        .getLast()
        .restartWithResponseEditor(
            RpcTypes.POLL_SWEEP,
            report -> {
              reports.add(report);
              return repeatedIndex.get() < 0 ? report : reports.get(repeatedIndex.get());
            });

    // The last node reports the end of the first sweep only during the second, and nothing later.
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.scheduler.runFor(30_000);
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(3);
    int completionIndex = reports.size() - 1;
    fixture.importMarkedPatient("later");
    String laterPurge = fixture.purgePatient("later");
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.scheduler.runFor(5_000);
    repeatedIndex.set(completionIndex);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    assertThat(fixture.readStatus(laterPurge).purge().stage()).isEqualTo(Purge.Stage.SWEEPING);
    fixture.scheduler.runFor(1_000);

    node.restoreBackup(copy);
    node.startProcess();
    fixture.scheduler.runUntil(
        "the node has replicas", 10_000, () -> !node.listReplicas().isEmpty());
    setMaintenanceSuspended(List.of(node), true);
    fixture.scheduler.runFor(10_000);

    assertThat(scanNode(node)).contains("chart");
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(2);
    setMaintenanceSuspended(List.of(node), false);
    repeatedIndex.set(-1);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void neitherARestartNorAnEmptyDiskStartsASweep() {
    Fixture fixture = new Fixture(FOUR_NODES);
    fixture.awaitErasure(fixture.createAndPurgePatient(), HOUR_MILLIS);
    String laterPurge = fixture.createAndPurgePatient();

    fixture.cluster.getNodes().forEach(SimulatedNode::cutPower);
    fixture.cluster.getNodes().getLast().wipeDisks();
    fixture.cluster.getNodes().forEach(SimulatedNode::startProcess);
    fixture.scheduler.runFor(SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.readStatus(laterPurge).purge().stage()).isEqualTo(Purge.Stage.FENCED);
  }

  @Test
  void nodeThatGainsAReplicaAfterItsReportErasesAgain() {
    Fixture fixture = new Fixture(FOUR_NODES);
    List<SimulatedNode> slowNodes = fixture.cluster.getNodes().subList(0, 3);
    fixture.callNode(node -> node.getClusterService().drainNodes(AdminCall.of("admin"), 3));
    fixture.scheduler.runFor(60_000);

    String purge = fixture.createAndPurgePatient();
    setMaintenanceSuspended(slowNodes, true);
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.scheduler.runFor(2_000);
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(0, 1, 2);

    fixture.callNode(node -> node.getClusterService().addNodes(AdminCall.of("admin"), 3));
    SimulatedNode added = fixture.cluster.getNodes().getLast();
    fixture.scheduler.runUntil(
        "node 3 receives the purged data", 30_000, () -> !scanNode(added).isEmpty());
    setMaintenanceSuspended(slowNodes, false);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  @Test
  void reportCountsOnlyIfTheNextPollFindsItsGeneration() {
    Fixture fixture = new Fixture(FOUR_NODES);
    AtomicLong generation = new AtomicLong();
    AtomicBoolean receivesOldData = new AtomicBoolean(true);
    fixture
        .cluster
        .getNodes()
        .getLast()
        .restartWithResponseEditor(
            RpcTypes.POLL_SWEEP,
            report ->
                TestReports.replaceGeneration(
                    report, generation.addAndGet(receivesOldData.get() ? 1 : 0)));
    String purge = fixture.createAndPurgePatient();

    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.scheduler.runFor(60_000);
    AdminService.PurgeStatus status = fixture.readStatus(purge);
    assertThat(status.pendingReplicas()).as("nodes that have not reported").isEmpty();
    assertThat(status.purge().stage()).isEqualTo(Purge.Stage.SWEEPING);

    receivesOldData.set(false);
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
  }

  @Test
  void snapshotFromBeforeAPurgeSendsNoDataAfterTheSweep() {
    Fixture fixture = new Fixture(FOUR_NODES);
    fixture.importMarkedPatient("p");
    Map<PartitionReplica, SnapshotSource> snapshots = new LinkedHashMap<>();
    for (PartitionReplica replica : fixture.listReplicas()) {
      Supplier<SnapshotSource> open =
          () -> fixture.callOnLoop(replica, replica.getStateMachine()::openSnapshot);
      if (!fixture.scanSnapshot(replica, open.get()).isEmpty()) {
        snapshots.put(replica, open.get());
      }
    }
    assertThat(snapshots).as("snapshots with the patient's data").isNotEmpty();

    fixture.erasePatient("p");

    snapshots.forEach(
        (replica, snapshot) -> assertThat(fixture.scanSnapshot(replica, snapshot)).isEmpty());
  }

  @Test
  void sweepErasesAnImportFromTheStoreOfItsDirectory() {
    Fixture fixture = new Fixture(FOUR_NODES);
    // Most of these patients have their directory in another partition than their team.
    for (String patient : List.of("p1", "p2", "p3", "p4")) {
      fixture.importMarkedPatient(patient);
      fixture
          .listReplicas()
          .forEach(replica -> fixture.callOnLoop(replica, replica.getStateMachine()::makeDurable));

      fixture.erasePatient(patient);

      assertThat(fixture.findMarkers()).isEmpty();
    }
  }

  @Test
  void purgedDiscardedWriteIsErasedAlsoAfterAHandoffAndARepeat() {
    Fixture fixture = new Fixture(FOUR_NODES);
    Mutation write =
        Mutation.of("k", "p", Operations.of(Operation.update("visit", createMarkedField("visit"))));
    Runnable push =
        () ->
            fixture.awaitResult(
                fixture.cluster.pushMutations(
                    fixture.cluster.getNodes().getFirst(),
                    SimulatedCluster.ADMINISTRATOR,
                    List.of(write)));
    fixture.awaitResult(
        fixture.administrator.importPatient("p", List.of("north"), Operations.EMPTY));
    push.run();
    fixture.callNode(
        node ->
            node.getHeldWriteService()
                .discardHeldWrites(AdminCall.of("admin"), "p", List.of("k"), null));
    assertThat(fixture.findMarkers()).contains("visit");

    fixture.cluster.getCheckers().writes().recordKeyPurge("k");
    var request = new AdminService.PurgeRequest("p", List.of(HeldWrite.createPurgeId("k")), null);
    String purge =
        fixture
            .callAdminService(service -> service.purge(AdminCall.of("admin"), request))
            .outcome()
            .purge();
    fixture.awaitResult(fixture.administrator.assignPatient("p", List.of("east")));
    fixture.callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
    fixture.awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    push.run();

    assertThat(fixture.findMarkers()).isEmpty();
  }

  private static void setMaintenanceSuspended(List<SimulatedNode> nodes, boolean isSuspended) {
    nodes.forEach(
        node ->
            node.getMachine()
                .getLoop()
                .setJobsSuspended(EventLoop.Priority.MAINTENANCE, isSuspended));
  }

  private static List<String> scanNode(SimulatedNode node) {
    return Stream.concat(node.scanStores().stream(), node.scanLog().stream()).toList();
  }

  /** A cluster with three teams, and an administrator who repeats each call until it succeeds. */
  private static final class Fixture {

    final Scheduler scheduler = new Scheduler(1);
    final SimulatedCluster cluster;
    final Administrator administrator;
    private int patientCount;

    Fixture(ClusterShape shape) {
      cluster = new SimulatedCluster(scheduler, shape);
      administrator = new Administrator(cluster, cluster.getNodes());
      List.of("north", "south", "east")
          .forEach(team -> awaitResult(administrator.createTeam(team)));
    }

    /** Imports a shared patient, writes to it, moves its home, and returns the ID of its purge. */
    String createAndPurgePatient() {
      String patient = "p" + ++patientCount;
      Operations records = Operations.of(Operation.create("chart", createMarkedField("chart")));
      awaitResult(administrator.importPatient(patient, List.of("north", "south"), records));
      awaitResult(
          cluster.pushMutations(
              cluster.getNodes().getFirst(),
              SimulatedCluster.ADMINISTRATOR,
              List.of(Mutation.of(patient, patient, records))));
      awaitResult(administrator.assignPatient(patient, List.of("east", "south")));
      assertThat(findMarkers()).contains("chart");
      return purgePatient(patient);
    }

    void importMarkedPatient(String patient) {
      Operations records = Operations.of(Operation.create("chart", createMarkedField("chart")));
      awaitResult(administrator.importPatient(patient, List.of("north"), records));
    }

    void erasePatient(String patient) {
      String purge = purgePatient(patient);
      callAdminService(service -> service.startErasureSweep(AdminCall.of("admin")));
      awaitErasure(purge, SWEEP_TIMEOUT_MILLIS);
    }

    List<PartitionReplica> listReplicas() {
      return cluster.getNodes().stream()
          .flatMap(node -> node.listPartitionReplicas().stream())
          .toList();
    }

    /** Returns the markers in the chunks that {@code snapshot} gives before it ends or fails. */
    Set<String> scanSnapshot(PartitionReplica replica, SnapshotSource snapshot) {
      ByteWriter content = new ByteWriter();
      byte[] chunk;
      do {
        chunk = callOnLoop(replica, () -> snapshot.readChunk().exceptionally(_ -> new byte[0]));
        content.writeRaw(chunk);
      } while (chunk.length > 0);
      return MarkerScanner.findMarkers(content.toByteArray());
    }

    <T> T callOnLoop(PartitionReplica replica, Supplier<CompletableFuture<T>> call) {
      return awaitResult(
          CompletableFuture.supplyAsync(call, replica.loop::execute).thenCompose(result -> result));
    }

    String purgePatient(String patient) {
      return callAdminService(
          service ->
              service
                  .purge(
                      AdminCall.of("admin"),
                      new AdminService.PurgeRequest(patient, List.of(), null))
                  .thenApply(result -> result.outcome().purge()));
    }

    AdminService.PurgeStatus readStatus(String purge) {
      return callAdminService(service -> service.getPurge(purge));
    }

    void awaitErasure(String purge, long timeoutMillis) {
      long deadlineMillis = scheduler.getTimeMillis() + timeoutMillis;
      for (var status = readStatus(purge);
          status.purge().stage() != Purge.Stage.ERASED;
          status = readStatus(purge)) {
        assertThat(scheduler.getTimeMillis())
            .as("the time of %s", status)
            .isLessThan(deadlineMillis);
        scheduler.runFor(500);
      }
    }

    List<String> findMarkers() {
      return cluster.getNodes().stream().flatMap(node -> scanNode(node).stream()).toList();
    }

    <T> T callAdminService(Function<AdminService, CompletableFuture<T>> call) {
      return callNode(node -> call.apply(node.getAdminService()));
    }

    <T> T callNode(Function<ClusterNode, CompletableFuture<T>> call) {
      return awaitResult(administrator.repeatCall("an erasure call", call, _ -> {}));
    }

    <T> T awaitResult(CompletableFuture<T> future) {
      return scheduler.awaitResult(future, 600_000);
    }
  }
}
