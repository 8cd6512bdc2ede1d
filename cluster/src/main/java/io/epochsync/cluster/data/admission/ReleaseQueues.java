package io.epochsync.cluster.data.admission;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the held writes that the releases of one shard load at once. Each release can take a ninth
 * of the pool, whatever the size of its command or log entry. A decision waits for its entry, so
 * the two have separate queues. Owned by the event loop.
 */
public final class ReleaseQueues {
  private static final long DECISION_WINDOW_BYTES = 4 << 20;

  /** A smaller decision never waits. */
  private static final long MIN_QUEUED_BYTES = 64 << 10;

  /** A partition without a quorum, or one that receives a snapshot, delays the others this long. */
  private static final long MAX_HOLD_MILLIS = 20_000;

  private final EventLoop loop;
  private final AdmissionQueue decisions;
  private final AdmissionQueue entries;

  ReleaseQueues(EventLoop loop) {
    this.loop = loop;
    decisions =
        new AdmissionQueue(
            loop, "releases", () -> DECISION_WINDOW_BYTES, Long.MAX_VALUE, MAX_HOLD_MILLIS);
    entries = new AdmissionQueue(loop, "release entries", () -> 1, Long.MAX_VALUE, MAX_HOLD_MILLIS);
  }

  /** Runs {@code commit}, which decides and commits a release of at most {@code inputBytes}. */
  public <T> CompletableFuture<T> submitDecision(
      long inputBytes, Supplier<CompletableFuture<T>> commit) {
    return inputBytes < MIN_QUEUED_BYTES ? commit.get() : decisions.submit(inputBytes, commit);
  }

  /** Completes when an entry may load its writes. The next entry waits for {@code applied}. */
  public CompletableFuture<Void> acquireEntryPermit(CompletableFuture<Void> applied) {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    Futures.onComplete(
        loop,
        entries.submit(
            1,
            () -> {
              permit.complete(null);
              return applied;
            }),
        _ -> {},
        loop::halt);
    return permit;
  }
}
