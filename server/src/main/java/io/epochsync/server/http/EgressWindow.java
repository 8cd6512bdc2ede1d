package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bulk data that the connections of one I/O thread have queued in the network together.
 * TCP limits each connection alone, so thousands that start at once overflow the node's own link,
 * which Raft and live writes share. Owned by the I/O thread.
 *
 * <p>The bytes of a distant reader are mostly on the wire and not in a queue, so they count less in
 * proportion to its round-trip time. Bytes beyond a reader's receive window do not count, so
 * stalled readers do not delay others.
 */
final class EgressWindow {
  /** The {@code sinceNanos} of an output that has started, which goes first. */
  static final long STARTED = Long.MIN_VALUE;

  private static final long WINDOW_BYTES = 1 << 20;
  private static final long NEARBY_ROUND_TRIP_MICROS = 8_000;
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bytes that stay unacknowledged for longer wait for a slow reader and not for the network. */
  private static final long MAX_HOLD_ROUND_TRIPS = 30;

  private static final long POLL_MICROS = 700;

  private final EventExecutor executor;
  private final Executor bulkExecutor;
  private final Queue<Write> waitingWrites =
      new PriorityQueue<>(Comparator.comparingLong(Write::sinceNanos));
  private final Map<Channel, Sender> senders = new HashMap<>();
  private long queuedBytes;
  private boolean isRunScheduled;

  private record Write(Runnable task, long sinceNanos) {}

  private record Sender(SocketWriter socket, long lastWriteNanos) {}

  EgressWindow(EventExecutor executor, Executor bulkExecutor) {
    this.executor = executor;
    this.bulkExecutor = bulkExecutor;
  }

  /** Runs {@code write} when the window has room, in the order of {@code sinceNanos}. */
  void submit(Runnable write, long sinceNanos) {
    waitingWrites.add(new Write(write, sinceNanos));
    if (!isRunScheduled) {
      isRunScheduled = true;
      bulkExecutor.execute(this::runNextWrite);
    }
  }

  boolean hasWaitingWrites() {
    return !waitingWrites.isEmpty();
  }

  long getFreeBytes() {
    return WINDOW_BYTES - queuedBytes;
  }

  void recordWrite(Channel channel, SocketWriter socket, int byteCount) {
    senders.put(channel, new Sender(socket, System.nanoTime()));
    queuedBytes += byteCount;
  }

  private void runNextWrite() {
    if (queuedBytes >= WINDOW_BYTES / 2) {
      measureQueuedBytes();
    }
    if (waitingWrites.isEmpty()) {
      isRunScheduled = false;
    } else if (queuedBytes >= WINDOW_BYTES) {
      executor.schedule(this::runNextWrite, POLL_MICROS, TimeUnit.MICROSECONDS);
    } else {
      bulkExecutor.execute(this::runNextWrite);
      waitingWrites.remove().task.run();
    }
  }

  private void measureQueuedBytes() {
    long nowNanos = System.nanoTime();
    queuedBytes = 0;
    senders
        .entrySet()
        .removeIf(
            entry -> {
              Sender sender = entry.getValue();
              SendQueue.Flight flight =
                  nowNanos - sender.lastWriteNanos < MAX_HOLD_NANOS
                      ? SendQueue.findFlight(entry.getKey())
                      : null;
              // The acknowledgement of a last single segment can be delayed.
              if (flight == null
                  || nowNanos - sender.lastWriteNanos
                      > TimeUnit.MICROSECONDS.toNanos(
                          MAX_HOLD_ROUND_TRIPS * flight.minRoundTripMicros())
                  || flight.segmentCount() <= (flight.hasUnsentBytes() ? 0 : 1)) {
                return true;
              }
              queuedBytes +=
                  Math.min(
                          sender.socket.getWrittenBytes() - flight.acknowledgedBytes(),
                          flight.receiveWindowBytes())
                      * NEARBY_ROUND_TRIP_MICROS
                      / Math.max(NEARBY_ROUND_TRIP_MICROS, flight.minRoundTripMicros());
              return false;
            });
  }
}
