package io.epochsync.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Holds a new connection's input until the I/O thread has no urgent work, so that a burst of
 * handshakes and token checks cannot delay established connections. It installs the TLS handler,
 * and removes itself after the first request. Owned by the connection's I/O thread.
 */
final class HandshakeScheduler extends ChannelInboundHandlerAdapter {
  /** The client's two handshake flights and its first request. */
  private static final int DEFERRED_FLIGHT_COUNT = 3;

  private static final int MAX_HELD_BUFFERS = 4;

  private final HttpConnection connection;
  private final Supplier<SslContext> tlsContext;
  private final Deque<ByteBuf> heldBuffers = new ArrayDeque<>(MAX_HELD_BUFFERS);
  private int flightCount;

  HandshakeScheduler(HttpConnection connection, Supplier<SslContext> tlsContext) {
    this.connection = connection;
    this.tlsContext = tlsContext;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    heldBuffers.add((ByteBuf) message);
    if (heldBuffers.size() == 1) {
      connection.queueHandshakeFlight(() -> releaseInput(context), flightCount == 0);
    }
    if (heldBuffers.size() >= MAX_HELD_BUFFERS || !((ByteBuf) message).isWritable()) {
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // Otherwise the next handler would request more input.
    if (heldBuffers.isEmpty()) {
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldBuffers.forEach(ByteBuf::release);
    heldBuffers.clear();
  }

  private void releaseInput(ChannelHandlerContext context) {
    if (!connection.isOpen()) {
      return;
    }
    if (flightCount++ == 0) {
      context.pipeline().addAfter(context.name(), null, createTlsHandler(context));
    }
    while (!heldBuffers.isEmpty()) {
      context.fireChannelRead(heldBuffers.remove());
    }
    context.fireChannelReadComplete();
    context.channel().config().setAutoRead(true);
    if (flightCount == DEFERRED_FLIGHT_COUNT) {
      context.pipeline().remove(this);
    }
  }

  private SslHandler createTlsHandler(ChannelHandlerContext context) {
    SslHandler handler = tlsContext.get().newHandler(context.alloc());
    // The connection's read timeout covers the handshake.
    handler.setHandshakeTimeoutMillis(0);
    // All records of a slice share one buffer, and so one system call.
    handler.setWrapDataSize(IoThread.MAX_SLICE_BYTES);
    return handler;
  }
}
