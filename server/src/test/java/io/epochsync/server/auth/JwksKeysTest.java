package io.epochsync.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class JwksKeysTest {
  @Test
  void responseThatNeverEndsKeepsNoWithdrawnKeyValid() throws Exception {
    byte[] withdrawnKeys = createDocument();
    byte[] currentKeys = createDocument();
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          int index = requestCount.getAndIncrement();
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            if (index == 1) {
              sendSpacesUntilClosed(exchange);
            }
            exchange.getResponseBody().write(index == 0 ? withdrawnKeys : currentKeys);
          }
        });
    try (ExecutorService handlers = Executors.newCachedThreadPool()) {
      server.setExecutor(handlers);
      server.start();
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
      try (JwksKeys keys = new JwksKeys(url, Duration.ofMillis(100))) {
        Conditions.waitUntil("the first key is withdrawn", () -> keys.getVersion() == 1);
      } finally {
        server.stop(0);
      }
    }
  }

  private static void sendSpacesUntilClosed(HttpExchange exchange) throws IOException {
    while (true) {
      exchange.getResponseBody().write(' ');
      exchange.getResponseBody().flush();
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  private static byte[] createDocument() throws Exception {
    return new JWKSet(new ECKeyGenerator(Curve.P_256).generate()).toString(true).getBytes(UTF_8);
  }
}
