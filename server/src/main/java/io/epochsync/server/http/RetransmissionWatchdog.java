package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Makes the kernel stop retransmitting record data soon after the process freezes.
 *
 * <p>The kernel drops a connection {@code TCP_USER_TIMEOUT} after its first retransmission. While
 * record data is unacknowledged, that timeout is short and each poll extends it, so a slow or
 * interrupted link keeps its connection as long as the process runs. Owned by the connection's I/O
 * thread.
 */
final class RetransmissionWatchdog {
  /** Two polls. With the one poll that {@link #startNanos} can be early, it is below a lease. */
  private static final long GRACE_MILLIS = 2 * DeliveryTracker.POLL_MILLIS;

  private final Channel channel;
  private final int maxTimeoutMillis;
  private boolean isArmed;

  /** The earliest time from which the kernel can be counting the timeout. */
  private long startNanos;

  private int timeoutMillis;

  /** {@code maxTimeoutMillis} is the timeout that {@code channel} has initially. */
  RetransmissionWatchdog(Channel channel, int maxTimeoutMillis) {
    this.channel = channel;
    this.maxTimeoutMillis = maxTimeoutMillis;
    timeoutMillis = maxTimeoutMillis;
  }

  boolean isArmed() {
    return isArmed;
  }

  void arm() {
    if (!isArmed) {
      isArmed = true;
      startNanos = System.nanoTime();
      setTimeout(GRACE_MILLIS);
    }
  }

  /** Extends the timeout, and disarms the watchdog if the kernel has nothing more to send. */
  void extendTimeout(int unacknowledgedBytes) {
    SendQueue.Flight flight =
        isArmed && unacknowledgedBytes > WriteLimit.PROBE_BYTES
            ? SendQueue.findFlight(channel)
            : null;
    if (flight == null) {
      isArmed = false;
      setTimeout(maxTimeoutMillis);
      return;
    }
    long nowNanos = System.nanoTime();
    // Without a segment in flight, the kernel counts from its first probe of the window.
    if (!flight.isRetransmitting() && flight.segmentCount() > 0) {
      startNanos = nowNanos;
    }
    setTimeout(TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) + GRACE_MILLIS);
  }

  private void setTimeout(long requestedMillis) {
    int newTimeoutMillis = (int) Math.min(requestedMillis, maxTimeoutMillis);
    if (newTimeoutMillis != timeoutMillis && channel instanceof EpollSocketChannel socket) {
      timeoutMillis = newTimeoutMillis;
      socket.config().setTcpUserTimeout(newTimeoutMillis);
    }
  }
}
