package io.epochsync.server.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs a TLS handshake in memory, which applies every rule that a peer would. */
final class HandshakeCheck {
  private HandshakeCheck() {}

  /** Returns why the handshake fails, or empty if both sides complete it. */
  static Optional<String> findFailure(SslContext clientContext, SslContext serverContext) {
    List<String> failures = new ArrayList<>();
    EmbeddedChannel client = createChannel(clientContext, failures);
    EmbeddedChannel server = createChannel(serverContext, failures);
    while (!client.outboundMessages().isEmpty()) {
      deliverMessage(client.readOutbound(), server);
      while (!server.outboundMessages().isEmpty()) {
        deliverMessage(server.readOutbound(), client);
      }
    }
    if (!isEstablished(client) || !isEstablished(server)) {
      failures.add("the handshake did not complete");
    }
    Optional<String> failure = failures.stream().findFirst();
    for (EmbeddedChannel channel : List.of(client, server)) {
      channel.close();
      channel.releaseOutbound();
    }
    return failure;
  }

  private static boolean isEstablished(EmbeddedChannel channel) {
    return channel.isOpen()
        && channel.pipeline().get(SslHandler.class).handshakeFuture().isSuccess();
  }

  private static void deliverMessage(Object message, EmbeddedChannel receiver) {
    if (receiver.isOpen()) {
      receiver.writeInbound(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  private static EmbeddedChannel createChannel(SslContext context, List<String> failures) {
    return new EmbeddedChannel(
        context.newHandler(ByteBufAllocator.DEFAULT),
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
            failures.add(String.valueOf(cause.getMessage()));
            handlerContext.close();
          }
        });
  }
}
