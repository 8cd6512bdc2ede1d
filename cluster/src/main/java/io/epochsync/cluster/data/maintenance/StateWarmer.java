package io.epochsync.cluster.data.maintenance;

import static java.util.stream.Collectors.toSet;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.WriteView;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills the state caches while they have free space: first with the directories, which route
 * pushes, and then in the order of {@link ReplicaRole}. Nothing waits for it, because every
 * operation loads what it misses. Owned by the event loop.
 */
public final class StateWarmer {
  private static final long PASS_INTERVAL_MILLIS = 1_000;
  private static final int COPIES_PER_STEP = 128;
  private static final int PAGES_PER_STEP = 16;

  /** Above this part of its budget, a cache has no spare memory. */
  private static final double MAX_SPARE_FRACTION = 0.95;

  private final EventLoop loop;
  private final RaftHost host;
  private final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;
  private final StateCaches caches;
  private final BulkLoad bulkLoad;
  private final Set<Integer> partitionsWithViews = new HashSet<>();
  private final Deque<Target> remainingTeams = new ArrayDeque<>();
  private final Set<Partition> statesWithDirectory = new HashSet<>();

  /** The last admission that was visited. A replica's teams start again when its role changes. */
  private Map<Target, Long> visitedEpochs = new HashMap<>();

  private long passStartMillis;

  private record Target(PartitionReplica replica, Partition state, Team team, ReplicaRole role) {}

  public StateWarmer(
      EventLoop loop,
      RaftHost host,
      ClusterView view,
      PartitionTable<PartitionReplica> replicas,
      StateCaches caches,
      BulkLoad bulkLoad) {
    this.loop = loop;
    this.host = host;
    this.view = view;
    this.replicas = replicas;
    this.caches = caches;
    this.bulkLoad = bulkLoad;
    caches.indexes().setSpareItemEvictor(this::discardSpareViews);
  }

  public void schedule() {
    loop.schedule(PASS_INTERVAL_MILLIS, this::warmNextDirectory);
  }

  private void warmNextDirectory() {
    statesWithDirectory.retainAll(
        replicas.values().stream().map(PartitionReplica::getState).collect(toSet()));
    PartitionReplica replica =
        replicas.values().stream()
            .filter(other -> other.isServing() && !statesWithDirectory.contains(other.getState()))
            .findFirst()
            .orElse(null);
    if (replica == null || !canLoadPages()) {
      startPass();
      return;
    }
    Partition state = replica.getState();
    Futures.onComplete(
        loop,
        replica.loader.runOperation(
            EventLoop.Priority.BACKGROUND,
            prefetch -> requestDirectoryPages(state, prefetch),
            CompletableFuture::completedFuture),
        hasNextStep -> {
          if (!hasNextStep) {
            statesWithDirectory.add(state);
          }
          loop.executeBulk(this::warmNextDirectory);
        },
        _ -> startPass());
  }

  /**
   * Requests one step's pages unless {@code prefetch} has done so. Returns whether another step
   * should follow, which it must not if its pages could evict those of this one.
   */
  private boolean requestDirectoryPages(Partition state, Prefetch prefetch) {
    if (prefetch.getRequestedBytes() == 0) {
      state.store.attempt(
          prefetch,
          () -> {
            state.getDirectory().readAheadPages(PAGES_PER_STEP);
            return true;
          });
    }
    return prefetch.getRequestedBytes() > 0 && caches.pages().isBelow(MAX_SPARE_FRACTION);
  }

  private boolean canLoadPages() {
    return !bulkLoad.hasWaitingCatchUps()
        && !host.getLogStatus().isReplaying()
        && caches.pages().isBelow(MAX_SPARE_FRACTION);
  }

  private void startPass() {
    passStartMillis = loop.getMonotonicMillis();
    Map<Target, Long> previous = visitedEpochs;
    visitedEpochs = new HashMap<>();
    List<Target> due = new ArrayList<>();
    for (PartitionReplica replica : replicas.values()) {
      ReplicaRole role = getRole(replica);
      if (role == ReplicaRole.LEADER) {
        partitionsWithViews.add(replica.partition);
      }
      for (Team team : replica.getState().getTeams()) {
        Target target = new Target(replica, replica.getState(), team, role);
        long epoch = previous.getOrDefault(target, 0L);
        visitedEpochs.put(target, epoch);
        if (epoch < team.getAccessEpoch()) {
          due.add(target);
        }
      }
    }
    due.sort(Comparator.comparing(Target::role));
    // The teams that an interrupted pass has left are due again.
    remainingTeams.clear();
    remainingTeams.addAll(due);
    runStep();
  }

  private void runStep() {
    Target target = remainingTeams.poll();
    if (target == null || !canLoadPages()) {
      schedule();
    } else if (loop.getMonotonicMillis() - passStartMillis > PASS_INTERVAL_MILLIS) {
      // A replica that has begun to lead must not wait for the rest of the followers.
      loop.executeBulk(this::startPass);
    } else if (!target.replica.isServing(target.state) || getRole(target.replica) != target.role) {
      loop.executeBulk(this::runStep);
    } else {
      Futures.onComplete(
          loop,
          target.replica.loader.runOperation(
              EventLoop.Priority.BACKGROUND,
              prefetch -> visitCopies(target, prefetch),
              CompletableFuture::completedFuture),
          epoch -> {
            visitedEpochs.put(target, epoch);
            if (epoch < target.team.getAccessEpoch()) {
              remainingTeams.addFirst(target);
            }
            loop.executeBulk(this::runStep);
          },
          _ -> loop.executeBulk(this::runStep));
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
    if (hasSpaceForViews(target.role)) {
      partitionsWithViews.add(target.replica.partition);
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

  private ReplicaRole getRole(PartitionReplica replica) {
    return ReplicaRole.of(replica, view);
  }

  /** Discards the views of one follower, so that no leader's view loses history for them. */
  private boolean discardSpareViews() {
    PartitionReplica follower = findViewsBelow(ReplicaRole.LEADER);
    if (follower == null) {
      return false;
    }
    partitionsWithViews.remove(follower.partition);
    follower.getState().getTeams().forEach(Team::discardViews);
    return true;
  }

  /**
   * Returns the replica with the least claim to its views, if that is less than that of {@code
   * role}.
   */
  private @Nullable PartitionReplica findViewsBelow(ReplicaRole role) {
    return replicas.values().stream()
        .filter(replica -> partitionsWithViews.contains(replica.partition))
        .max(Comparator.comparing(this::getRole))
        .filter(replica -> getRole(replica).compareTo(role) > 0)
        .orElse(null);
  }

  /** In a full cache, views displace those of later roles, and a leader's then old history. */
  private boolean hasSpaceForViews(ReplicaRole role) {
    Cache indexes = caches.indexes();
    return indexes.isBelow(MAX_SPARE_FRACTION)
        || findViewsBelow(role) != null
        || (role == ReplicaRole.LEADER
            && indexes.getItemCount() < indexes.getBudgetBytes() / WriteView.MIN_CHARGE_BYTES);
  }
}
