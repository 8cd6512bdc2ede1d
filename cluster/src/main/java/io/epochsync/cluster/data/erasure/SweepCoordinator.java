package io.epochsync.cluster.data.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.CommandQueue;
import io.epochsync.cluster.data.replica.LeaderTask;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RequestBatcher;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts sweeps, polls the nodes, and marks purges as erased. It runs on the leader of {@link
 * #PARTITION} for one term. Its successor finds the purges in stage {@code SWEEPING} and the stored
 * old disks, and starts a new sweep. Owned by the event loop.
 *
 * <p>A node that has reported can still receive old data from one that has not, through a new
 * replica or a snapshot. Either changes the node's generation. Reports therefore count only if the
 * next poll finds the same nodes in the same generations: between the two polls no node had the
 * data, so none can receive it again.
 *
 * <p>Only the nodes that have ever had an affected partition take part. The others just record the
 * result. One that does not respond gets a {@link PurgeLedger.Exemption}, so that its disk does not
 * count as old. A removed node loses its exemption with the next sweep.
 *
 * <p>A node that fails the {@link OldDiskCheck} has brought erased data back, and may have passed
 * it on. A <em>full</em> sweep then covers every team on every node.
 */
public final class SweepCoordinator implements LeaderTask {
  public static final int PARTITION = 0;

  public static final PartitionCall<PartitionCall.Empty, PartitionCall.Empty> REQUEST_SWEEP =
      PartitionCall.create(
          RpcTypes.REQUEST_SWEEP,
          PartitionCall.Empty.class,
          PartitionCall.Empty.class,
          (replica, _) -> {
            replica.getLeadership().getTask(SweepCoordinator.class).requestSweep();
            return completedFuture(PartitionCall.EMPTY);
          });

  public static final PartitionCall<PurgePosition, PendingNodes> LIST_PENDING_NODES =
      PartitionCall.create(
          RpcTypes.LIST_PENDING_NODES,
          PurgePosition.class,
          PendingNodes.class,
          (replica, purge) ->
              replica.getLeadership().getTask(SweepCoordinator.class).listPendingNodes(purge));

  private static final Logger LOG = LoggerFactory.getLogger(SweepCoordinator.class);
  private static final long BACKLOG_INTERVAL_MILLIS = 60_000;
  private static final long FIRST_STEP_DELAY_MILLIS = 2_000;

  /** A status call's check of the disks waits no longer for a node. */
  private static final long STATUS_CHECK_MILLIS = 500;

  /** Limits these checks to about 1,000 requests per second. */
  private static final long STATUS_INTERVAL_MILLIS_PER_NODE = 1;

  private static final long MIN_POLL_INTERVAL_MILLIS = 200;
  private static final long MAX_POLL_INTERVAL_MILLIS = 3_000;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final PartitionRouter router;
  private final PurgeLedger ledger;
  private final CommandQueue commands;
  private final Duration sweepDelay;
  private final Retrier retrier;
  private final long[] erasedPurgeCounts;

  /** The nodes that have failed the {@link OldDiskCheck}, until a sweep has ended. */
  private final Set<Integer> oldDiskNodes = new HashSet<>();

  /** A status waits for a check that starts after its request, because a disk can be replaced. */
  private final RequestBatcher statusChecks;

  /** By partition, the number of erased purges while no sweep runs. Null until it is known. */
  private @Nullable List<Long> knownErasedCounts;

  private @Nullable Sweep sweep;
  private long sweepStartMillis;
  private long nextBacklogCheckMillis;
  private boolean isSweepRequested;
  private boolean isFullSweepRequested;
  private boolean isClosed;
  private int failureCount;

  /**
   * By partition, the number of erased purges that every disk must have recorded during {@link
   * #sweep}.
   */
  private List<Long> baseCounts = List.of();

  /** The answers to the last poll, by node. */
  private Map<Integer, ShardEraser.Report> reports = new HashMap<>();

  /** Null while a step runs. */
  private EventLoop.@Nullable Timer timer;

  /** The purge with number {@code sequence} in the directory of {@code partition}. */
  public record PurgePosition(int partition, long sequence, boolean isErased) {
    /** An old disk counts against every erased purge, whatever its position. */
    public static final PurgePosition ERASED = new PurgePosition(0, 0, true);
  }

  public record PendingNodes(List<Integer> nodes) {}

  public SweepCoordinator(
      EventLoop loop,
      PeerRpc rpc,
      ClusterView view,
      PartitionRouter router,
      PurgeLedger ledger,
      CommandQueue commands,
      Duration sweepDelay) {
    this.loop = loop;
    this.rpc = rpc;
    this.view = view;
    this.router = router;
    this.ledger = ledger;
    this.commands = commands;
    this.sweepDelay = sweepDelay;
    statusChecks =
        new RequestBatcher(
            loop,
            STATUS_INTERVAL_MILLIS_PER_NODE * view.getNodes().size(),
            _ -> checkDisksForStatus());
    oldDiskNodes.addAll(ledger.getOldDiskNodes());
    isFullSweepRequested = !oldDiskNodes.isEmpty();
    isSweepRequested = isFullSweepRequested;
    erasedPurgeCounts = new long[view.getPartitionCount()];
    nextBacklogCheckMillis = loop.getMonotonicMillis();
    retrier = new Retrier(loop, Backoff.BACKGROUND, "The erasure sweep");
    scheduleStep(FIRST_STEP_DELAY_MILLIS);
  }

  @Override
  public void close() {
    isClosed = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void requestSweep() {
    isSweepRequested = true;
    advanceStep();
  }

  private void advanceStep() {
    if (timer != null) {
      timer.cancel();
      scheduleStep(0);
    }
  }

  private CompletableFuture<PendingNodes> listPendingNodes(PurgePosition purge) {
    if (purge.isErased) {
      return statusChecks
          .addRequest()
          .thenCompose(_ -> storeOldDisks())
          .thenApply(_ -> new PendingNodes(listOldDiskMembers()));
    }
    List<Integer> nodes =
        sweep != null && sweep.partitions().get(purge.partition).purgeCount() > purge.sequence
            ? listParticipants(sweep)
            : view.getNodes();
    return completedFuture(
        new PendingNodes(
            nodes.stream()
                .filter(
                    node ->
                        !reports.containsKey(node)
                            || reports.get(node).getPurgeCount(purge.partition) <= purge.sequence)
                .toList()));
  }

  private List<Integer> listOldDiskMembers() {
    return view.getNodes().stream().filter(oldDiskNodes::contains).toList();
  }

  private List<Integer> listParticipants(Sweep current) {
    return Lists.union(current.listAffectedNodes(view), listOldDiskMembers());
  }

  /** It leaves the request of a sweep to the next step, because one may be preparing a sweep. */
  private CompletableFuture<Void> checkDisksForStatus() {
    CompletableFuture<?> counts =
        sweep != null || knownErasedCounts != null
            ? completedFuture(null)
            : router
                .callAllLeaders(SweepPreparation.READ_BACKLOG, PartitionCall.EMPTY)
                .thenAccept(this::recordErasedCounts);
    return counts.thenCompose(_ -> findOldDisks());
  }

  private CompletableFuture<Void> findOldDisks() {
    CompletableFuture<Void> completion = Futures.completeAfter(loop, STATUS_CHECK_MILLIS, null);
    Futures.callAll(
            view.getNodes(),
            node ->
                new OldDiskCheck(rpc, view)
                    .checkNode(node, createDiskCheck(node))
                    .thenAccept(
                        isCurrent -> {
                          if (!isCurrent && oldDiskNodes.add(node)) {
                            nextBacklogCheckMillis = loop.getMonotonicMillis();
                            advanceStep();
                          }
                        }))
        .whenComplete((_, _) -> completion.complete(null));
    return completion;
  }

  /** A successor cannot repeat the check of a node that has stopped since. */
  private CompletableFuture<Void> storeOldDisks() {
    List<Integer> nodes = oldDiskNodes.stream().sorted().toList();
    return nodes.equals(ledger.getOldDiskNodes())
            || view.getFeatureLevel() < FeatureLevel.ATOMIC_CALLS
        ? completedFuture(null)
        : commands.commit(new Command.SetOldDisks(nodes)).thenAccept(_ -> {});
  }

  private void recordErasedCounts(List<SweepPreparation.Backlog> backlogs) {
    knownErasedCounts = backlogs.stream().map(SweepPreparation.Backlog::erasedCount).toList();
  }

  private OldDiskCheck.Request createDiskCheck(int node) {
    List<Long> counts = sweep == null ? requireNonNull(knownErasedCounts) : baseCounts;
    return new OldDiskCheck.Request(
        computeExpectedCounts(node, counts), counts, Sweep.NO_ID, counts);
  }

  /** Returns what {@code node} must have recorded of the erased {@code counts}. */
  private List<Long> computeExpectedCounts(int node, List<Long> counts) {
    for (PurgeLedger.Exemption exemption : ledger.getExemptions()) {
      if (exemption.node() == node) {
        return IntStream.range(0, counts.size())
            .mapToObj(
                partition ->
                    Math.min(counts.get(partition), exemption.purgeCounts().get(partition)))
            .toList();
      }
    }
    return counts;
  }

  private void scheduleStep(long delayMillis) {
    if (!isClosed) {
      timer = loop.schedule(delayMillis, this::runStep);
    }
  }

  private void runStep() {
    timer = null;
    Futures.onComplete(
        loop,
        checkBacklog()
            .thenCompose(_ -> storeOldDisks())
            .thenCompose(_ -> startRequestedSweep())
            .thenCompose(_ -> pollNodes())
            .thenCompose(_ -> storeOldDisks()),
        _ -> {
          failureCount = 0;
          scheduleStep(computeStepDelay());
        },
        failure -> {
          if (!isClosed) {
            timer = retrier.scheduleRetry(failure, ++failureCount, this::runStep);
          }
        });
  }

  private long computeStepDelay() {
    if (sweep == null && !isSweepRequested && oldDiskNodes.isEmpty()) {
      return BACKLOG_INTERVAL_MILLIS;
    }
    long elapsedMillis = loop.getMonotonicMillis() - sweepStartMillis;
    return Math.clamp(elapsedMillis / 20, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
  }

  private CompletableFuture<Void> checkBacklog() {
    long nowMillis = loop.getMonotonicMillis();
    if (isSweepRequested || nowMillis < nextBacklogCheckMillis) {
      return completedFuture(null);
    }
    // A restore adds erased purges without a sweep.
    boolean mustCheckDisks = !view.isAwaitingRestore();
    return router
        .callAllLeaders(SweepPreparation.READ_BACKLOG, PartitionCall.EMPTY)
        .thenCompose(
            backlogs -> {
              nextBacklogCheckMillis = nowMillis + BACKLOG_INTERVAL_MILLIS;
              isSweepRequested |= backlogs.stream().anyMatch(this::isSweepDue);
              return mustCheckDisks ? checkDisks(backlogs) : completedFuture(null);
            });
  }

  /** Ignores the nodes that do not respond. */
  private CompletableFuture<Void> checkDisks(List<SweepPreparation.Backlog> backlogs) {
    recordErasedCounts(backlogs);
    return Futures.callAll(
            view.getNodes(),
            node -> checkDisk(node, createDiskCheck(node)).exceptionally(_ -> true))
        .thenAccept(_ -> {});
  }

  /** Returns false after requesting a full sweep. */
  private CompletableFuture<Boolean> checkDisk(int node, OldDiskCheck.Request request) {
    return new OldDiskCheck(rpc, view)
        .checkNode(node, request)
        .thenApply(
            isCurrent -> {
              if (!isCurrent) {
                LOG.warn(
                    "Node {} has no record of an earlier erasure sweep, so all teams are swept again",
                    node);
                isSweepRequested = true;
                isFullSweepRequested = true;
                oldDiskNodes.add(node);
              } else if (sweep == null && !isFullSweepRequested) {
                oldDiskNodes.remove(node);
              }
              return isCurrent;
            });
  }

  /** A purge time in the future comes from a wrong clock, and must not postpone the sweep. */
  private boolean isSweepDue(SweepPreparation.Backlog backlog) {
    Long fencedMillis = backlog.oldestFencedMillis();
    return (backlog.isSweeping() && sweep == null)
        || (fencedMillis != null
            && Math.abs(loop.getWallMillis() - fencedMillis) >= sweepDelay.toMillis());
  }

  private CompletableFuture<Void> startRequestedSweep() {
    if (!isSweepRequested) {
      return completedFuture(null);
    }
    isSweepRequested = false;
    CompletableFuture<List<TeamRef>> extraTeams =
        isFullSweepRequested ? listAllTeams() : completedFuture(List.of());
    return extraTeams
        .thenCompose(teams -> SweepPreparation.prepareSweep(loop, router, sweep, teams))
        .whenComplete((_, failure) -> isSweepRequested |= failure != null)
        .thenAccept(
            prepared -> {
              LOG.info("Erasure sweep {} has started", prepared.sweep().id());
              if (isFullSweepRequested) {
                baseCounts = Collections.nCopies(view.getPartitionCount(), 0L);
              } else if (sweep == null) {
                baseCounts = prepared.erasedCounts();
              }
              isFullSweepRequested = false;
              sweep = prepared.sweep();
              sweepStartMillis = loop.getMonotonicMillis();
            });
  }

  private CompletableFuture<List<TeamRef>> listAllTeams() {
    return view.synchronize()
        .thenApply(
            _ ->
                Stream.concat(
                        view.listCachedTeams().stream(),
                        router.listPartitions().stream().map(TeamRef::getUnassigned))
                    .toList());
  }

  private CompletableFuture<Void> pollNodes() {
    Sweep current = sweep;
    if (current == null) {
      return completedFuture(null);
    }
    return view.synchronize()
        .thenCompose(
            _ -> {
              List<Integer> nodes = listParticipants(current);
              Map<Integer, ShardEraser.Report> answers = new HashMap<>();
              return Futures.callAll(
                      nodes,
                      node ->
                          pollNode(node, current)
                              .thenAccept(report -> answers.put(node, report))
                              .handle((_, _) -> node))
                  .thenCompose(_ -> evaluatePoll(current, nodes, answers));
            });
  }

  private CompletableFuture<ShardEraser.Report> pollNode(int node, Sweep current) {
    ShardEraser.Report last = reports.get(node);
    boolean hasSweep = last != null && last.receivedSweepId() == current.id();
    return ShardEraser.pollNode(rpc, node, hasSweep ? null : current);
  }

  private CompletableFuture<Void> evaluatePoll(
      Sweep current, List<Integer> nodes, Map<Integer, ShardEraser.Report> answers) {
    Map<Integer, ShardEraser.Report> previous = reports;
    reports = answers;
    List<ShardEraser.Report> confirmed = new ArrayList<>();
    for (int node : nodes) {
      ShardEraser.Report first = previous.get(node);
      ShardEraser.Report second = answers.get(node);
      if (first == null || second == null || first.generation() != second.generation()) {
        return completedFuture(null);
      }
      confirmed.add(first);
    }
    return confirmed.stream().allMatch(report -> report.completedSweepId() == current.id())
        ? finishSweep(current, nodes, confirmed)
        : finishEarlierSweeps(nodes, confirmed);
  }

  /**
   * Marks the purges of the sweeps that the running one has replaced, once the disks have recorded
   * them. With a known old disk, they count as erased only after the full sweep, which records
   * them.
   */
  private CompletableFuture<Void> finishEarlierSweeps(
      List<Integer> nodes, List<ShardEraser.Report> confirmed) {
    List<Long> counts =
        router.listPartitions().stream()
            .map(
                partition -> Math.max(baseCounts.get(partition), countErased(partition, confirmed)))
            .toList();
    if (counts.equals(baseCounts) || !oldDiskNodes.isEmpty()) {
      return markAllErased(confirmed);
    }
    return recordOnAllDisks(nodes, Sweep.NO_ID, counts)
        .thenCompose(
            isRecorded -> {
              if (!isRecorded) {
                return completedFuture(null);
              }
              baseCounts = counts;
              return markAllErased(confirmed);
            });
  }

  /** Returns false if one of {@code participants} has not recorded, or any disk is old. */
  private CompletableFuture<Boolean> recordOnAllDisks(
      List<Integer> participants, long sweepId, List<Long> counts) {
    Map<Integer, PurgeLedger.Exemption> exemptions = new TreeMap<>();
    return Futures.callAll(
            view.getNodes(),
            node -> {
              List<Long> expected = computeExpectedCounts(node, baseCounts);
              if (participants.contains(node)) {
                return checkDisk(
                        node, new OldDiskCheck.Request(expected, baseCounts, sweepId, counts))
                    .exceptionally(_ -> false);
              }
              return checkDisk(
                      node, new OldDiskCheck.Request(expected, counts, Sweep.NO_ID, counts))
                  .exceptionally(
                      _ -> {
                        exemptions.put(node, new PurgeLedger.Exemption(node, expected));
                        return true;
                      });
            })
        .thenCompose(
            results ->
                results.contains(false)
                    ? completedFuture(false)
                    : storeExemptions(List.copyOf(exemptions.values())).thenApply(_ -> true));
  }

  private CompletableFuture<?> storeExemptions(List<PurgeLedger.Exemption> exemptions) {
    return exemptions.equals(ledger.getExemptions())
        ? completedFuture(null)
        : commands.commit(new Command.SetSweepExemptions(exemptions));
  }

  private CompletableFuture<Void> finishSweep(
      Sweep current, List<Integer> nodes, List<ShardEraser.Report> confirmed) {
    return recordOnAllDisks(nodes, current.id(), current.getPurgeCounts())
        .thenCompose(
            isRecorded -> {
              if (!isRecorded) {
                return completedFuture(null);
              }
              return markAllErased(confirmed)
                  .thenRun(
                      () -> {
                        LOG.info(
                            "Erasure sweep {} has finished after {} ms",
                            current.id(),
                            loop.getMonotonicMillis() - sweepStartMillis);
                        sweep = null;
                        knownErasedCounts = current.getPurgeCounts();
                        // A status call can have found an old disk since the last poll.
                        oldDiskNodes.removeAll(nodes);
                        oldDiskNodes.retainAll(view.getNodes());
                      });
            });
  }

  private CompletableFuture<Void> markAllErased(List<ShardEraser.Report> confirmed) {
    return Futures.callAll(router.listPartitions(), partition -> markErased(partition, confirmed))
        .thenAccept(_ -> {});
  }

  private static long countErased(int partition, List<ShardEraser.Report> confirmed) {
    return confirmed.stream().mapToLong(report -> report.getPurgeCount(partition)).min().orElse(0);
  }

  private CompletableFuture<Void> markErased(int partition, List<ShardEraser.Report> confirmed) {
    long purgeCount = countErased(partition, confirmed);
    if (purgeCount <= erasedPurgeCounts[partition]) {
      return completedFuture(null);
    }
    return router
        .callLeader(
            partition,
            PartitionLeader.EXECUTE,
            new Command.AdvancePurges(purgeCount, Purge.Stage.ERASED))
        .thenRun(() -> erasedPurgeCounts[partition] = purgeCount);
  }
}
