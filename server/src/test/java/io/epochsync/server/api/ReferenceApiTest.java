package io.epochsync.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Limits;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reference data on real nodes. */
@Timeout(120)
class ReferenceApiTest {
  @TempDir private Path directory;
  private TestNode node;

  @BeforeEach
  void startNode() throws Exception {
    node = new TestNode(directory, Map.of("pollSeconds", 1));
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void servesTheHighestVersionAsGzipWithExactNumbers() throws Exception {
    assertThat(publish(node, "drugs", 9, "[]").statusCode()).isEqualTo(200);
    assertThat(publish(node, "drugs", 10, "{ 'dose' : 1.50,\r\n'name':'\\u00e9' }").statusCode())
        .isEqualTo(200);
    node.restartNode(_ -> {}, Map.of());

    HttpResponse<String> response = read(node, "/drugs");

    assertThat(response.headers().firstValue("content-encoding")).contains("gzip");
    assertThat(response.body())
        .isEqualTo("{\"version\":10,\"content\":{\"dose\":1.50,\"name\":\"é\"}}");
    assertThat(read(node, "").body()).contains("\"name\":\"drugs\",\"version\":10");
    assertThat(read(node, "/other").statusCode()).isEqualTo(404);
  }

  @Test
  void refusesLowerAndReusedVersionsButAcceptsARepeat() throws Exception {
    publish(node, "drugs", 2, "[1]");

    assertThat(publish(node, "drugs", 2, "[ 1 ]").statusCode()).isEqualTo(200);
    assertThat(publish(node, "drugs", 2, "[2]").body()).contains("409", "other content");
    assertThat(publish(node, "drugs", 1, "[1]").body()).contains("409", "higher version 2");
    assertThat(publish(node, "drugs", 0, "[1]").body()).contains("400", "version must be");
    assertThat(publish(node, "drugs", 3, "null").body()).contains("400", "content is required");
  }

  @Test
  void oneOfTwoAdministratorsWhoPublishOneVersionOnTwoNodesGets409(@TempDir Path otherDirectory)
      throws Exception {
    Map<String, Object> settings =
        Map.of("location", directory.resolve("files").toString(), "pollSeconds", 1);
    try (TestNode other = new TestNode(otherDirectory, settings);
        ExecutorService executor = Executors.newFixedThreadPool(2)) {
      for (int round = 1; round <= 30; round++) {
        int version = round;
        Future<Integer> first =
            executor.submit(() -> publish(node, "drugs", version, "'first'").statusCode());
        Future<Integer> second =
            executor.submit(() -> publish(other, "drugs", version, "'second'").statusCode());

        assertThat(List.of(first.get(), second.get())).containsExactlyInAnyOrder(200, 409);
        assertThat(read(first.get() == 200 ? node : other, "/drugs").body())
            .contains(first.get() == 200 ? "first" : "second");
      }
      publish(node, "drugs", 31, "'last'");
      Conditions.waitUntil(
          "the other node has polled", () -> read(other, "/drugs").body().contains("last"));
    }
  }

  @Test
  void servesItsCacheWhileTheStoreFails() throws Exception {
    publish(node, "drugs", 1, "'cached'");
    Files.move(directory.resolve("files"), directory.resolve("unmounted"));
    Conditions.waitUntil(
        "a poll has failed",
        () ->
            node.sendRequest("GET /metrics", "", null)
                .body()
                .matches("(?s).*\nepochsync_file_store_failures_total [1-9].*"));

    assertThat(read(node, "/drugs").body()).contains("cached");
    assertThat(publish(node, "drugs", 2, "'new'").statusCode()).isEqualTo(503);

    node.restartNode(_ -> {}, Map.of());
    assertThat(read(node, "").statusCode()).isEqualTo(503);
    Files.move(directory.resolve("unmounted"), directory.resolve("files"));
    Conditions.waitUntil(
        "a poll has succeeded", () -> read(node, "/drugs").body().contains("cached"));
  }

  @Test
  void damagedFileLeavesThePreviousVersion() throws Exception {
    publish(node, "drugs", 1, "'valid'");
    Files.writeString(directory.resolve("files/reference/drugs~2"), "not gzip");

    assertThat(publish(node, "drugs", 2, "'other'").statusCode()).isEqualTo(409);
    assertThat(read(node, "/drugs").body()).contains("valid");
    assertThat(publish(node, "drugs", 3, "'other'").statusCode()).isEqualTo(200);
  }

  @Test
  void refusesCollectionsBeyondTheLimits() throws Exception {
    String large = "'" + "a".repeat(Limits.MAX_REQUEST_BYTES - 1000) + "'";
    assertThat(publish(node, "c0", 1, "[" + large + "," + large + "]").statusCode()).isEqualTo(413);
    for (int index = 0; index < Limits.MAX_REFERENCE_COLLECTIONS; index++) {
      assertThat(publish(node, "c" + index, 1, index < 8 ? large : "1").statusCode())
          .isEqualTo(200);
    }

    assertThat(publish(node, "further", 1, "1").body()).contains("413", "64 collections");
    assertThat(publish(node, "c9", 2, large).body()).contains("413", "all collections");
    assertThat(publish(node, "c0", 2, large).statusCode()).isEqualTo(200);
  }

  /** Ordinary responses of this size would evict the results of pushes. */
  @Test
  void stalledDownloadsTakeNoResponseMemoryFromAStorm() throws Exception {
    byte[] noise = new byte[Limits.MAX_REQUEST_BYTES * 7 / 10];
    new Random().nextBytes(noise);
    publish(node, "drugs", 1, "'" + Base64.getEncoder().encodeToString(noise) + "'");
    node.createTeam("north", "nurse", "p1", "note");
    URI uri = node.buildRequest("GET /", "", null).build().uri();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 100; index++) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
        String token = node.createDeviceToken("user-" + index, "tablet");
        socket
            .getOutputStream()
            .write(
                ("GET /v1/reference/drugs HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
                        + token
                        + "\r\n\r\n")
                    .getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 200");
      }

      assertThat(
              node.callSuccessfully(
                      "POST /v1/teams/north/pull", "", node.createDeviceToken("nurse", "tablet"))
                  .toString())
          .contains("note");
      assertThat(node.sendRequest("GET /metrics", "", null).body())
          .containsPattern("\nepochsync_memory_used_bytes\\{\\w+=\"responses\"} [0-9]{1,5}\\.0\n");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static HttpResponse<String> publish(
      TestNode target, String name, long version, String content) throws Exception {
    return target.sendRequest(
        "PUT /v1/admin/reference/" + name,
        "{'version':" + version + ",'content':" + content + "}",
        target.createAdminToken("admin:write"));
  }

  private static HttpResponse<String> read(TestNode target, String path) throws Exception {
    return target.sendRequest(
        "GET /v1/reference" + path, "", target.createDeviceToken("anyone", "tablet"));
  }
}
