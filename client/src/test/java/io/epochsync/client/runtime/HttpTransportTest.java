package io.epochsync.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Tests the headers of requests and responses with a server on loopback. */
final class HttpTransportTest {
  private volatile Headers requestHeaders;

  @Test
  void convertsRetryAfterDateToSeconds() throws IOException {
    String date =
        DateTimeFormatter.RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC).plusHours(1));
    assertThat(Long.parseLong(fetchRetryAfter("token", date))).isBetween(3000L, 3600L);
    assertThat(fetchRetryAfter("token", "30")).isEqualTo("30");
    assertThat(requestHeaders.getFirst("Authorization")).isEqualTo("Bearer token");
  }

  @Test
  void sendsProjectVersionAndOmitsMissingToken() throws IOException {
    fetchRetryAfter(null, "1");
    assertThat(requestHeaders.getFirst("Authorization")).isNull();
    assertThat(Files.readString(Path.of("pom.xml")))
        .contains(
            "<version>"
                + requestHeaders.getFirst("Epochsync-Client").substring("java/".length())
                + "</version>");
  }

  private String fetchRetryAfter(String token, String retryAfterHeader) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestHeaders = exchange.getRequestHeaders();
          exchange.getResponseHeaders().add("Retry-After", retryAfterHeader);
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    server.start();
    CompletableFuture<String> result = new CompletableFuture<>();
    try (HttpTransport transport = new HttpTransport(null)) {
      String baseUrl = "http://localhost:" + server.getAddress().getPort();
      transport.send(
          new Transport.Request(baseUrl, "/", "*/*", null, () -> token),
          new Transport.ResponseHandler() {
            @Override
            public void onHeaders(int status, String retryAfter) {
              result.complete(retryAfter);
            }

            @Override
            public void onData(ByteBuffer data) {}

            @Override
            public void onEnd() {}

            @Override
            public void onFailure(String detail) {
              result.completeExceptionally(new IOException(detail));
            }
          });
      return result.join();
    } finally {
      server.stop(0);
    }
  }
}
