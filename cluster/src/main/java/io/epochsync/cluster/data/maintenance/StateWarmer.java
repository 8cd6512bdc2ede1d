package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills the state caches while they have free space: first with the views of the patients whose
 * writes this node decides, and then with its other rosters. Nothing waits for it, because every
 * operation loads what it misses. Owned by the event loop.
 */
public final class StateWarmer {
  private static final long PASS_INTERVAL_MILLIS = 1_000;
  private static final int COPIES_PER_STEP = 128;

  private final DataContext context;
  private final Deque<Target> remainingTeams = new ArrayDeque<>();

  /** The last admission that was visited. A replica's teams start again when its role changes. */
  private Map<Target, Long> visitedEpochs = new HashMap<>();

  private record Target(PartitionReplica replica, Partition state, Team team, boolean isLeader) {}

  public StateWarmer(DataContext context) {
    this.context = context;
  }

  public void schedule() {
    context.loop.schedule(PASS_INTERVAL_MILLIS, this::startPass);
  }

  private void startPass() {
    Map<Target, Long> previous = visitedEpochs;
    visitedEpochs = new HashMap<>();
    for (PartitionReplica replica : context.replicas.values()) {
      for (Team team : replica.getState().getTeams()) {
        Target target = new Target(replica, replica.getState(), team, replica.isLeader());
        long epoch = previous.getOrDefault(target, 0L);
        visitedEpochs.put(target, epoch);
        if (epoch < team.getAccessEpoch() && target.isLeader) {
          remainingTeams.addFirst(target);
        } else if (epoch < team.getAccessEpoch()) {
          remainingTeams.addLast(target);
        }
      }
    }
    runStep();
  }

  private void runStep() {
    Target target = remainingTeams.poll();
    Cache pages = context.caches.pages();
    if (target == null
        || context.hasWaitingCatchUps()
        || pages.getUsedBytes() > pages.getBudgetBytes() * 9 / 10) {
      schedule();
    } else if (!target.replica.isServing(target.state)
        || target.replica.isLeader() != target.isLeader) {
      context.loop.executeBulk(this::runStep);
    } else {
      Futures.onComplete(
          context.loop,
          target.replica.loader.runOperation(
              EventLoop.Priority.BULK_READ,
              prefetch -> visitCopies(target, prefetch),
              CompletableFuture::completedFuture),
          epoch -> {
            visitedEpochs.put(target, epoch);
            if (epoch < target.team.getAccessEpoch()) {
              remainingTeams.addFirst(target);
            }
            context.loop.executeBulk(this::runStep);
          },
          _ -> context.loop.executeBulk(this::runStep));
    }
  }

  /** Looks up the next copies of {@code target}, and returns the epoch that they reach. */
  private @Nullable Long visitCopies(Target target, Prefetch prefetch) {
    CachedStore store = target.state.store;
    long epoch = visitedEpochs.getOrDefault(target, 0L);
    List<PatientCopy> copies =
        store.attempt(
            prefetch,
            () -> target.team.streamCopiesAdmittedAfter(epoch).limit(COPIES_PER_STEP).toList());
    if (copies == null) {
      return null;
    }
    if (target.isLeader && hasSpaceForViews()) {
      for (PatientCopy copy : copies) {
        if (copy.getRole() != PatientCopy.Role.MIRROR
            && copy.getRecordBytesBound() <= Limits.DEFAULT_PAGE_BYTES) {
          store.attempt(prefetch, copy::getView);
        }
      }
    }
    return copies.size() < COPIES_PER_STEP
        ? target.team.getAccessEpoch()
        : copies.getLast().getAdmission().epoch();
  }

  /**
   * A full cache takes more views by trimming their history, until they have their minimum size.
   */
  private boolean hasSpaceForViews() {
    Cache indexes = context.caches.indexes();
    return indexes.getUsedBytes() < indexes.getBudgetBytes() * 9 / 10
        || indexes.getItemCount() < indexes.getBudgetBytes() / WriteView.TRIMMED_BYTES;
  }
}
