package io.epochsync.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.consensus.runtime.WorkerPool;
import io.epochsync.core.testing.Conditions;
import io.epochsync.server.TestConfig;
import io.epochsync.server.auth.Authenticator;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.tls.TlsContexts;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP server on a real socket, with routes that tests control: {@code POST /echo} returns its
 * body, {@code GET /connections} their number, {@code GET /blocking} blocks its I/O thread, {@code
 * GET /large} returns 4 MiB, {@code GET /failing} throws, and {@code GET /gated} hands over its
 * channel, as {@code POST /gated} does without a token.
 */
final class TestServer implements AutoCloseable {
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final BlockingQueue<ResponseChannel> channels = new LinkedBlockingQueue<>();
  private final BlockingQueue<CompletableFuture<Boolean>> blockedThreads =
      new LinkedBlockingQueue<>();
  private final WorkerPool workers = new WorkerPool(1, Thread.ofPlatform().daemon().factory());
  private final SharedSecret secret;
  private final SocketFactory sockets;
  private final @Nullable TlsContexts tls;
  private final HttpServer server;
  private final InetSocketAddress address;

  TestServer(Path directory, Map<String, ?> overrides) throws Exception {
    NodeConfig config = TestConfig.load(directory, overrides);
    secret = TestConfig.getSecret(directory);
    sockets =
        config.tls() == null
            ? SocketFactory.getDefault()
            : TestConfig.createAuthority(directory).createClientContext().getSocketFactory();
    tls = config.tls() == null ? null : new TlsContexts(config.tls());
    List<Route> routes =
        List.of(
            Route.create(
                "POST /echo",
                request -> completedFuture(Response.createJson(request::body)),
                Permission.DEVICE,
                Permission.ACCESS),
            Route.create(
                "GET /connections",
                _ -> {
                  int count = (int) registry.get("epochsync.http.connections").gauge().value();
                  return completedFuture(
                      Response.createJson(() -> String.valueOf(count).getBytes(UTF_8)));
                },
                Permission.DEVICE),
            Route.create(
                "GET /blocking",
                _ -> {
                  CompletableFuture<Boolean> release = new CompletableFuture<>();
                  blockedThreads.add(release);
                  release.join();
                  return completedFuture(Response.createJson(() -> new byte[0]));
                },
                Permission.DEVICE),
            Route.create(
                "GET /large",
                _ -> completedFuture(Response.createJson(() -> new byte[4 << 20])),
                Permission.DEVICE),
            Route.create(
                "GET /failing",
                _ -> {
                  throw new IllegalStateException("injected failure");
                },
                Permission.DEVICE),
            Route.createGated(
                    "POST /gated", (_, channel) -> channels.add(channel), Permission.DEVICE)
                .withOptions(Route.Option.ACCEPTS_EXPIRED_TOKEN),
            Route.createGated(
                "GET /gated", (_, channel) -> channels.add(channel), Permission.DEVICE));
    server =
        new HttpServer(
            config,
            routes,
            new HttpServer.Dependencies(
                new Authenticator(config.auth()),
                tls == null ? null : tls::getApiContext,
                registry,
                workers,
                config.limits().createMemoryPool(1L << 30, 16L << 30),
                () -> 1,
                () -> List.of("https://Node-1.example:443"),
                () -> "0",
                () -> Long.MAX_VALUE));
    address = server.listen(config.client().listen());
  }

  RawConnection connect(String device) throws IOException {
    return new RawConnection(
        sockets,
        address,
        secret.createDeviceToken("nurse", device, Instant.now().plusSeconds(600)));
  }

  RawConnection connectAdministrator() throws IOException {
    return new RawConnection(
        sockets,
        address,
        secret.createAdminToken("admin", "admin:access", Instant.now().plusSeconds(600)));
  }

  /** Requests {@code /gated} on {@code connection} and returns the response's channel. */
  ResponseChannel openChannel(RawConnection connection, String mediaType) throws Exception {
    connection.sendHead("GET /gated", "Accept: " + mediaType);
    return takeChannel();
  }

  /** Returns the channel of the next request for {@code /gated}. */
  ResponseChannel takeChannel() throws Exception {
    return requireNonNull(channels.poll(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  /** Occupies the three workers for pages until the returned future is completed. */
  CompletableFuture<Boolean> blockWorker() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (int count = 0; count < 3; count++) {
      workers.execute(WorkClass.CONSENSUS, release::join);
    }
    return release;
  }

  /** Occupies the I/O thread of {@code connection} until the returned future is completed. */
  CompletableFuture<Boolean> blockIoThread(RawConnection connection) throws Exception {
    connection.sendHead("GET /blocking");
    return requireNonNull(blockedThreads.poll(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  double getResetCount(ResetCause cause) {
    return registry
        .get("epochsync.http.resets")
        .tag("cause", cause.getWireName())
        .counter()
        .count();
  }

  void waitForReset(ResetCause cause) throws Exception {
    Conditions.waitUntil("a reset for " + cause, () -> getResetCount(cause) > 0);
  }

  /** Waits until the gauges named {@code epochsync.http.<name>} add up to {@code expected}. */
  void waitForGauge(String name, long expected) throws Exception {
    Conditions.waitUntil(
        name + " is " + expected,
        () ->
            registry.get("epochsync.http." + name).gauges().stream().mapToDouble(Gauge::value).sum()
                == expected);
  }

  @Override
  public void close() {
    server.close();
    workers.close(Duration.ZERO);
    if (tls != null) {
      tls.close();
    }
    assertThat(getResetCount(ResetCause.INTERNAL_ERROR))
        .as("resets after internal errors")
        .isZero();
  }
}
