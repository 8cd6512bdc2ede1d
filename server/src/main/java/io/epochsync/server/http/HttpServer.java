package io.epochsync.server.http;

import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.consensus.runtime.Workers;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.config.Address;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.json.EventCache;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Serves a list of routes over HTTP/1.1. Any thread may call its methods. */
public final class HttpServer implements AutoCloseable {
  /** Linux lowers it to {@code net.core.somaxconn}. */
  private static final int ACCEPT_BACKLOG = 65_535;

  /** A loop that is busy with a burst polls only every few milliseconds. */
  private static final int MAX_ACCEPTS_PER_POLL = 1_024;

  /** A device takes about 250 bytes, of the 64 KiB of heap for each connection. */
  private static final int QUEUED_DEVICES_PER_CONNECTION = 16;

  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final ServerContext context;
  private final @Nullable Supplier<SslContext> tlsContext;
  private final EventLoopGroup eventLoops;

  /** Has its own thread, so that a busy I/O thread does not count as a pause. */
  private final ScheduledExecutorService pauseTimer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("pause-detector", true));

  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();

  /**
   * What a server uses and does not own.
   *
   * @param tlsContext read for each new connection; null for plain HTTP
   * @param workers runs the parsing and encoding that would stall an I/O thread
   * @param maxPollIntervalMillis how long an I/O thread may wait to batch its events
   * @param nodeUrls the base URLs of the cluster's nodes; read on the I/O threads
   * @param historyId the ID of the cluster's history, or null while it is closed; read on the I/O
   *     threads
   * @param leaderGainAgeMillis the time since the node last became the leader of a partition
   */
  public record Dependencies(
      Authenticator authenticator,
      @Nullable Supplier<SslContext> tlsContext,
      MeterRegistry registry,
      Workers workers,
      MemoryPool memory,
      LongSupplier maxPollIntervalMillis,
      Supplier<List<String>> nodeUrls,
      Supplier<@Nullable String> historyId,
      LongSupplier leaderGainAgeMillis) {}

  public HttpServer(NodeConfig config, List<Route> routes, Dependencies dependencies) {
    MeterRegistry registry = dependencies.registry();
    MemoryPool memory = dependencies.memory();
    Admission admission =
        new Admission(config.limits(), memory.getGrantedBytes(MemoryGrant.REQUESTS));
    memory.trackUsage(MemoryGrant.REQUESTS, admission::getReservedBytes);
    EventCache eventCache = new EventCache(memory.getGrantedBytes(MemoryGrant.JSON));
    memory.trackUsage(MemoryGrant.JSON, eventCache::getUsedBytes);
    long maxConnectionCount = config.limits().getConnectionLimit();
    ConnectionLimit connectionLimit = new ConnectionLimit(maxConnectionCount, System::nanoTime);
    LongSupplier clockMillis = () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    CatchUpQueue catchUps =
        new CatchUpQueue(
            config.limits().getCatchUpLimit(),
            QUEUED_DEVICES_PER_CONNECTION * maxConnectionCount,
            clockMillis,
            dependencies.leaderGainAgeMillis());
    context =
        new ServerContext(
            config.limits(),
            new Router(routes),
            dependencies.authenticator(),
            admission,
            connectionLimit,
            catchUps,
            new Cors(config.cors().allowedOrigins(), dependencies.nodeUrls()),
            new HttpMetrics(registry, routes),
            eventCache,
            new PauseDetector(clockMillis, System::currentTimeMillis),
            dependencies.workers(),
            dependencies.historyId());
    var _ =
        pauseTimer.scheduleWithFixedDelay(
            context.pauses()::readClocks, 0, PauseDetector.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    tlsContext = dependencies.tlsContext();
    int threadCount = config.threads().getHttpCount();
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(WarmUpThreads.qualifyPoolName("http")),
            EpollIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory handlers, Object... arguments) {
            PacedEventLoop loop =
                new PacedEventLoop(
                    this,
                    executor,
                    handlers,
                    memory.getGrantedBytes(MemoryGrant.RESPONSES) / threadCount,
                    connectionLimit,
                    dependencies.maxPollIntervalMillis(),
                    dependencies.workers().createStarvationMeter());
            memory.trackUsage(MemoryGrant.RESPONSES, loop.thread::getResponseBytes);
            return loop;
          }
        };
    registerEgressWait(registry, "window", EgressWindow::getWindowWaitSeconds);
    registerEgressWait(registry, "address", EgressWindow::getAddressWaitSeconds);
    Gauge.builder("epochsync.http.connections", connections::size).register(registry);
    Gauge.builder("epochsync.catch.ups.active", catchUps::getActiveCount).register(registry);
    Gauge.builder("epochsync.catch.ups.queued", catchUps::getWaitingCount).register(registry);
    Gauge.builder("epochsync.http.request.memory.bytes", admission::getReservedBytes)
        .register(registry);
  }

  /** Starts to accept connections, and returns the bound address. */
  public InetSocketAddress listen(Address address) throws IOException {
    WatchdogSupervisor supervisor = WatchdogSupervisor.getInstance();
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.RECVBUF_ALLOCATOR, createAcceptLimit())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new AcceptLimiter(context.connectionLimit(), this::scheduleEvictions))
            .childOption(ChannelOption.SO_LINGER, 0)
            .childOption(
                EpollChannelOption.TCP_NOTSENT_LOWAT, (long) WriteLimit.BULK_WATERMARK_BYTES)
            .childOption(
                EpollChannelOption.TCP_USER_TIMEOUT, context.getAcknowledgementTimeoutMillis())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializeConnection(channel, supervisor);
                  }
                });
    ChannelFuture binding = bootstrap.bind(address.toSocketAddress()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on client.listen " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /** Returns the number of devices that are active in the {@link CatchUpQueue}. */
  public int getCatchUpCount() {
    return context.catchUps().getActiveCount();
  }

  /** Resets every connection and stops the I/O threads. */
  @Override
  public void close() {
    pauseTimer.shutdownNow();
    connections.forEach(connection -> connection.execute(connection::closeSocket));
    eventLoops
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly();
  }

  /**
   * By default, Netty's epoll listener accepts one connection for each poll: it reports the new
   * descriptor as a byte count, which its check for more data takes for a short read.
   */
  private static RecvByteBufAllocator createAcceptLimit() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL);
  }

  private void registerEgressWait(
      MeterRegistry registry, String limit, ToDoubleFunction<EgressWindow> getSeconds) {
    FunctionCounter.builder(
            "epochsync.egress.wait.seconds",
            eventLoops,
            loops ->
                StreamSupport.stream(loops.spliterator(), false)
                    .map(loop -> ((PacedEventLoop) loop).thread.egress)
                    .mapToDouble(getSeconds)
                    .sum())
        .tag("limit", limit)
        .register(registry);
  }

  private void initializeConnection(Channel channel, WatchdogSupervisor supervisor) {
    channel.closeFuture().addListener(_ -> context.connectionLimit().addOpenConnections(-1));
    IoThread thread = ((PacedEventLoop) channel.eventLoop()).thread;
    SocketWriter socket = new SocketWriter();
    channel.pipeline().addLast(new WatchedSocket(channel, supervisor), socket);
    HttpConnection connection = new HttpConnection(channel, socket, thread, context);
    if (tlsContext != null) {
      channel.pipeline().addLast(new HandshakeScheduler(connection, tlsContext));
    }
    channel
        .pipeline()
        .addLast(connection.createInputMonitor(), HttpSyntax.createDecoder(), connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  private void scheduleEvictions() {
    eventLoops.forEach(loop -> ((PacedEventLoop) loop).thread.idleConnections.scheduleEviction());
  }
}
