package io.epochsync.bench.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.epochsync.bench.load.Tasks;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.routing.Route;
import io.epochsync.client.wire.Problem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  private final RunClock clock = new RunClock();
  private final Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
  private final Set<InetSocketAddress> lostAddresses = ConcurrentHashMap.newKeySet();
  private HttpServer server;
  private Connector connector;

  /**
   * Starts a server that answers {@code /N} with N bytes. It closes a connection from one of {@link
   * #lostAddresses} at its next request, as a machine does after a power loss.
   */
  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                if (lostAddresses.contains(exchange.getRemoteAddress())) {
                  return;
                }
                clientAddresses.add(exchange.getRemoteAddress());
                exchange.sendResponseHeaders(200, 0);
                exchange
                    .getResponseBody()
                    .write(
                        createBody(
                            Integer.parseInt(exchange.getRequestURI().getPath().substring(1))));
              }
            });
    server.createContext(
        "/health/live",
        exchange -> {
          try (exchange) {
            clientAddresses.add(exchange.getRemoteAddress());
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    connector = new Connector("test", 1, null, clock);
  }

  @AfterEach
  void stopServer() {
    connector.close();
    server.stop(0);
  }

  @Test
  void reusesAtMostThePermittedConnections() {
    ConnectionPool pool = new ConnectionPool(connector, Link.createUnconstrained(), 2);
    Tasks.runAll(
        IntStream.range(1, 20).boxed().toList(),
        size -> assertThat(downloadBytes(pool, size).body()).isEqualTo(createBody(size)));
    assertThat(clientAddresses).hasSizeBetween(1, 2);
  }

  @Test
  void retryAfterPowerLossUsesNewConnection() {
    ConnectionPool pool = new ConnectionPool(connector, Link.createUnconstrained(), 20);
    pool.openConnections(getBaseUrl(), 20);
    assertThat(clientAddresses).hasSize(20);
    lostAddresses.addAll(clientAddresses);
    assertThat(downloadBytes(pool, 10).problem().status()).isEqualTo(Problem.NO_RESPONSE);
    assertThat(downloadBytes(pool, 10).body()).isEqualTo(createBody(10));
  }

  @Test
  void onlyThePoolOfOneTabletAvoidsANodeThatHasNotResponded() {
    ConnectionPool tabletPool = new ConnectionPool(connector, Link.createUnconstrained());
    ConnectionPool sharedPool = new ConnectionPool(connector, Link.createUnconstrained(), 1);
    List<String> nodes = List.of(getBaseUrl(), "http://other.invalid");
    for (ConnectionPool pool : List.of(tabletPool, sharedPool)) {
      pool.openConnections(getBaseUrl(), 1);
      lostAddresses.addAll(clientAddresses);
      pool.exchange(getBaseUrl(), Request.createGet("/1", ""), List.of(getBaseUrl()), 60_000);
    }
    Backoff backoff = new Backoff(Backoff.Policy.DEFAULT, () -> 0);

    assertThat(tabletPool.selectBaseUrl(new Route(nodes, backoff))).isEqualTo(nodes.get(1));
    assertThat(sharedPool.selectBaseUrl(new Route(nodes, backoff))).isEqualTo(nodes.get(0));
  }

  @Test
  void limitedLinkDeliversIntactBytesNoFasterThanItsProfile() {
    Link link = new Link(new Workload.LinkProfile(1, 8.0, 0.01, 100, 0), new SplittableRandom(1));
    long startMicros = clock.getMicros();
    Response response = downloadBytes(new ConnectionPool(connector, link, 1), 1_000_000);
    assertThat(clock.getMicros() - startMicros).isGreaterThan(1_200_000);
    assertThat(response.body()).isEqualTo(createBody(1_000_000));
    assertThat(link.getDownloadBytes()).isBetween(1_000_000L, 1_010_000L);
  }

  @Test
  void droppedLinkFailsTheExchange() {
    ConnectionPool pool =
        new ConnectionPool(
            connector,
            new Link(new Workload.LinkProfile(1, null, null, 0, 1), new SplittableRandom(1)),
            1);
    assertThat(downloadBytes(pool, 8_100_000).problem().status()).isEqualTo(Problem.NO_RESPONSE);
    assertThat(pool.getDropStamp()).isPositive();
  }

  private Response downloadBytes(ConnectionPool pool, int byteCount) {
    return pool.exchange(getBaseUrl(), Request.createGet("/" + byteCount, ""));
  }

  private String getBaseUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static byte[] createBody(int byteCount) {
    byte[] body = new byte[byteCount];
    new SplittableRandom(byteCount).nextBytes(body);
    return body;
  }
}
