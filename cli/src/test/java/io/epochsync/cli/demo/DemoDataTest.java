package io.epochsync.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

final class DemoDataTest {
  @Test
  void repeatsRequestOnlyAfterStatus503() throws Exception {
    Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(503, 503, 200, 400));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/", exchange -> HttpHandlers.of(statuses.remove(), Headers.of(), "{}").handle(exchange));
    server.start();
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      HttpRequest request = HttpRequest.newBuilder(uri).build();

      assertThat(DemoData.sendWithRetries(client, request)).isEqualTo("{}");
      assertThatThrownBy(() -> DemoData.sendWithRetries(client, request))
          .hasMessageContaining("answered 400");
    } finally {
      server.stop(0);
    }
  }
}
