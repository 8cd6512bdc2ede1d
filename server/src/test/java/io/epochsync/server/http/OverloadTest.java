package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.server.TestConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each limit stops the client that exceeds it, and leaves the others alone. */
class OverloadTest {
  private final Path directory;

  OverloadTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetsASlowSender(boolean completesHead) throws Exception {
    try (TestServer server = startServer("readTimeoutSeconds", 2);
        RawConnection client = server.connect("tablet")) {
      client.sendText(
          completesHead
              ? client.formatHead("POST /echo", "Content-Length: 100") + "x"
              : "POST /ec");
      server.waitForReset(ResetCause.READ_TIMEOUT);
      server.waitForGauge("active.requests", 0);
    }
  }

  @Test
  void closesAnIdleConnectionButNotOneThatWaitsForNews() throws Exception {
    try (TestServer server = startServer("idleTimeoutSeconds", 1);
        RawConnection waiting = server.connect("tablet");
        RawConnection idle = server.connect("tablet")) {
      waiting.requestEcho("");
      ResponseChannel channel = server.openChannel(waiting, Frame.MEDIA_TYPE);
      idle.requestEcho("");
      assertThat(idle.countBytesUntilClosed()).isZero();
      channel.send(TestTransmission.createPage(10, true));
      assertThat(waiting.readChunkedBody()).isNotEmpty();
    }
  }

  @Test
  void acceptsABurstOfConnectionsInOnePoll() throws Exception {
    List<RawConnection> burst = new ArrayList<>();
    try (TestServer server = new TestServer(directory, Map.of("threads", Map.of("http", 1)));
        RawConnection observer = server.connect("tablet");
        RawConnection blocker = server.connect("tablet")) {
      observer.requestEcho("");
      var release = server.blockIoThread(blocker);
      while (burst.size() < 100) {
        burst.add(server.connect("tablet"));
      }
      observer.sendHead("GET /connections");
      release.complete(true);

      assertThat(observer.readReply().body()).isEqualTo("102");
    } finally {
      for (RawConnection connection : burst) {
        connection.close();
      }
    }
  }

  @Test
  void releasesTheRequestOfAHandlerThatThrows() throws Exception {
    try (TestServer server = startServer("maxConnectionsPerDevice", 1);
        RawConnection client = server.connect("tablet")) {
      client.sendHead("GET /failing");
      assertThat(client.readReply().getStatus()).isEqualTo(503);
      server.waitForGauge("active.requests", 0);
      assertThat(client.requestEcho("").getStatus()).isEqualTo(200);
    }
  }

  @Test
  void limitsRequestsWithoutATokenByTheirBody() throws Exception {
    String request = "POST /gated HTTP/1.1\r\nContent-Length: 1\r\n\r\n";
    try (TestServer server = startServer("maxConnectionsPerDevice", 1);
        RawConnection first = server.connect("tablet");
        RawConnection second = server.connect("tablet")) {
      first.sendText(request + "a");
      server.takeChannel();
      second.sendText(request + "a");
      assertThat(second.readReply().body()).contains("overloaded", "this device");
      second.sendText(request + "b");
      assertThat(server.takeChannel().isOpen()).isTrue();
    }
  }

  @Test
  void limitsAllRequestsWithoutAToken() throws Exception {
    Admission admission = new Admission(TestConfig.load(directory, Map.of()).limits(), 1 << 20);
    Admission.Reservation first = admission.admitTokenlessRequest(new byte[0]);
    for (int length = 1; length < Admission.MAX_TOKENLESS_REQUESTS; length++) {
      admission.admitTokenlessRequest(new byte[length]);
    }
    assertThatThrownBy(() -> admission.admitTokenlessRequest(new byte[] {1}))
        .hasMessageContaining("1024 requests without a token");
    first.release();
    assertThat(admission.admitTokenlessRequest(new byte[] {1})).isNotNull();
  }

  @Test
  void disconnectsAStalledReader() throws Exception {
    try (TestServer server =
            new TestServer(
                directory,
                Map.of("limits", Map.of("writeTimeoutSeconds", 1, "minBytesPerSecond", 1 << 30)));
        RawConnection client = server.connect("tablet")) {
      client.sendHead("GET /large");
      client.readHead();
      server.waitForGauge("connections", 0);
      assertThat(client.countBytesUntilClosed()).isLessThan(1 << 20);
    }
  }

  @Test
  void resetsTheOldestStalledReaderWhenResponseMemoryIsFull() throws Exception {
    try (TestServer server = startServer("inFlightResponseMegabytes", 6);
        RawConnection stalled = server.connect("stalled");
        RawConnection active = server.connect("active")) {
      stalled.sendHead("GET /large");
      stalled.readHead();
      active.sendHead("GET /large");
      assertThat(active.readReply().body()).hasSize(4 << 20);
      assertThat(server.getResetCount(ResetCause.RESPONSE_MEMORY)).isEqualTo(1);
    }
  }

  @Test
  void refusesLargeBodiesButNotSmallOnesWhenRequestMemoryIsFull() throws Exception {
    try (TestServer server = startServer("inFlightRequestMegabytes", 32);
        RawConnection client = server.connect("other");
        RawConnection sameDevice = server.connect("tablet-0")) {
      List<RawConnection> senders = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        RawConnection sender = server.connect("tablet-" + index / 2);
        senders.add(sender);
        sender.sendText(
            sender.formatHead("POST /echo", "Content-Length: " + Limits.MAX_REQUEST_BYTES)
                + "x".repeat(Limits.MAX_REQUEST_BYTES - 1));
      }
      server.waitForGauge("request.memory.bytes", 32 << 20);
      String largeBody = "x".repeat(10_000);
      assertThat(sameDevice.requestEcho(largeBody).body()).contains("overloaded", "this device");
      assertThat(client.requestEcho(largeBody).body()).contains("overloaded", "the node");
      assertThat(client.requestEcho("small").getStatus()).isEqualTo(200);
      for (RawConnection sender : senders) {
        sender.close();
      }
      server.waitForGauge("request.memory.bytes", 0);
      assertThat(client.requestEcho(largeBody).getStatus()).isEqualTo(200);
    }
  }

  @Test
  void limitsTheConnectionsOfOneDevice() throws Exception {
    try (TestServer server = startServer("maxConnectionsPerDevice", 1);
        RawConnection second = server.connect("tablet");
        RawConnection other = server.connect("other")) {
      try (RawConnection first = server.connect("tablet")) {
        server.openChannel(first, Frame.MEDIA_TYPE);
        assertThat(second.requestEcho("").head())
            .startsWith("HTTP/1.1 503")
            .contains("retry-after");
        assertThat(other.requestEcho("").getStatus()).isEqualTo(200);
      }
      server.waitForGauge("active.requests", 0);
      assertThat(second.requestEcho("").getStatus()).isEqualTo(200);
    }
  }

  @Test
  void limitsTheRequestRateOfOneDevice() throws Exception {
    try (TestServer server = startServer("requestsPerSecondPerDevice", 2);
        RawConnection client = server.connect("tablet");
        RawConnection other = server.connect("other")) {
      Conditions.waitUntil(
          "a request is refused",
          () -> client.requestEcho("").body().contains("2 requests per second"));
      assertThat(other.requestEcho("").getStatus()).isEqualTo(200);
      Conditions.waitUntil(
          "a request is admitted again", () -> client.requestEcho("").getStatus() == 200);
    }
  }

  @Test
  void evictsTheOldestIdleConnectionAtTheConnectionLimit() throws Exception {
    try (TestServer server = startServer("maxConnections", 2);
        RawConnection busy = server.connect("busy");
        RawConnection idle = server.connect("idle")) {
      ResponseChannel channel = server.openChannel(busy, Frame.MEDIA_TYPE);
      idle.requestEcho("");
      try (RawConnection admitted = server.connect("admitted")) {
        server.openChannel(admitted, Frame.MEDIA_TYPE);
        assertThat(idle.countBytesUntilClosed()).isZero();
        assertThat(server.getResetCount(ResetCause.CONNECTION_LIMIT)).isEqualTo(1);
        assertThat(channel.isOpen()).isTrue();
      }
    }
  }

  @Test
  void evictsTheConnectionOfAFinishedCatchUpBeforeAnOlderOne() throws Exception {
    try (TestServer server = startServer("maxConnections", 3);
        RawConnection live = server.connect("live");
        RawConnection other = server.connect("other");
        RawConnection finished = server.connect("finished")) {
      live.requestEcho("");
      other.requestEcho("");
      ResponseChannel channel = server.openChannel(finished, Frame.MEDIA_TYPE);
      assertThat(channel.findCatchUpRefusal(false)).isNull();
      channel.send(TestTransmission.createPage(10, true));
      assertThat(finished.readChunkedBody()).isNotEmpty();
      try (RawConnection arriving = server.connect("arriving")) {
        Conditions.waitUntil(
            "a connection is evicted",
            () ->
                live.requestEcho("").getStatus() == 200
                    && other.requestEcho("").getStatus() == 200
                    && arriving.requestEcho("").getStatus() == 200
                    && server.getResetCount(ResetCause.CONNECTION_LIMIT) == 1);
        assertThat(finished.countBytesUntilClosed()).isZero();
      }
    }
  }

  @Test
  void evictsTheConnectionOfATabletBeforeAnOlderOneOfAnAdministrator() throws Exception {
    try (TestServer server = startServer("maxConnections", 2);
        RawConnection administrator = server.connectAdministrator();
        RawConnection idle = server.connect("idle")) {
      assertThat(administrator.requestEcho("").getStatus()).isEqualTo(200);
      idle.requestEcho("");
      // Both connections must exceed their minimum idle time of 2 s.
      Thread.sleep(2_100);
      try (RawConnection arriving = server.connect("arriving")) {
        server.openChannel(arriving, Frame.MEDIA_TYPE);
        server.waitForReset(ResetCause.CONNECTION_LIMIT);
        assertThat(administrator.requestEcho("").getStatus()).isEqualTo(200);
        assertThat(idle.countBytesUntilClosed()).isZero();
      }
    }
  }

  @Test
  void queuesACatchUpUntilAnotherHasEnded() throws Exception {
    try (TestServer server = startServer("maxCatchUps", 1);
        RawConnection second = server.connect("second")) {
      try (RawConnection first = server.connect("first")) {
        assertThat(server.openChannel(first, Frame.MEDIA_TYPE).findCatchUpRefusal(false)).isNull();
        ResponseChannel refused = server.openChannel(second, Frame.MEDIA_TYPE);
        refused.fail(refused.findCatchUpRefusal(false));
        var reply = second.readReply();
        assertThat(reply.head()).startsWith("HTTP/1.1 503").contains("retry-after: 1\r\n");
        assertThat(reply.body()).contains("queued", "limits.maxCatchUps");
        assertThat(second.requestEcho("").getStatus()).isEqualTo(200);
      }
      server.waitForGauge("active.requests", 0);
      assertThat(server.openChannel(second, Frame.MEDIA_TYPE).findCatchUpRefusal(false)).isNull();
    }
  }

  @Test
  void refusesLongPullsWhileNineTenthsOfTheConnectionsAreBusy() throws Exception {
    try (TestServer server = startServer("maxConnections", 10);
        RawConnection last = server.connect("last")) {
      List<RawConnection> others = new ArrayList<>();
      ResponseChannel channel = server.openChannel(last, Frame.MEDIA_TYPE);
      while (others.size() < 9) {
        assertThat(channel.findWaitRefusal()).isNull();
        others.add(server.connect("other-" + others.size()));
        server.openChannel(others.getLast(), Frame.MEDIA_TYPE);
      }
      assertThat(channel.findWaitRefusal()).hasMessageContaining("9 of its 10 connections");
      assertThat(channel.findCatchUpRefusal(true)).hasMessageContaining("9 of its 10 connections");

      for (RawConnection other : others) {
        other.close();
      }
      Conditions.waitUntil("the end of the shortage", () -> channel.findWaitRefusal() == null);
    }
  }

  @Test
  void refusesForLongerAsTheShortageLasts() {
    long[] nowNanos = {0};
    ConnectionLimit limit = new ConnectionLimit(100, () -> nowNanos[0]);
    limit.addBusyConnections(90);
    assertThat(limit.findLongRequestRefusal()).isNull();
    limit.addBusyConnections(1);
    for (int seconds = 0; seconds < 20; seconds++) {
      assertThat(limit.findLongRequestRefusal().getRetryAfterSeconds())
          .isEqualTo(Math.max(1, Math.ceilDiv(seconds, 4)));
      nowNanos[0] += 1_000_000_000;
    }
    nowNanos[0] += 2_000_000_000;
    assertThat(limit.findLongRequestRefusal().getRetryAfterSeconds()).isEqualTo(1);
  }

  private TestServer startServer(String limit, int value) throws Exception {
    return new TestServer(
        directory, Map.of("limits", Map.of(limit, value), "threads", Map.of("http", 1)));
  }
}
