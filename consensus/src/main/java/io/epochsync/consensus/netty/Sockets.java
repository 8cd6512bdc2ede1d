package io.epochsync.consensus.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens and accepts {@link Connection}s on the state thread, with mutual TLS if it is set up. */
final class Sockets {
  /** The bytes that may wait for one connection. The frame that passes the limit is still taken. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** Replaces a connection across a partition, whose retransmissions back off for minutes. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3_000;

  private final NettyEventLoop loop;
  private final @Nullable Supplier<PeerTls> tls;

  Sockets(NettyEventLoop loop, @Nullable Supplier<PeerTls> tls) {
    this.loop = loop;
    this.tls = tls;
  }

  /** Blocks until {@code address} is bound, and returns the listening channel. */
  Channel listen(InetSocketAddress address, Consumer<Connection> acceptor) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.getIoLoop())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                createInitializer(
                    channel -> {
                      if (tls != null) {
                        SslHandler handler = tls.get().serverContext().newHandler(channel.alloc());
                        handler.engine().setNeedClientAuth(true);
                        channel.pipeline().addLast(handler);
                      }
                      acceptor.accept(new Connection(channel));
                    }))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  /** Connects to {@code address}, given as {@code host:port}. The future completes on the loop. */
  CompletableFuture<Connection> connect(String address) {
    CompletableFuture<Connection> result = new CompletableFuture<>();
    // Name resolution blocks, and must not wait behind other background jobs.
    Thread.startVirtualThread(
        () -> {
          try {
            InetSocketAddress resolved = resolveAddress(address);
            loop.execute(() -> connectResolved(resolved, result));
          } catch (UnknownHostException e) {
            loop.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }

  private static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
    int separator = address.lastIndexOf(':');
    try {
      int port = Integer.parseInt(address.substring(separator + 1));
      return new InetSocketAddress(InetAddress.getByName(address.substring(0, separator)), port);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new UnknownHostException("the address '" + address + "' is not of the form host:port");
    }
  }

  private void connectResolved(InetSocketAddress address, CompletableFuture<Connection> result) {
    ChannelFuture connected =
        new Bootstrap()
            .group(loop.getIoLoop())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .disableResolver()
            .handler(
                createInitializer(
                    channel -> {
                      if (tls != null) {
                        channel
                            .pipeline()
                            .addLast(
                                tls.get()
                                    .clientContext()
                                    .newHandler(
                                        channel.alloc(),
                                        address.getHostString(),
                                        address.getPort()));
                      }
                    }))
            .connect(address);
    connected.addListener(
        _ -> {
          if (connected.isSuccess()) {
            result.complete(new Connection(connected.channel()));
          } else {
            result.completeExceptionally(connected.cause());
          }
        });
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> pipelineBuilder) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel
            .config()
            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        channel
            .config()
            .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
        pipelineBuilder.accept(channel);
      }
    };
  }
}
