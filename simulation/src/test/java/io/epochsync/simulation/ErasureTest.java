package io.epochsync.simulation;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Searches every simulated disk at the instant at which a purge is reported as erased. */
final class ErasureTest {
  private static final int SEED_COUNT = Integer.getInteger("erasure.seeds", 60);
  private static final int PURGES_PER_SEED = 4;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final ClusterShape FOUR_NODES =
      new ClusterShape(4, 4, 3, 1 << 20, 1L << 30, HOUR_MILLIS);

  @Test
  void sweepsSurviveRandomFaults() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                runSweepsUnderFaults(seed);
              } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(
                    "seed " + seed + " failed: " + failure.getMessage(), failure);
              }
            });
  }

  @Test
  void purgeIsErasedWithinAnHourWithoutARequest() {
    Fixture fixture = new Fixture(new Scheduler(1), ClusterShape.createDefault(2));
    assertThat(fixture.createPatient("p0")).hasSameElementsAs(fixture.findMarkers());
    String purge = fixture.purgePatient("p0");

    fixture.awaitErasure(purge, HOUR_MILLIS, 60_000);

    assertThat(fixture.findMarkers()).noneMatch(marker -> marker.startsWith("p0"));
  }

  @Test
  void removingANodeThatStaysDownCompletesTheSweep() {
    Fixture fixture = new Fixture(new Scheduler(1), FOUR_NODES);
    fixture.createPatient("p0");
    SimulatedNode stopped = fixture.cluster.getNodes().getLast();
    stopped.killProcess();
    String purge = fixture.purgePatient("p0");
    fixture.callAdminService(AdminService::startErasureSweep);
    fixture.scheduler.runFor(120_000);
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(stopped.getId());

    fixture.callNode(node -> node.getClusterService().removeNode(stopped.getId()));
    fixture.awaitErasure(purge, 300_000, 100);

    assertThat(fixture.findMarkers()).contains("p0-chart");
    stopped.wipeDisks();
    assertThat(fixture.findMarkers()).noneMatch(marker -> marker.startsWith("p0"));
  }

  @Test
  void nodeThatGainsAReplicaAfterItsReportErasesAgain() {
    Fixture fixture = new Fixture(new Scheduler(1), FOUR_NODES);
    List<SimulatedNode> slowNodes = fixture.cluster.getNodes().subList(0, 3);
    fixture.callNode(node -> node.getClusterService().drainNode(3));
    fixture.scheduler.runFor(60_000);
    fixture.createPatient("p0");
    String purge = fixture.purgePatient("p0");
    setMaintenanceDuration(slowNodes, 30_000_000);
    fixture.callAdminService(AdminService::startErasureSweep);
    fixture.scheduler.runFor(2_000);
    assertThat(fixture.readStatus(purge).pendingReplicas()).containsExactly(0, 1, 2);

    fixture.callNode(node -> node.getClusterService().addNode(3));
    SimulatedNode added = fixture.cluster.getNodes().getLast();
    fixture.scheduler.runUntil(
        "node 3 receives the purged data",
        30_000,
        () -> !MarkerScanner.findMarkers(added::scanDisks).isEmpty());
    setMaintenanceDuration(slowNodes, 1_000);
    fixture.awaitErasure(purge, 300_000, 100);

    assertThat(fixture.findMarkers()).isEmpty();
  }

  private static void setMaintenanceDuration(List<SimulatedNode> nodes, int durationMicros) {
    nodes.forEach(
        node ->
            node.getMachine()
                .getLoop()
                .setJobDurationMicros(EventLoop.Priority.MAINTENANCE, durationMicros));
  }

  private static void runSweepsUnderFaults(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    Fixture fixture = new Fixture(scheduler, ClusterShape.createRandom(scheduler.createRandom()));
    Set<String> expected = new TreeSet<>();
    // Old copies of disks and the disks of removed nodes are outside the guarantee.
    FaultInjector faults =
        new FaultInjector(
            fixture.cluster,
            fault ->
                switch (fault) {
                  case OLD_DISK -> FaultInjector.Fault.EMPTY_DISK;
                  case NODE_REMOVAL -> FaultInjector.Fault.DRAIN;
                  default -> fault;
                });
    for (int index = 0; index < PURGES_PER_SEED; index++) {

      faults.startFaults();
      CompletableFuture<Void> faultsEnd = new CompletableFuture<>();
      scheduler.scheduleMillis(
          20_000,
          () -> {
            faults.stopFaults();
            faultsEnd.complete(null);
          });
      String patient = "p" + index;
      expected.addAll(fixture.createPatient(patient));
      String purge =
          index % 2 == 0 ? fixture.purgePatient(patient) : fixture.purgePatient(patient, "visit");
      expected.removeAll(
          index % 2 == 0
              ? List.of(patient + "-visit", patient + "-chart")
              : List.of(patient + "-visit"));
      fixture.callAdminService(AdminService::startErasureSweep);

      // The timeout is shorter than the delay of an automatic sweep.
      fixture.awaitErasure(purge, 600_000, 50);

      assertThat(fixture.findMarkers()).isEqualTo(expected);
      fixture.awaitResult(faultsEnd);
      assertThat(fixture.findMarkers()).isEqualTo(expected);
    }
  }

  /** A cluster with three teams, and an administrator who repeats each call until it succeeds. */
  private static final class Fixture {

    final Scheduler scheduler;
    final SimulatedCluster cluster;
    final Administrator administrator;

    Fixture(Scheduler scheduler, ClusterShape shape) {
      this.scheduler = scheduler;
      cluster = new SimulatedCluster(scheduler, shape);
      administrator = new Administrator(cluster, cluster.getNodes());
      List.of("north", "south", "east")
          .forEach(team -> awaitResult(administrator.createTeam(team)));
    }

    /** Imports a shared patient, writes to it, and moves its home. Returns its markers. */
    List<String> createPatient(String patient) {
      List<String> markers = List.of(patient + "-chart", patient + "-visit");
      Operations records =
          Operations.of(
              Operation.create("chart", createMarkedField(markers.getFirst())),
              Operation.create("visit", createMarkedField(markers.getLast())));
      awaitResult(administrator.importPatient(patient, List.of("north", "south"), records));
      awaitResult(
          cluster
              .pushMutations(
                  cluster.getNodes().getFirst(),
                  SimulatedCluster.ADMINISTRATOR,
                  List.of(Mutation.of(patient, patient, records)))
              .exceptionally(_ -> List.of()));
      awaitResult(administrator.assignPatient(patient, List.of("east", "south")));
      return markers;
    }

    String purgePatient(String patient, String... records) {
      return callAdminService(
          service ->
              service.purge(
                  "admin", new AdminService.PurgeRequest(patient, List.of(records), null)));
    }

    AdminService.PurgeStatus readStatus(String purge) {
      return callAdminService(service -> service.getPurge(purge));
    }

    void awaitErasure(String purge, long timeoutMillis, long intervalMillis) {
      long deadlineMillis = scheduler.getTimeMillis() + timeoutMillis;
      for (var status = readStatus(purge);
          status.purge().stage() != Purge.Stage.ERASED;
          status = readStatus(purge)) {
        assertThat(scheduler.getTimeMillis())
            .as("the time of %s", status)
            .isLessThan(deadlineMillis);
        scheduler.runFor(intervalMillis);
      }
    }

    Set<String> findMarkers() {
      return MarkerScanner.findMarkers(
          visitor -> cluster.getNodes().forEach(node -> node.scanDisks(visitor)));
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
