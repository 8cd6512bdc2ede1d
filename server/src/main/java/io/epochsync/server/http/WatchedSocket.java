package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first handler of a connection, which tells the {@link LeaseWatchdog} until when its record
 * data may leave. The watchdog's descriptor keeps a closed socket alive, so this handler
 * disconnects the socket before it is closed. Owned by the connection's I/O thread.
 */
final class WatchedSocket extends ChannelDuplexHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatchedSocket.class);

  private final Channel channel;
  private final WatchdogSupervisor supervisor;
  private WatchdogSupervisor.@Nullable Watchdog watchdog;

  /** The ID in the {@link DeadlineTable}, or 0 before the first record data. */
  private long id;

  private long deadlineNanos = DeadlineTable.NO_DEADLINE;

  WatchedSocket(Channel channel, WatchdogSupervisor supervisor) {
    this.channel = channel;
    this.supervisor = supervisor;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /**
   * Call it before the last lease check of a write, and {@link #endWrite} after the write. If this
   * process stops in between, the watchdog resets the connection by {@code leaseEndNanos}.
   */
  void beginWrite(long leaseEndNanos) throws IOException {
    publishDeadline(Math.min(deadlineNanos, leaseEndNanos), true);
  }

  void endWrite() {
    if (id != 0 && channel.isOpen()) {
      supervisor.deadlines.setDeadline(id, deadlineNanos, false);
    }
  }

  /** Sets the end of the earliest lease under which the send queue has record data. */
  void setDeadline(long newDeadlineNanos) throws IOException {
    if (newDeadlineNanos == DeadlineTable.NO_DEADLINE) {
      deadlineNanos = newDeadlineNanos;
      endWrite();
    } else {
      publishDeadline(newDeadlineNanos, false);
    }
  }

  /** Call it before Netty closes the channel without passing its handlers. */
  void disconnectSocket() {
    if (id != 0 && channel.isOpen()) {
      try {
        Libc.disconnectSocket(getDescriptor());
      } catch (IOException error) {
        LOGGER.error("cannot reset a client connection, so the lease watchdog must", error);
      }
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    disconnectSocket();
    context.close(promise);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      close(context, context.newPromise());
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  private void publishDeadline(long newDeadlineNanos, boolean isWriting) throws IOException {
    if (!channel.isOpen()) {
      return;
    }
    WatchdogSupervisor.Watchdog current = supervisor.getWatchdog();
    if (id == 0) {
      id = supervisor.assignSlot(getDescriptor());
      // Otherwise, Netty closes the channel itself at the end of the input.
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      channel.closeFuture().addListener(_ -> supervisor.deadlines.releaseSlot(id));
    }
    deadlineNanos = newDeadlineNanos;
    supervisor.deadlines.setDeadline(id, deadlineNanos, isWriting);
    if (!current.equals(watchdog)) {
      current.registerSocket(getDescriptor(), id);
      watchdog = current;
    }
  }

  private int getDescriptor() {
    return ((UnixChannel) channel).fd().intValue();
  }
}
