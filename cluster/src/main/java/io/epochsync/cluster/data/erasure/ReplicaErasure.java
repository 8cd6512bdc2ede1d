package io.epochsync.cluster.data.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.PartitionStateMachine;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part of a sweep, in short jobs with pauses between them. A step that has succeeded
 * is not repeated. Owned by the event loop.
 */
final class ReplicaErasure {
  private final EventLoop loop;
  private final SharedBuilds builds;
  private final SweepThrottle throttle;
  private final PartitionReplica replica;
  private final PartitionStateMachine stateMachine;
  private final Sweep.Task task;

  /** Null until the rows are scrubbed. */
  private @Nullable Runnable fileErasure;

  private boolean isErased;

  ReplicaErasure(
      EventLoop loop,
      SharedBuilds builds,
      SweepThrottle throttle,
      PartitionReplica replica,
      Sweep.Task task) {
    this.loop = loop;
    this.builds = builds;
    this.replica = replica;
    this.task = task;
    this.throttle = throttle;
    stateMachine = replica.getStateMachine();
  }

  /** Returns whether this erasure covers the purges of {@code other}. */
  boolean isFor(Sweep.Task other) {
    return task.scrubId() == other.scrubId();
  }

  /** Deletes or overwrites every row with purged data. The task's log index must be applied. */
  CompletableFuture<Void> scrubRows() {
    if (fileErasure != null) {
      return completedFuture(null);
    }
    Partition state = replica.getState();
    Deque<Supplier<@Nullable Checkpoint>> scrubs = new ArrayDeque<>();
    scrubs.add(state.getExportLog().startScrub());
    for (String name : task.teams()) {
      Team team = state.findTeam(name);
      if (team != null) {
        scrubs.add(team.startScrub()::captureBatch);
      }
    }
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Futures.onComplete(
        loop,
        throttle.runJob(stateMachine::checkpoint),
        _ -> rewriteBlocks(state, scrubs, completion),
        completion::completeExceptionally);
    // A block that was truncated meanwhile is not rewritten, and only a checkpoint deletes its row.
    return completion
        .thenCompose(_ -> throttle.runJob(stateMachine::checkpoint))
        .thenCompose(
            _ -> replica.store.runJob(EventLoop.Priority.MAINTENANCE, Store::prepareErasure))
        .thenAccept(
            erasure -> {
              stateMachine.cancelSnapshots();
              fileErasure = erasure;
            });
  }

  /** Removes what {@link #scrubRows} has deleted from the table files and from the cache. */
  CompletableFuture<Void> eraseFiles() {
    if (isErased) {
      return completedFuture(null);
    }
    Runnable erasure = Objects.requireNonNull(fileErasure);
    builds.discardPartition(replica.partition);
    return throttle
        .runCompaction(() -> replica.store.runTask(_ -> erasure.run()))
        .thenRun(() -> isErased = true);
  }

  private void rewriteBlocks(
      Partition state,
      Deque<Supplier<@Nullable Checkpoint>> scrubs,
      CompletableFuture<Void> completion) {
    if (scrubs.isEmpty()) {
      completion.complete(null);
      return;
    }
    Futures.onComplete(
        loop,
        throttle.runJob(() -> stateMachine.rewriteRows(state, () -> captureBatch(scrubs))),
        _ -> rewriteBlocks(state, scrubs, completion),
        completion::completeExceptionally);
  }

  private static @Nullable Checkpoint captureBatch(Deque<Supplier<@Nullable Checkpoint>> scrubs) {
    Checkpoint batch = scrubs.getFirst().get();
    if (batch == null) {
      scrubs.removeFirst();
    }
    return batch;
  }
}
