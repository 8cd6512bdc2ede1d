package io.epochsync.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the connections of one I/O thread share: its low-priority queue, its part of the response
 * memory and its idle connections. Owned by that thread.
 */
final class IoThread {
  /** How long bulk tasks run before the thread polls its sockets again. */
  private static final long BULK_QUANTUM_NANOS = 500_000;

  static final int MAX_SLICE_BYTES = 512 << 10;
  static final int DEFAULT_SLICE_BYTES = 128 << 10;
  private static final int MIN_SLICE_BYTES = 4 << 10;

  final EgressWindow egress;

  private final EventExecutor executor;
  private final long responseBudgetBytes;
  private final Deque<Runnable> bulkTasks = new ArrayDeque<>();

  /** The heap that each unwritten response holds, ordered by the time of its last progress. */
  private final SequencedMap<ResponseWriter, Long> responseSizes = new LinkedHashMap<>();

  private final SequencedSet<HttpConnection> idleConnections = new LinkedHashSet<>();
  private final AtomicLong responseBytes = new AtomicLong();
  private boolean isBulkRunScheduled;

  private long sliceBytes;

  IoThread(EventExecutor executor, long responseBudgetBytes) {
    this.executor = executor;
    egress = new EgressWindow(executor, task -> executeBulk(task, false));
    this.responseBudgetBytes = responseBudgetBytes;
  }

  /**
   * Queues {@code task} behind all socket events and ordinary tasks. Work that has started goes
   * before other bulk tasks.
   */
  void executeBulk(Runnable task, boolean hasStarted) {
    if (hasStarted) {
      bulkTasks.addFirst(task);
    } else {
      bulkTasks.addLast(task);
    }
    scheduleBulkRun();
  }

  /**
   * Returns how many bytes a connection may encrypt at once. A stalled reader retains one slice, so
   * slices shrink as they accumulate. Larger slices cost less CPU per byte, so they grow for a
   * reader that keeps up, as far as the egress window has room.
   *
   * @param unblockedBytes the bytes that the connection has written since its socket was last full
   */
  int getSliceLimit(long unblockedBytes) {
    double freeFraction = 1 - (double) sliceBytes / responseBudgetBytes;
    return freeFraction > 0.5
        ? Math.clamp(
            Math.min(unblockedBytes, egress.getFreeBytes()), DEFAULT_SLICE_BYTES, MAX_SLICE_BYTES)
        : Math.max(MIN_SLICE_BYTES, (int) (DEFAULT_SLICE_BYTES * 2 * freeFraction));
  }

  boolean hasBulkWork() {
    return isBulkRunScheduled || egress.hasWaitingWrites();
  }

  void addSliceBytes(int difference) {
    sliceBytes += difference;
  }

  /**
   * Records that {@code writer} has made progress and still holds {@code byteCount} bytes. Above
   * the budget, resets the connections that have gone longest without progress.
   */
  void retainResponse(ResponseWriter writer, long byteCount) {
    releaseResponse(writer);
    while (responseBytes.get() + byteCount > responseBudgetBytes && !responseSizes.isEmpty()) {
      ResponseWriter oldest = responseSizes.firstEntry().getKey();
      releaseResponse(oldest);
      oldest.resetConnection(ResetCause.RESPONSE_MEMORY);
    }
    responseSizes.put(writer, byteCount);
    responseBytes.addAndGet(byteCount);
  }

  /** Any thread may call this method. */
  long getResponseBytes() {
    return responseBytes.get();
  }

  void releaseResponse(ResponseWriter writer) {
    Long byteCount = responseSizes.remove(writer);
    if (byteCount != null) {
      responseBytes.addAndGet(-byteCount);
    }
  }

  void setIdle(HttpConnection connection, boolean isIdle) {
    if (isIdle) {
      idleConnections.add(connection);
    } else {
      idleConnections.remove(connection);
    }
  }

  /** Resets the connection that has been idle longest. */
  void evictIdleConnection() {
    idleConnections.removeFirst().resetConnection(ResetCause.CONNECTION_LIMIT);
  }

  private void scheduleBulkRun() {
    if (!isBulkRunScheduled && !bulkTasks.isEmpty()) {
      isBulkRunScheduled = true;
      // Unlike execute, schedule makes the event loop poll its sockets first.
      executor.schedule(this::runBulkTasks, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runBulkTasks() {
    long startNanos = System.nanoTime();
    try {
      while (!bulkTasks.isEmpty() && System.nanoTime() - startNanos < BULK_QUANTUM_NANOS) {
        bulkTasks.remove().run();
      }
    } finally {
      isBulkRunScheduled = false;
      scheduleBulkRun();
    }
  }
}
