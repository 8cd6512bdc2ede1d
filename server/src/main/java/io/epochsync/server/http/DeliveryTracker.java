package io.epochsync.server.http;

import io.epochsync.cluster.api.Transmission;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the transmissions that the kernel has accepted in full, when TCP has acknowledged their
 * last byte or the connection is reset. They can outlive their requests. Until then, it passes the
 * ends of their leases to the {@link LeaseWatchdog}. Owned by the connection's I/O thread.
 */
final class DeliveryTracker {
  static final long POLL_MILLIS = 400;
  private static final long DRAIN_POLL_MILLIS = 5;

  private final Channel channel;
  private final SocketWriter socket;
  private final WatchedSocket watchedSocket;
  private final RetransmissionWatchdog watchdog;
  private final Consumer<ResetCause> resetConnection;
  private final Deque<Delivery> deliveries = new ArrayDeque<>(2);

  /** The transmission that the kernel has accepted in part. */
  private @Nullable Transmission partialTransmission;

  private @Nullable ScheduledFuture<?> nextPoll;
  private long nextPollNanos;

  private record Delivery(Transmission transmission, long endOffset) {}

  DeliveryTracker(
      Channel channel,
      SocketWriter socket,
      WatchedSocket watchedSocket,
      RetransmissionWatchdog watchdog,
      Consumer<ResetCause> resetConnection) {
    this.channel = channel;
    this.socket = socket;
    this.watchedSocket = watchedSocket;
    this.watchdog = watchdog;
    this.resetConnection = resetConnection;
  }

  /** Writes {@code bytes} of {@code transmission} as {@link GuardedWrite} describes. */
  int writeBytes(Transmission transmission, WritableByteChannel target, ByteBuffer bytes)
      throws IOException {
    partialTransmission = transmission;
    watchdog.arm();
    long leaseEndNanos = getLeaseEndNanos(transmission);
    if (leaseEndNanos != DeadlineTable.NO_DEADLINE) {
      watchedSocket.beginWrite(leaseEndNanos);
    }
    schedulePoll();
    if (!transmission.mayWrite()) {
      throw new IOException("the serving lease ended during a response");
    }
    int acceptedBytes = bytes.hasRemaining() ? target.write(bytes) : 0;
    watchedSocket.endWrite();
    return acceptedBytes;
  }

  /** Tracks {@code transmission}, whose last byte the kernel has just accepted. */
  void trackTransmission(Transmission transmission) {
    partialTransmission = null;
    deliveries.add(new Delivery(transmission, socket.getWrittenBytes()));
    schedulePoll();
  }

  boolean hasUnacknowledgedPage() {
    pollSendQueue();
    return !deliveries.isEmpty();
  }

  boolean isTracking(Transmission transmission) {
    return deliveries.stream().anyMatch(delivery -> delivery.transmission == transmission);
  }

  /** Resets the connection if {@code isUnfinished} is still true at {@code deadlineNanos}. */
  void drainUntil(long deadlineNanos, BooleanSupplier isUnfinished) {
    pollSendQueue();
    if (!channel.isOpen() || !isUnfinished.getAsBoolean()) {
      return;
    }
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      resetConnection.accept(ResetCause.SEND_GATE);
    } else {
      channel
          .eventLoop()
          .schedule(
              () -> drainUntil(deadlineNanos, isUnfinished),
              Math.min(remainingNanos, TimeUnit.MILLISECONDS.toNanos(DRAIN_POLL_MILLIS)),
              TimeUnit.NANOSECONDS);
    }
  }

  /** Call it after the socket is closed, which discards its send queue. */
  void onClosed() {
    while (!deliveries.isEmpty()) {
      deliveries.remove().transmission.onFinished(Transmission.Outcome.RESET);
    }
  }

  private boolean needsPoll() {
    return (!deliveries.isEmpty()
            || watchdog.isArmed()
            || watchedSocket.getDeadlineNanos() != DeadlineTable.NO_DEADLINE)
        && channel.isOpen();
  }

  /** A poll extends the watchdog's deadline, so it must come long before that. */
  private void schedulePoll() {
    if (!needsPoll()) {
      return;
    }
    long nowNanos = System.nanoTime();
    long delayNanos =
        Math.clamp(
            watchedSocket.getDeadlineNanos() / 3 - nowNanos / 3,
            TimeUnit.MILLISECONDS.toNanos(DRAIN_POLL_MILLIS),
            TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
    if (nextPoll != null) {
      if (nextPollNanos - nowNanos <= delayNanos * 3 / 2) {
        return;
      }
      nextPoll.cancel(false);
    }
    nextPollNanos = nowNanos + delayNanos;
    nextPoll =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  nextPoll = null;
                  pollSendQueue();
                  schedulePoll();
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
  }

  /** The clock is read first, so a pause in this method cannot make the result too late. */
  private static long getLeaseEndNanos(Transmission transmission) {
    long nowNanos = System.nanoTime();
    long remainingMillis = transmission.getRemainingLeaseMillis();
    return remainingMillis == Transmission.NEEDS_NO_LEASE
        ? DeadlineTable.NO_DEADLINE
        : nowNanos + TimeUnit.MILLISECONDS.toNanos(Math.max(0, remainingMillis));
  }

  private long getEarliestLeaseEndNanos() {
    long endNanos =
        partialTransmission == null
            ? DeadlineTable.NO_DEADLINE
            : getLeaseEndNanos(partialTransmission);
    for (Delivery delivery : deliveries) {
      endNanos = Math.min(endNanos, getLeaseEndNanos(delivery.transmission));
    }
    return endNanos;
  }

  private void pollSendQueue() {
    if (!needsPoll()) {
      return;
    }
    try {
      int unacknowledgedBytes = SendQueue.getUnacknowledgedBytes(channel);
      watchdog.extendTimeout(unacknowledgedBytes);
      long acknowledgedOffset = socket.getWrittenBytes() - unacknowledgedBytes;
      while (!deliveries.isEmpty() && deliveries.element().endOffset <= acknowledgedOffset) {
        deliveries.remove().transmission.onFinished(Transmission.Outcome.DELIVERED);
      }
      watchedSocket.setDeadline(
          unacknowledgedBytes == 0 ? DeadlineTable.NO_DEADLINE : getEarliestLeaseEndNanos());
    } catch (IOException error) {
      channel.pipeline().fireExceptionCaught(error);
    }
  }
}
