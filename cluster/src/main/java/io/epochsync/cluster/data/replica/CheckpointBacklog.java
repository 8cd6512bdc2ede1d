package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.store.Cache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pauses the application of entries while a shard's checkpoints lag. Admission bounds only the
 * writes of local leaders, whereas a follower, a replay and a mirror get committed entries at any
 * rate. Owned by the event loop.
 */
public final class CheckpointBacklog {
  private final EventLoop loop;
  private final PartitionTable<PartitionReplica> replicas;
  private final Cache pages;
  private final BooleanSupplier isDiskFull;

  /** Above the level at which bulk writes pause, so that they do not delay live writes. */
  private final long limitBytes;

  private List<CompletableFuture<Void>> waiters = new ArrayList<>();
  private Runnable pauseListener = () -> {};

  /** A lower bound of the distance to the limit, so that few entries measure every replica. */
  private long headroomBytes = -1;

  public CheckpointBacklog(
      EventLoop loop,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      Cache pages,
      BooleanSupplier isDiskFull) {
    this.loop = loop;
    this.replicas = replicas;
    this.pages = pages;
    this.isDiskFull = isDiskFull;
    limitBytes = config.checkpointBytes() * 7 / 4;
  }

  /** Sets the task that starts checkpoints when a pause begins. */
  public void setPauseListener(Runnable listener) {
    pauseListener = listener;
  }

  /** Measures the backlog, and ends the pause if it is within its limit. */
  public void updatePause() {
    measureHeadroom();
    if (headroomBytes >= 0 && !waiters.isEmpty()) {
      List<CompletableFuture<Void>> resumed = waiters;
      waiters = new ArrayList<>();
      // The first replica can use all headroom, and is then the first to wait again.
      Collections.rotate(resumed, -1);
      resumed.forEach(waiter -> waiter.complete(null));
    }
  }

  boolean isPaused() {
    return !waiters.isEmpty();
  }

  /** Records that an entry has added {@code byteCount}, which can be negative. */
  void recordGrowth(long byteCount) {
    headroomBytes -= Math.max(0, byteCount);
  }

  /** Returns null if an entry may be applied now, and otherwise the end of the pause. */
  @Nullable CompletableFuture<Void> findPause() {
    if (waiters.isEmpty()) {
      if (headroomBytes < 0) {
        measureHeadroom();
      }
      if (headroomBytes >= 0) {
        return null;
      }
      loop.execute(pauseListener);
    }
    waiters.add(new CompletableFuture<>());
    return waiters.getLast();
  }

  /** Changed pages cannot be evicted, so they count as far as they exceed their cache. */
  private void measureHeadroom() {
    long changeBytes = 0;
    long pageBytes = 0;
    for (PartitionReplica replica : replicas.values()) {
      PartitionStateMachine machine = replica.getStateMachine();
      changeBytes += machine.getReleasableBytes() + machine.getCheckpointingBytes();
      pageBytes += machine.getUnstoredPageBytes();
    }
    headroomBytes = limitBytes - changeBytes - Math.max(0, pageBytes - pages.getBudgetBytes());
    // On a full disk, no checkpoint would end the pause, and reads wait for the last entries. The
    // memory that further checkpoints would need for their batches is then free for those.
    if (headroomBytes < 0 && isDiskFull.getAsBoolean()) {
      headroomBytes += limitBytes;
    }
  }
}
