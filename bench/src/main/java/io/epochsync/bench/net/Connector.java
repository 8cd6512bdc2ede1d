package io.epochsync.bench.net;

import io.epochsync.client.runtime.HttpTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections on a group of event loops. Every TLS connection makes a full handshake and
 * verifies the certificate, as a tablet does after hours offline. Thread-safe.
 */
public final class Connector implements AutoCloseable {
  static final int CONNECT_TIMEOUT_MILLIS = 1000 * HttpTransport.CONNECT_TIMEOUT_SECONDS;

  private static final int HANDSHAKE_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int LIMITED_READ_BYTES = 16 << 10;
  private static final int LIMITED_RECEIVE_BUFFER_BYTES = 128 << 10;

  private final EventLoopGroup loops;
  private final int threadCount;
  private final SslContext sslContext;
  private final RunClock clock;
  private final Set<ArrivalTracker> arrivalTrackers = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Predicate<Request> sampledRequests;

  /** Starts the loops. Without {@code authorityFile}, TLS trusts the JDK's authorities. */
  public Connector(String name, int threadCount, @Nullable Path authorityFile, RunClock clock)
      throws IOException {
    this(name, threadCount, createSslContext(authorityFile), clock);
  }

  private Connector(String name, int threadCount, SslContext sslContext, RunClock clock) {
    this.clock = clock;
    this.threadCount = threadCount;
    this.sslContext = sslContext;
    loops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(name, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private static SslContext createSslContext(@Nullable Path authorityFile) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    SslContext context =
        (authorityFile == null ? builder : builder.trustManager(authorityFile.toFile())).build();
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }

  /** Returns a connector with the same settings and its own event loops. */
  public Connector createSibling(String name) {
    return new Connector(name, threadCount, sslContext, clock);
  }

  /** Passes to {@code consumer}, for each event loop, how many microseconds a task waits for it. */
  public void measureLag(LongConsumer consumer) {
    long startMicros = clock.getMicros();
    loops.forEach(loop -> loop.execute(() -> consumer.accept(clock.getMicros() - startMicros)));
  }

  /**
   * Makes later connections report which bytes arrived after a successful response to one of {@code
   * requests}. See {@link Response#earliestArrivalMicros}.
   */
  public void trackArrivals(Predicate<Request> requests) throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException(
          "the arrival times of pages need Linux with epoll: " + Epoll.unavailabilityCause());
    }
    sampledRequests = requests;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  boolean isClosed() {
    return loops.isShuttingDown();
  }

  RunClock getClock() {
    return clock;
  }

  private void sampleArrivals(Request answered) {
    Predicate<Request> requests = sampledRequests;
    if (requests != null && requests.test(answered)) {
      arrivalTrackers.forEach(ArrivalTracker::takeSample);
    }
  }

  /** Starts to connect. The channel's pipeline ends with a {@link Connection}. */
  ChannelFuture connect(URI url, Link link, Runnable dropConnections) {
    boolean usesTls = url.getScheme().equals("https");
    int port = url.getPort() >= 0 ? url.getPort() : usesTls ? 443 : 80;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loops)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    if (link.getProfile().downloadMbitPerSecond() == null) {
      bootstrap.option(
          ChannelOption.RECVBUF_ALLOCATOR,
          new AdaptiveRecvByteBufAllocator(2048, 4096, MAX_READ_BYTES));
    } else {
      bootstrap
          .option(
              ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(LIMITED_READ_BYTES))
          .option(ChannelOption.SO_RCVBUF, LIMITED_RECEIVE_BUFFER_BYTES);
    }
    return bootstrap
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new LinkHandler(link, clock, dropConnections));
                if (sampledRequests != null) {
                  ArrivalTracker tracker = new ArrivalTracker(channel, clock);
                  channel.pipeline().addLast(tracker);
                  arrivalTrackers.add(tracker);
                  channel.closeFuture().addListener(_ -> arrivalTrackers.remove(tracker));
                }
                if (usesTls) {
                  SslHandler handler = sslContext.newHandler(channel.alloc(), url.getHost(), port);
                  handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
                  channel.pipeline().addLast(handler);
                }
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(
                            new HttpDecoderConfig().setMaxChunkSize(MAX_READ_BYTES), false, false),
                        new Connection(channel, clock, Connector.this::sampleArrivals));
              }
            })
        .connect(url.getHost(), port);
  }
}
