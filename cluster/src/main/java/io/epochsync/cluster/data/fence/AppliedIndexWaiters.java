package io.epochsync.cluster.data.fence;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Futures that wait for a replica's applied index. Owned by the event loop. */
public final class AppliedIndexWaiters {
  private static final long TIMEOUT_MILLIS = 3_000;

  private final EventLoop loop;
  private final NavigableMap<Long, CompletableFuture<Long>> waiters = new TreeMap<>();
  private long appliedIndex;

  public AppliedIndexWaiters(EventLoop loop) {
    this.loop = loop;
  }

  public boolean hasApplied(long index) {
    return appliedIndex >= index;
  }

  public CompletableFuture<Long> awaitIndex(long index) {
    if (hasApplied(index)) {
      return completedFuture(index);
    }
    return waiters.computeIfAbsent(
        index,
        _ -> {
          CompletableFuture<Long> future = new CompletableFuture<>();
          loop.schedule(
              TIMEOUT_MILLIS,
              () -> {
                if (waiters.remove(index, future)) {
                  future.completeExceptionally(
                      new UnavailableException(
                          "this replica has applied log index "
                              + appliedIndex
                              + " and needs "
                              + index));
                }
              });
          return future;
        });
  }

  public boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  public void advanceIndex(long index) {
    appliedIndex = index;
    while (!waiters.isEmpty() && waiters.firstKey() <= index) {
      CompletableFuture<Long> future = waiters.pollFirstEntry().getValue();
      loop.execute(() -> future.complete(index));
    }
  }
}
