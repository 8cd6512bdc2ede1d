package io.epochsync.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochsync.cli.Main;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.testing.SyncRecorder;
import io.epochsync.core.testing.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code epochsync export} against a stub with one page of a snapshot and one of changes. */
final class ExportCommandTest {
  private static final String END_CURSOR = "end";

  private final ExportCursor start =
      ExportCursor.startSnapshot(0, new TestCluster().getLeader(0).getPartition());
  private final StringWriter errorOutput = new StringWriter();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Path directory;
  private final HttpServer server;
  private volatile List<String> snapshot = List.of();
  private volatile List<String> changes = List.of();
  private volatile Runnable pageListener = () -> {};

  ExportCommandTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    Files.writeString(directory.resolve("token"), "a.b.c");
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/v1/admin/export", this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  static Stream<String> listValues() {
    return Stream.of(
        "{'pain \\ud83d':'é🩺'}",
        "{'" + "n".repeat(60_000) + "':1}",
        "9".repeat(2_000),
        "[".repeat(1_001) + "]".repeat(1_001));
  }

  @ParameterizedTest(name = "value {index}")
  @MethodSource("listValues")
  void writesEachValueUnchanged(String value) throws IOException {
    changes = List.of("{'type':'audit','value':" + value + "}", "{'type':'audit'}");

    assertThat(runExport("out")).as("%s", errorOutput).isZero();

    assertThat(readLines()).isEqualTo(changes);
  }

  @Test
  void writesWhatChangedDuringTheSnapshotOnceAndInOrder() throws IOException {
    String unchanged = "{'type':'user_access','user':'p1'}";
    String state = "{'type':'state','patient':'p1','sequence':0}";
    String access = "{'type':'patient_access','patient':'p1','assignmentEpoch':3}";
    String purge = "{'type':'purge','purge':'0-1'}";
    snapshot = List.of(state, access, unchanged, purge);
    changes = List.of(access.replace('3', '2'), access, purge);

    assertThat(runExport("out")).as("%s", errorOutput).isZero();

    assertThat(readLines()).containsExactly(state, unchanged, changes.getFirst(), access, purge);
  }

  @Test
  void syncsTheEntryOfItsFileBeforeThatOfACheckpoint() throws Exception {
    List<Path> paths = SyncRecorder.listSyncedPaths(() -> assertThat(runExport("out")).isZero());

    assertThat(paths).containsSubsequence(directory, directory.resolve("out"), directory);
  }

  @Test
  void followingRunWaitsForTheRenewalOfItsToken() {
    pageListener =
        () -> {
          pageListener = () -> {};
          // An empty file, then a late renewal, and then an error that ends the command.
          failures.addAll(List.of("unauthenticated", "unauthenticated", "forbidden"));
          assertThatNoException()
              .isThrownBy(() -> Files.writeString(directory.resolve("token"), ""));
        };

    assertThat(runExport("out", "--follow")).isOne();

    assertThat(errorOutput.toString()).contains("HTTP 403");
  }

  @Test
  void repeatsNoLineInANewFileAfterAFailedRun() throws IOException {
    snapshot = List.of("{'type':'state','patient':'p1','sequence':0}");
    pageListener =
        () -> {
          pageListener = () -> {};
          failures.add("forbidden");
        };
    assertThat(runExport("out")).isOne();
    assertThat(readLines()).isEqualTo(snapshot);
    Files.move(directory.resolve("out"), directory.resolve("rotated"));
    changes = List.of("{'type':'audit'}");

    assertThat(runExport("out")).as("%s", errorOutput).isZero();

    assertThat(readLines()).isEqualTo(changes);
  }

  @Test
  void truncatesItsFileIfTheCheckpointCanBeNeitherWrittenNorRead() throws IOException {
    snapshot = List.of("{'type':'state','patient':'p1','sequence':0}");
    pageListener =
        () ->
            assertThatNoException()
                .isThrownBy(
                    () -> {
                      Files.createDirectory(directory.resolve("out.checkpoint.tmp"));
                      Files.writeString(directory.resolve("out.checkpoint"), "unreadable");
                    });

    assertThat(runExport("out")).isOne();

    assertThat(errorOutput.toString()).contains("out.checkpoint.tmp");
    assertThat(readLines()).isEmpty();
  }

  @Test
  void refusesASecondRunOnItsFileOrItsCheckpoint() throws IOException {
    changes = List.of("{'type':'audit'}");
    pageListener =
        () -> {
          pageListener = () -> {};
          runExport("out", "--checkpoint-file=" + directory.resolve("other.checkpoint"));
          runExport("other", "--checkpoint-file=" + directory.resolve("out.checkpoint"));
        };

    assertThat(runExport("out")).isZero();

    assertThat(errorOutput.toString())
        .contains("another export is writing to", "another export is using");
    assertThat(readLines()).isEqualTo(changes);
  }

  private int runExport(String file, String... options) {
    Stream<String> arguments =
        Stream.of(
            "export",
            directory.resolve(file).toString(),
            "--url=http://127.0.0.1:" + server.getAddress().getPort(),
            "--token-file=" + directory.resolve("token"));
    return Main.createCommandLine()
        .setErr(new PrintWriter(errorOutput))
        .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }

  private List<String> readLines() throws IOException {
    return Files.readString(directory.resolve("out")).replace('"', '\'').lines().toList();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String failure = failures.poll();
    int status = 200;
    String response;
    if (failure != null) {
      status = failure.equals("forbidden") ? 403 : 401;
      response = "{'code':'" + failure + "'}";
    } else if (request.isEmpty()) {
      response = "{'streams':[{'cursor':'" + start.encode() + "'}]}";
    } else if (request.contains(start.encode())) {
      pageListener.run();
      response =
          "{'events':%s,'cursor':'%s','isSnapshot':true}"
              .formatted(snapshot, start.skipSnapshot().encode());
    } else {
      response =
          "{'events':%s,'cursor':'%s','heartbeat':'now'}"
              .formatted(
                  request.contains('"' + END_CURSOR + '"') ? List.of() : changes, END_CURSOR);
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(response.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
