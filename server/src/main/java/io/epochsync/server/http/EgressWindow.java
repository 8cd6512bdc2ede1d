package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Limits the bulk data that the connections of one I/O thread have queued in the network together.
 * TCP limits each connection alone, so thousands that start at once overflow the node's own link,
 * which Raft and live writes share. Owned by the I/O thread.
 *
 * <p>The bytes of a distant reader are mostly on the wire and not in a queue, so they count less in
 * proportion to its round-trip time. Bytes beyond a reader's receive window do not count, so
 * stalled readers do not delay others. A reader whose packets all wait in this machine's transmit
 * queue is neither distant nor stalled, whatever its round-trip time, so its bytes count in full.
 *
 * <p>The readers of one address, such as a clinic's, probably share a link. They get only the
 * smallest window, so that they neither overflow that link nor delay the others.
 */
final class EgressWindow {
  /** The {@code sinceNanos} of an output that has started, which goes first. */
  static final long STARTED = Long.MIN_VALUE;

  private static final long NEARBY_ROUND_TRIP_MICROS = 8_000;
  private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bytes that stay unacknowledged for longer wait for a slow reader and not for the network. */
  private static final long MAX_HOLD_ROUND_TRIPS = 30;

  /**
   * A nearby reader's bytes count this long for its address. With a shorter time, the thread would
   * keep filling the queue of a slow link.
   */
  private static final long MAX_ADDRESS_HOLD_ROUND_TRIPS = 500;

  private static final long MAX_ADDRESS_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long POLL_MICROS = 700;

  private final EventExecutor executor;
  private final Executor bulkExecutor;
  private final Map<Object, Long> queuedBytesByAddress = new HashMap<>();
  private final EgressQueue<Object> waitingWrites =
      new EgressQueue<>(
          address -> queuedBytesByAddress.getOrDefault(address, 0L) >= EgressLimit.MIN_BYTES);
  private final Map<Channel, Sender> senders = new HashMap<>();
  private final EgressLimit limit = new EgressLimit(System.nanoTime());
  private final LongAdder windowWaitNanos = new LongAdder();
  private final LongAdder addressWaitNanos = new LongAdder();
  private long queuedBytes;
  private long unmeasuredBytes;
  private boolean isBlocked;
  private boolean isRunScheduled;

  private static final class Sender {
    final SocketWriter socket;
    long lastWriteNanos;
    long unmeasuredBytes;

    Sender(SocketWriter socket) {
      this.socket = socket;
    }
  }

  EgressWindow(EventExecutor executor, Executor bulkExecutor) {
    this.executor = executor;
    this.bulkExecutor = bulkExecutor;
  }

  /** Runs {@code write} when the window has room, in the order of {@code sinceNanos}. */
  void submit(Channel channel, Runnable write, long sinceNanos) {
    waitingWrites.addWrite(write, getAddress(channel), sinceNanos);
    if (!isRunScheduled) {
      isRunScheduled = true;
      bulkExecutor.execute(this::runNextWrite);
    }
  }

  boolean hasWaitingWrites() {
    return !waitingWrites.isEmpty();
  }

  /** Returns for how long the window has been full. Any thread may call this method. */
  double getWindowWaitSeconds() {
    return windowWaitNanos.sum() / 1e9;
  }

  /** As {@link #getWindowWaitSeconds}, while every waiting write's address had its maximum. */
  double getAddressWaitSeconds() {
    return addressWaitNanos.sum() / 1e9;
  }

  long getFreeBytes() {
    return limit.getBytes() - queuedBytes;
  }

  void recordWrite(Channel channel, SocketWriter socket, int byteCount) {
    Sender sender = senders.computeIfAbsent(channel, _ -> new Sender(socket));
    sender.lastWriteNanos = System.nanoTime();
    sender.unmeasuredBytes += byteCount;
    unmeasuredBytes += byteCount;
    queuedBytes += byteCount;
    queuedBytesByAddress.merge(getAddress(channel), (long) byteCount, Long::sum);
  }

  /** A closed channel has no address. */
  private static Object getAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress()
        : channel;
  }

  private void runNextWrite() {
    if (unmeasuredBytes >= EgressLimit.MIN_BYTES / 2 || isBlocked) {
      measureQueuedBytes();
    }
    Runnable write = queuedBytes < limit.getBytes() ? waitingWrites.pollWrite() : null;
    isBlocked = write == null && !waitingWrites.isEmpty();
    if (write != null) {
      bulkExecutor.execute(this::runNextWrite);
      write.run();
    } else if (isBlocked) {
      LongAdder waitNanos = queuedBytes < limit.getBytes() ? addressWaitNanos : windowWaitNanos;
      long startNanos = System.nanoTime();
      executor.schedule(
          () -> {
            waitNanos.add(System.nanoTime() - startNanos);
            runNextWrite();
          },
          POLL_MICROS,
          TimeUnit.MICROSECONDS);
    } else {
      isRunScheduled = false;
    }
  }

  private void measureQueuedBytes() {
    long nowNanos = System.nanoTime();
    queuedBytes = 0;
    unmeasuredBytes = 0;
    queuedBytesByAddress.clear();
    senders
        .entrySet()
        .removeIf(entry -> !measureSender(entry.getKey(), entry.getValue(), nowNanos));
  }

  /** Adds the sender's queued bytes, or returns false if it no longer counts. */
  private boolean measureSender(Channel channel, Sender sender, long nowNanos) {
    long ageNanos = nowNanos - sender.lastWriteNanos;
    SendQueue.Flight flight =
        ageNanos < MAX_ADDRESS_HOLD_NANOS ? SendQueue.findFlight(channel) : null;
    limit.recordBytes(flight == null ? 0 : weighBytes(sender.unmeasuredBytes, flight), nowNanos);
    sender.unmeasuredBytes = 0;
    if (flight == null) {
      return false;
    }
    long unacknowledgedBytes = sender.socket.getWrittenBytes() - flight.acknowledgedBytes();
    // The acknowledgement of a last single segment can be delayed.
    boolean isSending = flight.segmentCount() > (flight.hasUnsentBytes() ? 0 : 1);
    boolean isNearby = flight.minRoundTripMicros() <= NEARBY_ROUND_TRIP_MICROS;
    long roundTripNanos = TimeUnit.MICROSECONDS.toNanos(flight.minRoundTripMicros());
    boolean isRecent =
        isSending && ageNanos < Math.min(MAX_HOLD_NANOS, MAX_HOLD_ROUND_TRIPS * roundTripNanos);
    boolean isInTransmitQueue =
        flight.segmentCount() > 0
            && !(isRecent && isNearby)
            && SendQueue.getTransmitQueueBytes(channel)
                >= unacknowledgedBytes - flight.unsentBytes();
    boolean countsForWindow = isRecent || isInTransmitQueue;
    boolean countsForAddress =
        countsForWindow
            || (isSending && isNearby && ageNanos < MAX_ADDRESS_HOLD_ROUND_TRIPS * roundTripNanos);
    long byteCount =
        isInTransmitQueue
            ? unacknowledgedBytes
            : weighBytes(Math.min(unacknowledgedBytes, flight.receiveWindowBytes()), flight);
    queuedBytes += countsForWindow ? byteCount : 0;
    if (countsForAddress) {
      queuedBytesByAddress.merge(getAddress(channel), byteCount, Long::sum);
    }
    return countsForAddress;
  }

  private static long weighBytes(long byteCount, SendQueue.Flight flight) {
    return byteCount
        * NEARBY_ROUND_TRIP_MICROS
        / Math.max(NEARBY_ROUND_TRIP_MICROS, flight.minRoundTripMicros());
  }
}
