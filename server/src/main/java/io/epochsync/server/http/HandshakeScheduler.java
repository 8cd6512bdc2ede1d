package io.epochsync.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;

/**
 * Holds a client's first TLS record until the I/O thread has no urgent work, and then replaces
 * itself with the TLS handler. A burst of handshakes thus cannot delay established connections.
 */
final class HandshakeScheduler extends ByteToMessageDecoder {
  private static final int MAX_CLIENT_HELLO_BYTES = 17 << 10;

  private final HttpConnection connection;
  private final Supplier<SslContext> tlsContext;
  private boolean isScheduled;

  HandshakeScheduler(HttpConnection connection, Supplier<SslContext> tlsContext) {
    this.connection = connection;
    this.tlsContext = tlsContext;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() > MAX_CLIENT_HELLO_BYTES) {
      connection.resetConnection(ResetCause.TLS_ERROR);
    } else if (!isScheduled) {
      isScheduled = true;
      connection.executeBulk(() -> startHandshake(context));
    }
  }

  private void startHandshake(ChannelHandlerContext context) {
    if (connection.isOpen()) {
      SslHandler handler = tlsContext.get().newHandler(context.alloc());
      // The connection's read timeout covers the handshake.
      handler.setHandshakeTimeoutMillis(0);
      // All records of a slice share one buffer, and so one system call.
      handler.setWrapDataSize(IoThread.MAX_SLICE_BYTES);
      context.pipeline().replace(this, null, handler);
    }
  }
}
