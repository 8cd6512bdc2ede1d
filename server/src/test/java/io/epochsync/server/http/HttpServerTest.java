package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message framing, refusals and CORS. */
class HttpServerTest {
  private final TestServer server;
  private final RawConnection client;

  HttpServerTest(@TempDir Path directory) throws Exception {
    server =
        new TestServer(
            directory, Map.of("cors", Map.of("allowedOrigins", List.of("https://app.example"))));
    client = server.connect("tablet");
  }

  @AfterEach
  void checkThatEverythingIsReleased() throws Exception {
    client.close();
    for (String gauge : List.of("connections", "active.requests", "request.memory.bytes")) {
      server.waitForGauge(gauge, 0);
    }
    server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4096, 4097, 70_000, Limits.MAX_REQUEST_BYTES})
  void readsABodyUpToTheLimit(int byteCount) throws Exception {
    String body = "0123456".repeat(byteCount / 7 + 1).substring(0, byteCount);
    assertThat(client.requestEcho(body).body()).isEqualTo(body);
  }

  @Test
  void refusesAnOversizedBodyBeforeItIsSentAndThenDiscardsIt() throws Exception {
    client.sendHead("POST /echo", "Content-Length: " + (Limits.MAX_REQUEST_BYTES + 1));
    assertThat(client.readReply().body()).contains("too_large", "8388608");
    client.sendText("x".repeat(Limits.MAX_REQUEST_BYTES + 1));
    assertThat(client.requestEcho("next").body()).isEqualTo("next");
  }

  @Test
  void readsAChunkedBodyAndRefusesAnOversizedOne() throws Exception {
    client.sendHead("POST /echo", "Transfer-Encoding: chunked");
    client.sendText(("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(9) + "0\r\n\r\n");
    assertThat(client.readReply().getStatus()).isEqualTo(413);
    client.sendHead("POST /echo", "Transfer-Encoding: chunked");
    client.sendText("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
    assertThat(client.readReply().body()).isEqualTo("abc");
  }

  @Test
  void sendsContinueOnlyForAnAdmittedRequest() throws Exception {
    client.sendHead("POST /echo", "Content-Length: 3", "Expect: 100-continue");
    assertThat(client.readHead()).startsWith("HTTP/1.1 100");
    client.sendText("abc");
    assertThat(client.readReply().body()).isEqualTo("abc");
    client.sendHead("POST /echo", "Content-Length: 99999999", "Expect: 100-continue");
    assertThat(client.readReply().head()).startsWith("HTTP/1.1 413").contains("connection: close");
    assertThat(client.countBytesUntilClosed()).isZero();
  }

  @Test
  void answersHeadLikeGetWithoutABody() throws Exception {
    client.sendHead("HEAD /large");
    assertThat(client.readHead()).startsWith("HTTP/1.1 200").contains("content-length: 4194304");
    client.sendHead("HEAD /gated");
    TestTransmission page = TestTransmission.createPage(10, true);
    server.takeChannel().send(page);
    assertThat(client.readHead()).startsWith("HTTP/1.1 200");
    page.awaitOutcome(Transmission.Outcome.DELIVERED);
    assertThat(client.requestEcho("next").head()).startsWith("HTTP/1.1 200");
  }

  @Test
  void listsTheAllowedMethodsForAWrongOne() throws Exception {
    client.sendHead("DELETE /gated");
    RawConnection.Reply reply = client.readReply();
    assertThat(reply.head()).startsWith("HTTP/1.1 405").contains("\r\nallow: POST, GET, HEAD\r\n");
    assertThat(reply.body()).contains("method_not_allowed");
  }

  @Test
  void refusesACompressedBody() throws Exception {
    client.sendHead("POST /echo", "Content-Length: 1", "Content-Encoding: gzip");
    client.sendText("x");
    RawConnection.Reply reply = client.readReply();
    assertThat(reply.head()).startsWith("HTTP/1.1 415").contains("accept-encoding: identity");
    assertThat(reply.body()).contains("unsupported_encoding", "Content-Encoding");
    client.sendHead("POST /echo", "Content-Length: 0", "Content-Encoding: Identity");
    assertThat(client.readReply().getStatus()).isEqualTo(200);
  }

  @Test
  void sendsTheCurrentDate() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    String date = client.requestEcho("").head().replaceAll("(?s).*\r\ndate: ([^\r]*).*", "$1");
    assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .isBetween(start, Instant.now());
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String echo = client.formatHead("POST /echo", "Content-Length: 1");
    client.sendText(
        echo
            + "a"
            + client.formatHead("POST /missing", "Content-Length: 1")
            + "b"
            + client.formatHead("HEAD /echo")
            + echo
            + "c");
    assertThat(client.readReply().body()).isEqualTo("a");
    assertThat(client.readReply().getStatus()).isEqualTo(404);
    assertThat(client.readHead()).startsWith("HTTP/1.1 405");
    assertThat(client.readReply())
        .satisfies(reply -> assertThat(reply.getStatus()).isEqualTo(200))
        .extracting(RawConnection.Reply::body)
        .isEqualTo("c");
  }

  @Test
  void servesAClientThatAlwaysHasPipelinedRequests() throws Exception {
    String request = client.formatHead("GET /gated", "Padding: " + "x".repeat(1_000));
    client.sendText(request.repeat(4));
    for (int count = 0; count < 100; count++) {
      ResponseChannel channel = server.takeChannel();
      client.sendText(request);
      channel.fail(new ApiException(ErrorCode.NOT_FOUND, "no such team"));
      assertThat(client.readReply().getStatus()).isEqualTo(404);
    }
  }

  @Test
  void resetsAClientThatPipelinesWithoutLimit() throws Exception {
    client.sendText(client.formatHead("GET /gated").repeat(40));
    server.waitForReset(ResetCause.EXCESS_INPUT);
  }

  @Test
  void deliversTheWholeResponseBeforeARequestedClose() throws Exception {
    client.sendHead("GET /large", "Connection: close");
    assertThat(client.readReply().body()).hasSize(4 << 20);
    assertThat(client.getSocket().getInputStream().read()).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: -1",
        "Content-Length: 1\r\nContent-Length: 2",
        "Content-Length: 99999999999999999999",
        "no colon",
        "Name: a\0b",
        "Name: a\u007Fb",
        "Transfer-Encoding: chunked\r\n\r\nzz",
        "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0"
      })
  void refusesMalformedFramingAndCloses(String headers) throws Exception {
    client.sendHead("POST /echo", headers);
    assertThat(client.readReply().body()).contains("invalid_request");
    assertThat(client.countBytesUntilClosed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Name:", "Name: a\tb", "Name: caf\u00E9"})
  void acceptsHeaderValuesThatAreNotPrintableAscii(String header) throws Exception {
    client.sendText(client.formatHead("POST /echo", header, "Content-Length: 2") + "{}");
    assertThat(client.readReply().body()).isEqualTo(client.requestEcho("{}").body());
  }

  @Test
  void refusesOversizedHeaders() throws Exception {
    client.sendHead("POST /echo", "Padding: " + "x".repeat(20_000));
    assertThat(client.readReply().body()).contains("too_large", "headers");
  }

  @Test
  void browserCanReadTheRefusalOfOversizedHeaders() throws Exception {
    client.sendHead(
        "POST /echo", "Padding: " + "x".repeat(20_000), "Origin: https://node-1.example");
    assertThat(client.readReply().head()).contains("413", "access-control-allow-origin: *");
  }

  @Test
  void allowsTheConsoleOfAnotherNode() throws Exception {
    client.sendHead("OPTIONS /echo", "Origin: https://node-1.example");
    assertThat(client.readReply().head())
        .contains("allow-origin: https://node-1.example", "idempotency-key, request-expires");
    client.sendHead("OPTIONS /echo", "Origin: https://node-1.example:8443");
    assertThat(client.readReply().head()).startsWith("HTTP/1.1 403");
  }

  @Test
  void allowsOnlyConfiguredOrigins() throws Exception {
    client.sendHead(
        "OPTIONS /echo", "Origin: https://app.example", "Access-Control-Request-Method: POST");
    assertThat(client.readReply().head())
        .startsWith("HTTP/1.1 200")
        .contains("allow-origin: https://app.example", "authorization");
    client.sendHead("POST /missing", "Origin: https://app.example");
    assertThat(client.readReply().head())
        .startsWith("HTTP/1.1 404")
        .contains("allow-origin: https://app.example");
    client.sendHead(
        "OPTIONS /echo", "Origin: https://other.example", "Access-Control-Request-Method: POST");
    assertThat(client.readReply().head()).startsWith("HTTP/1.1 403").doesNotContain("allow-origin");
    client.sendHead("POST /echo", "Origin: https://other.example");
    assertThat(client.readReply().head()).doesNotContain("allow-origin");
  }
}
