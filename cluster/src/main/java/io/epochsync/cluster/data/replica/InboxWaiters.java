package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.partition.Partition;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Futures that wait for a replica to apply a message of another partition. Owned by the event loop.
 */
public final class InboxWaiters {
  private static final long TIMEOUT_MILLIS = 1_500;

  private final EventLoop loop;
  private final Supplier<Partition> state;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  private final class Waiter {
    final CompletableFuture<Long> future = new CompletableFuture<>();
    private final int source;
    private final long sequence;
    private final EventLoop.Timer timeout = loop.schedule(TIMEOUT_MILLIS, this::fail);

    Waiter(int source, long sequence) {
      this.source = source;
      this.sequence = sequence;
    }

    boolean tryComplete() {
      if (!hasApplied(source, sequence)) {
        return false;
      }
      timeout.cancel();
      loop.execute(() -> future.complete(sequence));
      return true;
    }

    private void fail() {
      waiters.remove(this);
      future.completeExceptionally(
          new UnavailableException(
              "message " + sequence + " of partition " + source + " has not arrived"));
    }
  }

  InboxWaiters(EventLoop loop, Supplier<Partition> state) {
    this.loop = loop;
    this.state = state;
  }

  /** Completes when the replica has applied message {@code sequence} of {@code source}. */
  public CompletableFuture<Long> awaitMessage(int source, long sequence) {
    if (hasApplied(source, sequence)) {
      return completedFuture(sequence);
    }
    Waiter waiter = new Waiter(source, sequence);
    waiters.add(waiter);
    return waiter.future;
  }

  /** Call it after each applied entry. */
  void completeWaiters() {
    if (!waiters.isEmpty()) {
      waiters.removeIf(Waiter::tryComplete);
    }
  }

  private boolean hasApplied(int source, long sequence) {
    return state.get().getAppliedSequence(source) >= sequence;
  }
}
