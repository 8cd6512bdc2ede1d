package io.epochsync.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.epochsync.protocol.DeferredResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "'||HTTP/1.1 503 Unavailable~|retry-after: 7~|~|body', 'headers 503 7;body;end'",
    "'||HTTP/1.1 200 OK~|', 'failure'",
    "'<html>~|~|', 'failure'"
  })
  void unwrapsDeferredResponse(String envelope, String expectedEvents) throws IOException {
    String events =
        fetchEvents(
            null,
            exchange -> {
              exchange.getResponseHeaders().add("Content-Type", DeferredResponse.MEDIA_TYPE);
              exchange.sendResponseHeaders(DeferredResponse.STATUS, 0);
              exchange
                  .getResponseBody()
                  .write(
                      envelope
                          .replace('|', '\n')
                          .replace('~', '\r')
                          .getBytes(StandardCharsets.US_ASCII));
            });

    assertThat(events).isEqualTo(expectedEvents);
    assertThat(requestHeaders.getFirst("Accept")).contains(DeferredResponse.MEDIA_TYPE);
  }

  private String fetchRetryAfter(String token, String retryAfterHeader) throws IOException {
    return fetchEvents(
            token,
            exchange -> {
              exchange.getResponseHeaders().add("Retry-After", retryAfterHeader);
              exchange.sendResponseHeaders(503, -1);
            })
        .replaceAll("headers 503 (.*);end", "$1");
  }

  private String fetchEvents(String token, HttpHandler responder) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestHeaders = exchange.getRequestHeaders();
          responder.handle(exchange);
          exchange.close();
        });
    server.start();
    CompletableFuture<String> result = new CompletableFuture<>();
    StringBuilder events = new StringBuilder();
    try (HttpTransport transport = new HttpTransport(null)) {
      String baseUrl = "http://localhost:" + server.getAddress().getPort();
      transport.send(
          new Transport.Request(baseUrl, "/", "*/*", null, () -> token),
          new Transport.ResponseHandler() {
            @Override
            public void onHeaders(int status, String retryAfter) {
              events.append("headers " + status + " " + retryAfter + ";");
            }

            @Override
            public void onData(ByteBuffer data) {
              events.append(StandardCharsets.US_ASCII.decode(data)).append(';');
            }

            @Override
            public void onEnd() {
              result.complete(events + "end");
            }

            @Override
            public void onFailure(String detail) {
              result.complete(events + "failure");
            }
          });
      return result.join();
    } finally {
      server.stop(0);
    }
  }
}
