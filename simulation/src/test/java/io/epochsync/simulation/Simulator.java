package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.Partition;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.drill.RecoveryDrill;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.DirectReader;
import io.epochsync.simulation.workload.ErasureAuditor;
import io.epochsync.simulation.workload.SimulatedBackup;
import io.epochsync.simulation.workload.Tablet;
import io.epochsync.simulation.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one seed: setup, traffic under faults, and then convergence without faults. */
final class Simulator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Simulator.class);

  /** From this seed on, handoffs lack disk space. */
  static final long FIRST_LOW_DISK_SEED = 1_000_000_000;

  /** From this seed on, the nodes also have write rules. */
  static final long FIRST_POLICY_SEED = 2_000_000_000;

  private static final long FAULT_PHASE_MILLIS = 25_000;
  private static final long TIMEOUT_MILLIS = 180_000;

  /** Longer than a request can be delayed on its way and then repeated inside the cluster. */
  private static final long REQUEST_LIFETIME_MILLIS = 30_000;

  private static final Author AUDITOR = new Author("auditor", "tablet");

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Administrator administrator;
  private final Workload workload;

  record Result(long traceHash, Statistics statistics) {}

  private interface Program {
    Statistics run(Scheduler scheduler) throws IOException;
  }

  private Simulator(Scheduler scheduler) {
    this.scheduler = scheduler;
    cluster = new SimulatedCluster(scheduler, ClusterShape.createRandom(scheduler.createRandom()));
    checkers = cluster.getCheckers();
    administrator = new Administrator(cluster, cluster.getNodes());
    workload = new Workload(cluster, administrator);
  }

  /** Throws an {@link AssertionError} that names the reproduction command if a check fails. */
  static Result runSeed(long seed) {
    return runProgram(
        seed,
        "",
        scheduler -> {
          Simulator simulator = new Simulator(scheduler);
          if (seed >= FIRST_POLICY_SEED) {
            simulator.checkers.writes().getRules().enablePolicy();
          }
          // The other seeds keep the paths that run while nobody exports.
          SimulatedBackup backup = seed % 4 == 3 ? new SimulatedBackup(simulator.cluster) : null;
          simulator.runFaultPhase(backup, seed >= FIRST_LOW_DISK_SEED);
          simulator.checkConvergence(backup);
          return simulator.checkers.statistics();
        });
  }

  /** As {@link #runSeed}, for a {@link RecoveryDrill}. */
  static Result runDrill(long seed) {
    return runProgram(seed, " --drill", scheduler -> new RecoveryDrill(scheduler).run());
  }

  private static Result runProgram(long seed, String options, Program program) {
    Scheduler scheduler = new Scheduler(seed);
    try {
      Statistics statistics = program.run(scheduler);
      return new Result(scheduler.getTraceHash(), statistics);
    } catch (IOException | RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "seed "
              + seed
              + " failed at "
              + scheduler.getTimeMillis()
              + " ms: "
              + failure.getMessage()
              + "\nReproduce it with: simulation/run "
              + seed
              + options
              + " --verbose",
          failure);
    }
  }

  private void runFaultPhase(SimulatedBackup backup, boolean lacksDiskSpace) {
    LOGGER.debug("{}", cluster.getShape());
    workload.startSetup();
    waitUntil("the setup finishes", administrator::isIdle);
    FaultInjector faults = new FaultInjector(cluster);
    workload.startTraffic();
    faults.startFaults();
    if (backup != null) {
      backup.scheduleStart();
    }
    new OverloadInjector(cluster).startOverloads(FAULT_PHASE_MILLIS);
    if (lacksDiskSpace) {
      new DiskSpaceInjector(cluster).varySpaceUntil(scheduler.getTimeMillis() + FAULT_PHASE_MILLIS);
      workload.addPurges();
    }
    scheduler.runFor(FAULT_PHASE_MILLIS);
    faults.stopFaults();
    workload.stopTraffic();
  }

  private void checkConvergence(SimulatedBackup backup) {
    waitUntil("every access change finishes", administrator::isIdle);
    syncTablets();
    scheduler.runFor(REQUEST_LIFETIME_MILLIS);
    waitUntilSettled();
    syncTablets();
    workload.getTablets().forEach(Tablet::checkConvergence);
    checkHeldWrites();
    compareReplicas();
    if (backup != null) {
      long time = scheduler.getTimeMicros();
      waitUntil("the backup is current", () -> backup.isCurrentAt(time));
      backup.checkRestores();
    }
    workload.getErasureAuditor().auditAllPurgesAgain();
    erasePurges();
    workload.getErasureAuditor().checkLiveValuesAreFound();
    workload.getTeams().forEach(team -> readEveryReplica(team, Limits.DEFAULT_PAGE_BYTES));
    readAcrossTakeover();
    pollUntil(
        "every node has released its page memory",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.getPageMemoryBytes() + node.getWorkMemoryBytes() == 0));
    scheduler.runFor(1);
  }

  /** Without writes, what a read has cached outlives a change of the home and a checkpoint. */
  private void readAcrossTakeover() {
    String home = workload.getTeams().get(0);
    String mirror = workload.getTeams().get(1);
    assignAllPatients(List.of(home));
    assignAllPatients(List.of(home, mirror));
    readEveryReplica(mirror, Limits.MIN_PAGE_BYTES);
    workload.purgeNewPatient();
    assignAllPatients(List.of(mirror));
    erasePurges();
    readEveryReplica(mirror, Limits.MIN_PAGE_BYTES);
  }

  private void assignAllPatients(List<String> teams) {
    workload.assignAllPatients(teams);
    waitUntil("every assignment finishes", administrator::isIdle);
    scheduler.runFor(1);
  }

  private void syncTablets() {
    workload.getTablets().stream()
        .map(Tablet::syncAndCheck)
        .toList()
        .forEach(sync -> awaitResult("every tablet syncs", sync));
  }

  private void waitUntilSettled() {
    pollUntil(
        "the cluster settles",
        () -> {
          ClusterStatus status =
              callCluster("read the status", process -> process.getClusterService().getStatus());
          LOGGER.debug("{}", status);
          for (ClusterStatus.Node node : status.nodes()) {
            if (node.mode() == ClusterStatus.NodeMode.REMOVED) {
              callCluster(
                  "add node " + node.id(),
                  process ->
                      process.getClusterService().addNodes(AdminCall.of("admin"), node.id()));
            }
          }
          return status.isSettled() && cluster.getNodes().stream().allMatch(SimulatedNode::isReady);
        });
  }

  private void erasePurges() {
    ErasureAuditor erasure = workload.getErasureAuditor();
    pollUntil(
        "every purge is erased",
        () -> {
          erasure.startSweep();
          erasure.pollPurges();
          return !erasure.hasPendingPurges();
        });
  }

  private void compareReplicas() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (PartitionReplica replica : node.listPartitionReplicas()) {
        Function<Partition, Boolean> comparison =
            state -> {
              checkers.log().checkState(node.getId(), replica.partition, state);
              return true;
            };
        awaitResult(
            "a replica is read",
            CompletableFuture.supplyAsync(replica::isServing, replica.loop::execute)
                .thenComposeAsync(
                    isServing ->
                        isServing
                            ? replica.loader.runQuery(comparison)
                            : CompletableFuture.completedFuture(false),
                    replica.loop::execute));
      }
    }
  }

  private void checkHeldWrites() {
    List<HeldWriteService.HeldSummary> writes = new ArrayList<>();
    String next = null;
    do {
      String after = next;
      var page =
          callCluster(
              "list held writes",
              process ->
                  process
                      .getHeldWriteService()
                      .listHeldWrites(
                          new HeldWriteService.Filter(null, null, null, false, null, null),
                          null,
                          after,
                          100,
                          false));
      writes.addAll(page.items());
      next = page.next();
    } while (next != null);
    assertThat(writes.stream().map(HeldWriteService.HeldSummary::key))
        .as("I6: held writes")
        .containsExactlyElementsOf(
            checkers.writes().listHeldWrites().stream().map(Mutation::key).toList());
    assertThat(
            callCluster(
                    "count held writes",
                    process -> process.getHeldWriteService().countHeldWrites(null))
                .total())
        .as("I6: the count of held writes")
        .isEqualTo(writes.size());
  }

  /** The checkers compare each replica's pages with the model. */
  private void readEveryReplica(String team, int maxBytes) {
    awaitResult("a grant finishes", administrator.setMembership(team, AUDITOR.user(), true));
    int replicaCount = 0;
    for (SimulatedNode node : cluster.getNodes()) {
      DirectReader reader = new DirectReader(cluster, AUDITOR, team);
      awaitPull(reader, node, maxBytes);
      // A node that is still judged slow redirects a reader once, and must serve its next pull.
      if (reader.getLastRefusal() != null
          && reader.getLastRefusal().getCode() == ErrorCode.WRONG_NODE) {
        awaitPull(reader, node, maxBytes);
      }
      replicaCount += reader.takeEvents().isEmpty() ? 0 : 1;
    }
    assertThat(replicaCount)
        .as("serving replicas of %s", team)
        .isGreaterThanOrEqualTo(cluster.getShape().replicationFactor());
  }

  private void awaitPull(DirectReader reader, SimulatedNode node, int maxBytes) {
    awaitResult(
        "a pull ends",
        reader.startPull(node, maxBytes, SyncService.PageEncoding.BINARY, false).end());
  }

  private <T> T callCluster(String description, Function<ClusterNode, CompletableFuture<T>> call) {
    return awaitResult(description, administrator.repeatCall(description, call, _ -> {}));
  }

  private <T> T awaitResult(String description, CompletableFuture<T> future) {
    waitUntil(description, future::isDone);
    return future.join();
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.tryRunUntil(TIMEOUT_MILLIS, condition)) {
      throw createTimeout(description);
    }
  }

  /** Like {@link #waitUntil}, for a {@code condition} that sends requests. */
  private void pollUntil(String description, BooleanSupplier condition) {
    long deadlineMillis = scheduler.getTimeMillis() + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getTimeMillis() > deadlineMillis) {
        throw createTimeout(description);
      }
      scheduler.runFor(1_000);
    }
  }

  private AssertionError createTimeout(String description) {
    return new AssertionError("timeout until " + description + ":" + cluster.describeNodes());
  }
}
