package io.epochsync.cluster.data.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.PartitionStateMachine;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out sweeps on this shard, one at a time. It scrubs the affected replicas, erases the
 * whole log, and then erases the affected stores. Each step can be repeated, so progress is kept in
 * memory only. The coordinator's next poll restarts a sweep that failed. Owned by the event loop.
 */
public final class ShardEraser {
  static final long POLL_TIMEOUT_MILLIS = 2_000;

  private static final RecordCodec<Poll> POLL_CODEC = RecordCodec.of(Poll.class);
  private static final RecordCodec<Report> REPORT_CODEC = RecordCodec.of(Report.class);

  private static final Logger LOG = LoggerFactory.getLogger(ShardEraser.class);
  private static final long WAIT_LOG_INTERVAL_MILLIS = 30_000;

  private final Shard shard;
  private final EventLoop loop;
  private final RaftHost host;
  private final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;
  private final SharedBuilds builds;
  private final SweepThrottle throttle;

  /** A sweep's checkpoints and compactions would use the space that revokes need. */
  private final BooleanSupplier isSavingSpace;

  private final Map<Integer, ReplicaErasure> erasures = new HashMap<>();
  private @Nullable Sweep receivedSweep;
  private @Nullable Sweep completedSweep;
  private long checkpointedSweepId = Sweep.NO_ID;
  private long generation;
  private long nextWaitLogMillis = Long.MIN_VALUE;
  private boolean isRunning;

  /** {@code sweep} is null if the node has reported that it has the coordinator's sweep. */
  record Poll(@Nullable Sweep sweep) {}

  /**
   * The progress of a shard, or of all shards of a node.
   *
   * @param generation changes whenever the node may have received old data
   * @param purgeCounts by partition, the number of purges of which the node holds no data. It is
   *     empty until the node completes a sweep in this generation.
   */
  record Report(
      long generation, long receivedSweepId, long completedSweepId, List<Long> purgeCounts) {
    long getPurgeCount(int partition) {
      return purgeCounts.isEmpty() ? 0 : purgeCounts.get(partition);
    }

    /** A generation only grows, so the sum changes whenever one of them does. */
    Report combineWith(Report other) {
      return new Report(
          generation + other.generation,
          receivedSweepId == other.receivedSweepId ? receivedSweepId : Sweep.NO_ID,
          completedSweepId == other.completedSweepId ? completedSweepId : Sweep.NO_ID,
          IntStream.range(0, Math.min(purgeCounts.size(), other.purgeCounts.size()))
              .mapToObj(
                  partition -> Math.min(getPurgeCount(partition), other.getPurgeCount(partition)))
              .toList());
    }
  }

  public ShardEraser(
      Shard shard,
      EventLoop loop,
      RaftHost host,
      PeerRpc rpc,
      ClusterView view,
      PartitionTable<PartitionReplica> replicas,
      SharedBuilds builds,
      BulkLoad bulkLoad,
      BooleanSupplier isSavingSpace) {
    this.isSavingSpace = isSavingSpace;
    this.shard = shard;
    this.loop = loop;
    this.host = host;
    this.view = view;
    this.replicas = replicas;
    this.builds = builds;
    throttle = new SweepThrottle(loop, bulkLoad);
    generation = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    rpc.registerHandler(
        RpcTypes.POLL_SWEEP,
        (_, request) ->
            completedFuture(REPORT_CODEC.encode(handlePoll(POLL_CODEC.decode(request)))));
  }

  /**
   * Discards the progress on {@code partition}, whose replica starts, closes or gets a snapshot.
   */
  public void invalidatePartition(int partition) {
    erasures.remove(partition);
    completedSweep = null;
    generation++;
  }

  /** Returns the report of all shards of {@code node}. {@code sweep} is as in {@link Poll}. */
  static CompletableFuture<Report> pollNode(PeerRpc rpc, int node, @Nullable Sweep sweep) {
    return rpc.callAllShards(
            node, RpcTypes.POLL_SWEEP, POLL_CODEC.encode(new Poll(sweep)), POLL_TIMEOUT_MILLIS)
        .thenApply(
            responses ->
                responses.stream()
                    .map(REPORT_CODEC::decode)
                    .reduce(Report::combineWith)
                    .orElseThrow());
  }

  private Report handlePoll(Poll poll) {
    Sweep sweep = poll.sweep == null ? receivedSweep : poll.sweep;
    receivedSweep = sweep;
    if (sweep != null && sweep.id() != getId(completedSweep) && !isRunning) {
      if (isSavingSpace.getAsBoolean()) {
        logWait(sweep, new UnavailableException("the disk is full"));
      } else {
        runSweep(sweep);
      }
    }
    return new Report(
        generation,
        getId(sweep),
        getId(completedSweep),
        completedSweep == null ? List.of() : completedSweep.getPurgeCounts());
  }

  private void runSweep(Sweep sweep) {
    isRunning = true;
    throttle.startSweep();
    long startGeneration = generation;
    List<Integer> partitions =
        IntStream.range(0, sweep.partitions().size()).filter(shard::ownsGroup).boxed().toList();
    List<ReplicaErasure> affected = listErasures(sweep);
    Futures.onComplete(
        loop,
        Futures.callAll(
                partitions,
                partition -> awaitReplica(partition, sweep.partitions().get(partition).logIndex()))
            .thenCompose(_ -> runInSequence(affected, ReplicaErasure::scrubRows))
            .thenCompose(_ -> checkpointReplicas(sweep))
            .thenCompose(
                _ ->
                    Futures.callAll(
                        partitions,
                        partition ->
                            host.eraseLog(partition, sweep.partitions().get(partition).logIndex())))
            .thenCompose(_ -> runInSequence(affected, ReplicaErasure::eraseFiles))
            // Each partition had a leader when the sweep was prepared, so those files are no only
            // copy.
            .thenCompose(_ -> view.deleteReplacedStore()),
        _ -> {
          isRunning = false;
          throttle.finishSweep();
          completedSweep = generation == startGeneration ? sweep : null;
        },
        failure -> {
          isRunning = false;
          logWait(sweep, failure);
        });
  }

  private List<ReplicaErasure> listErasures(Sweep sweep) {
    erasures
        .entrySet()
        .removeIf(entry -> !entry.getValue().isFor(sweep.partitions().get(entry.getKey())));
    List<ReplicaErasure> affected = new ArrayList<>();
    for (PartitionReplica replica : replicas.values()) {
      Sweep.Task task = sweep.partitions().get(replica.partition);
      if (!task.teams().isEmpty()) {
        affected.add(
            erasures.computeIfAbsent(
                replica.partition, _ -> new ReplicaErasure(loop, builds, throttle, replica, task)));
      }
    }
    return affected;
  }

  private CompletableFuture<Long> awaitReplica(int partition, long logIndex) {
    PartitionReplica replica = replicas.get(partition);
    if (replica == null) {
      return view.hasLocalStore(partition)
              || view.getReplicaNodes(partition).contains(view.getLocalNode())
          ? Failures.createUnavailable("the replica of partition " + partition + " is not running")
          : completedFuture(logIndex);
    }
    return replica.getStateMachine().isReceivingSnapshot()
        ? Failures.createUnavailable("partition " + partition + " is receiving a snapshot")
        : replica.appliedIndex.awaitIndex(logIndex);
  }

  /** Otherwise the log's erasure would checkpoint them without pauses, and flush after each. */
  private CompletableFuture<Void> checkpointReplicas(Sweep sweep) {
    if (checkpointedSweepId == sweep.id()) {
      return completedFuture(null);
    }
    checkpointedSweepId = sweep.id();
    List<PartitionStateMachine> machines =
        replicas.values().stream().map(PartitionReplica::getStateMachine).toList();
    return runInSequence(machines, machine -> throttle.runJob(machine::checkpoint))
        .thenCompose(_ -> runInSequence(machines, PartitionStateMachine::syncCheckpoints));
  }

  private void logWait(Sweep sweep, Throwable failure) {
    if (loop.getMonotonicMillis() >= nextWaitLogMillis) {
      nextWaitLogMillis = loop.getMonotonicMillis() + WAIT_LOG_INTERVAL_MILLIS;
      LOG.info(
          "Erasure sweep {} is waiting on this node: {}",
          sweep.id(),
          ApiCalls.toApiException(failure).getMessage());
    }
  }

  private static <T> CompletableFuture<Void> runInSequence(
      List<T> elements, Function<T, CompletableFuture<Void>> step) {
    CompletableFuture<Void> result = completedFuture(null);
    for (T element : elements) {
      result = result.thenCompose(_ -> step.apply(element));
    }
    return result;
  }

  private static long getId(@Nullable Sweep sweep) {
    return sweep == null ? Sweep.NO_ID : sweep.id();
  }
}
