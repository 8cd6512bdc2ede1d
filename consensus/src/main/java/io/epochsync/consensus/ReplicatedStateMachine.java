package io.epochsync.consensus;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state of one replica. All methods and futures run on the event loop. An
 * exception from {@link #applyEntry} stops the replica.
 */
public interface ReplicatedStateMachine {
  /**
   * The result of {@link #applyEntry} after a part of the entry. The applied index is unchanged,
   * and a later task prefetches and applies the same entry again.
   */
  Object UNFINISHED = new Object();

  /** When committed entries are applied. It affects only timing, because reads await an index. */
  enum ApplyUrgency {
    /** At once, because a write may wait for them. */
    AWAITED,
    /** At once for a reader, except that a postponed backlog stays behind writes. */
    READ,
    /** In batches, within a heartbeat interval. */
    BATCHED,
    /** After the node's overload, unless too many accumulate. */
    POSTPONED
  }

  /** A consistent copy of the state, as a sequence of chunks of about 1 MiB. */
  interface SnapshotSource {
    /** Returns the applied index of the copy. */
    long getIndex();

    /** Returns the next chunk, or an empty array after the last one. */
    CompletableFuture<byte[]> readChunk();

    void close();
  }

  /** Receives the chunks of a {@link SnapshotSource} in order, one at a time. */
  interface SnapshotSink {
    CompletableFuture<Void> writeChunk(byte[] chunk);

    /**
     * Replaces the state atomically and durably. No entry may be applied until the future
     * completes; {@link #getAppliedIndex} is then the source's index.
     */
    CompletableFuture<Void> install();

    /** Deletes the chunks that were received. */
    void abort();
  }

  /** Returns the index of the last entry in the state. Entries up to it are not applied again. */
  long getAppliedIndex();

  /** Returns the index up to which the state survives a power loss without the log. */
  long getDurableIndex();

  /**
   * Returns null if the next entry, which has {@code payload}, can be applied without waiting for a
   * disk. Otherwise returns a future after which the caller asks again.
   */
  default @Nullable CompletableFuture<?> prefetchEntry(byte[] payload) {
    return null;
  }

  /**
   * Applies a committed entry and returns the result for its proposer. Indexes have no gaps: an
   * entry that only the consensus layer uses arrives with an empty {@code payload}.
   */
  Object applyEntry(long index, byte[] payload);

  /** Returns how soon a follower must apply its committed entries. */
  default ApplyUrgency getApplyUrgency() {
    return ApplyUrgency.AWAITED;
  }

  /** Returns the payload of the first entry of this replica's term as leader. */
  byte[] createLeaderEntry();

  /** Called when this replica has applied the first entry of its term, and when that term ends. */
  void onLeadershipChanged(boolean isLeader);

  /**
   * Completes when {@link #getDurableIndex} has reached the applied index at the time of the call.
   */
  CompletableFuture<Void> makeDurable();

  /** Completes when {@link #getDurableIndex} has reached {@code index}, which must be applied. */
  default CompletableFuture<Void> makeDurableThrough(long index) {
    return makeDurable();
  }

  /** Opens a copy whose index is at least the applied index at the time of the call. */
  CompletableFuture<SnapshotSource> openSnapshot();

  SnapshotSink receiveSnapshot();
}
