package io.epochsync.server.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for an {@link EgressWindow}, oldest first. A write whose destination is full
 * is parked, so that it delays no other destination. Not thread-safe.
 *
 * @param <D> identifies a destination
 */
final class EgressQueue<D> {
  /** These fill a destination's part of the window. Any that do not fit are parked again. */
  private static final int RESUMED_WRITE_COUNT = 8;

  private final Predicate<D> isFull;
  private final Queue<Write<D>> readyWrites = createQueue();
  private final Map<D, Queue<Write<D>>> parkedWrites = new HashMap<>();

  private record Write<D>(Runnable task, D destination, long sinceNanos) {}

  EgressQueue(Predicate<D> isFull) {
    this.isFull = isFull;
  }

  void addWrite(Runnable task, D destination, long sinceNanos) {
    readyWrites.add(new Write<>(task, destination, sinceNanos));
  }

  boolean isEmpty() {
    return readyWrites.isEmpty() && parkedWrites.isEmpty();
  }

  /** Removes the oldest write whose destination has room, or returns null if there is none. */
  @Nullable Runnable pollWrite() {
    parkedWrites.entrySet().removeIf(entry -> resumeWrites(entry.getKey(), entry.getValue()));
    for (Write<D> write = readyWrites.poll(); write != null; write = readyWrites.poll()) {
      if (!isFull.test(write.destination)) {
        return write.task;
      }
      parkedWrites.computeIfAbsent(write.destination, _ -> createQueue()).add(write);
    }
    return null;
  }

  /** Returns whether no write of {@code destination} stays parked. */
  private boolean resumeWrites(D destination, Queue<Write<D>> writes) {
    if (!isFull.test(destination)) {
      for (int count = 0; count < RESUMED_WRITE_COUNT && !writes.isEmpty(); count++) {
        readyWrites.add(writes.remove());
      }
    }
    return writes.isEmpty();
  }

  private static <D> Queue<Write<D>> createQueue() {
    return new PriorityQueue<>(Comparator.comparingLong(Write::sinceNanos));
  }
}
