package io.epochsync.server.http;

import io.epochsync.cluster.api.Transmission;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finishes the transmissions that the kernel has accepted in full, when TCP has acknowledged their
 * last byte or the connection is reset. They can outlive their requests. Owned by the connection's
 * I/O thread.
 */
final class DeliveryTracker {
  static final long POLL_MILLIS = 400;
  private static final long DRAIN_POLL_MILLIS = 5;

  private final Channel channel;
  private final SocketWriter socket;
  private final RetransmissionWatchdog watchdog;
  private final Consumer<ResetCause> resetConnection;
  private final Deque<Delivery> deliveries = new ArrayDeque<>(2);
  private boolean isPollScheduled;

  private record Delivery(Transmission transmission, long endOffset) {}

  DeliveryTracker(
      Channel channel,
      SocketWriter socket,
      RetransmissionWatchdog watchdog,
      Consumer<ResetCause> resetConnection) {
    this.channel = channel;
    this.socket = socket;
    this.watchdog = watchdog;
    this.resetConnection = resetConnection;
  }

  /** Call it before each system call that writes record data. */
  void armWatchdog() {
    watchdog.arm();
    schedulePoll();
  }

  /** Tracks {@code transmission}, whose last byte the kernel has just accepted. */
  void trackTransmission(Transmission transmission) {
    deliveries.add(new Delivery(transmission, socket.getWrittenBytes()));
    schedulePoll();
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
    return (!deliveries.isEmpty() || watchdog.isArmed()) && channel.isOpen();
  }

  private void schedulePoll() {
    if (!isPollScheduled && needsPoll()) {
      isPollScheduled = true;
      channel
          .eventLoop()
          .schedule(
              () -> {
                isPollScheduled = false;
                pollSendQueue();
                schedulePoll();
              },
              POLL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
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
    } catch (IOException error) {
      channel.pipeline().fireExceptionCaught(new UncheckedIOException(error));
    }
  }
}
