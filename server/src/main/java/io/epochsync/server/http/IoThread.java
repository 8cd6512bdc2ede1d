package io.epochsync.server.http;

import io.epochsync.consensus.runtime.StarvationMeter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the connections of one I/O thread share: its low-priority work, its part of the response
 * memory and its idle connections. Owned by that thread.
 */
final class IoThread {
  /** How long bulk tasks run before the thread polls its sockets again. */
  private static final long BULK_QUANTUM_NANOS = 500_000;

  /**
   * While both wait, handshakes get this many times the time of pages. A tablet's pushes wait for
   * its handshake, and the rest suffices for live pages. See journal/request-classes.md.
   */
  private static final int HANDSHAKE_WEIGHT = 5;

  /**
   * At the connection limit, most handshakes end in a refusal and their queue never empties. Only
   * pages end catch-ups, and so reduce that load. See journal/connection-limit.md.
   */
  private static final int FULL_NODE_HANDSHAKE_WEIGHT = 1;

  static final int MAX_SLICE_BYTES = 512 << 10;
  static final int DEFAULT_SLICE_BYTES = 128 << 10;
  private static final int MIN_SLICE_BYTES = 4 << 10;

  final EgressWindow egress;
  final IdleConnections idleConnections;

  private final EventExecutor executor;
  private final ConnectionLimit connectionLimit;
  private final StarvationMeter starvation;
  private final long responseBudgetBytes;
  private final HandshakeQueue handshakes = new HandshakeQueue();
  private final Queue<Runnable> egressTasks = new ArrayDeque<>();

  /** The heap that each unwritten response holds, ordered by the time of its last progress. */
  private final SequencedMap<ResponseWriter, Long> responseSizes = new LinkedHashMap<>();

  private final AtomicLong responseBytes = new AtomicLong();
  private boolean isBulkRunScheduled;
  private long egressCreditNanos;

  private long sliceBytes;

  IoThread(
      EventExecutor executor,
      long responseBudgetBytes,
      ConnectionLimit connectionLimit,
      StarvationMeter starvation) {
    idleConnections = new IdleConnections(executor, connectionLimit);
    this.connectionLimit = connectionLimit;
    this.starvation = starvation;
    this.executor = executor;
    egress = new EgressWindow(executor, this::queueEgressTask);
    this.responseBudgetBytes = responseBudgetBytes;
  }

  /** Queues the input of a new connection behind all socket events and ordinary tasks. */
  void queueHandshakeFlight(Runnable task, boolean isFirst) {
    connectionLimit.addQueuedHandshakes(1);
    handshakes.addFlight(task, isFirst);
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

  private void queueEgressTask(Runnable task) {
    egressTasks.add(task);
    scheduleBulkRun();
  }

  private Runnable takeHandshakeFlight() {
    connectionLimit.addQueuedHandshakes(-1);
    return handshakes.takeFlight();
  }

  private boolean hasBulkTasks() {
    return !handshakes.isEmpty() || !egressTasks.isEmpty();
  }

  private void scheduleBulkRun() {
    if (!isBulkRunScheduled && hasBulkTasks()) {
      isBulkRunScheduled = true;
      // Unlike execute, schedule makes the event loop poll its sockets first.
      executor.schedule(this::runBulkTasks, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runBulkTasks() {
    long startNanos = System.nanoTime();
    long nowNanos = startNanos;
    int handshakeWeight = connectionLimit.isFull() ? FULL_NODE_HANDSHAKE_WEIGHT : HANDSHAKE_WEIGHT;
    try {
      while (hasBulkTasks() && nowNanos - startNanos < BULK_QUANTUM_NANOS) {
        boolean isContended = !handshakes.isEmpty() && !egressTasks.isEmpty();
        boolean isEgressNext = isContended ? egressCreditNanos > 0 : handshakes.isEmpty();
        (isEgressNext ? egressTasks.remove() : takeHandshakeFlight()).run();
        long elapsedNanos = System.nanoTime() - nowNanos;
        nowNanos += elapsedNanos;
        if (isContended) {
          egressCreditNanos += isEgressNext ? -elapsedNanos : elapsedNanos / handshakeWeight;
        }
      }
    } finally {
      starvation.recordSlice(nowNanos, hasBulkTasks());
      isBulkRunScheduled = false;
      scheduleBulkRun();
    }
  }
}
