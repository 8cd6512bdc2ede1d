package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/**
 * The listener's handler, which counts each accepted connection. Above the {@link ConnectionLimit}
 * it starts evictions. While those or the handshakes do not keep up, new connections stay in the
 * kernel's queue, in order and at no cost to the node. Owned by the listener's I/O thread.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  private static final long POLL_MILLIS = 5;

  private final ConnectionLimit limit;
  private final Runnable scheduleEvictions;

  AcceptLimiter(ConnectionLimit limit, Runnable scheduleEvictions) {
    this.limit = limit;
    this.scheduleEvictions = scheduleEvictions;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    limit.addOpenConnections(1);
    context.fireChannelRead(message);
    if (limit.isExceeded()) {
      scheduleEvictions.run();
    }
    updateAccepting(context.channel());
  }

  private void updateAccepting(Channel listener) {
    boolean mayAccept = limit.mayAccept();
    listener.config().setAutoRead(mayAccept);
    if (!mayAccept) {
      listener
          .eventLoop()
          .schedule(() -> updateAccepting(listener), POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
