package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochsync.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the commands against a stub server that fails at chosen points. */
final class AdminCommandTest {
  @TempDir private Path directory;
  private final Set<String> importedLines = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile String failingLine = "";
  private HttpServer server;
  private String baseUrl;
  private AdminRunner admin;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/v1/admin/import", this::handleImport);
    server.start();
    baseUrl = "http://127.0.0.1:" + server.getAddress().getPort();
    admin =
        new AdminRunner(
            "--url",
            baseUrl,
            "--token-file",
            Files.writeString(directory.resolve("token"), "a.b.c\n").toString());
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void importAcceptsByteOrderMarkCrlfAndBlankLines(Charset charset) throws IOException {
    Files.writeString(directory.resolve("token"), "\uFEFFa.b.c\r\n", charset);
    Path file =
        Files.writeString(
            directory.resolve("in.jsonl"),
            "\uFEFFé🩺\r\n\r\n \t\r\ninvalid\r\n" + "x".repeat(9 << 20) + "\r\nlast",
            charset);
    assertThat(admin.runUnsuccessfully("import", file))
        .contains("in.jsonl:4: not JSON", "in.jsonl:5: line exceeds");
    assertThat(importedLines).containsOnly("é🩺", "last");
  }

  @Test
  void importRefusesArrayAndArchiveWithOneMessage() throws IOException {
    Path file = Files.writeString(directory.resolve("in.json"), "[\n{},\n{}\n]\n");
    assertThat(admin.runUnsuccessfully("import", file)).contains("is a JSON array").hasLineCount(1);
    new GZIPOutputStream(Files.newOutputStream(file)).close();
    assertThat(admin.runUnsuccessfully("import", file)).contains("is a gzip").hasLineCount(1);
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void readsTheTokenFileAgainWhenItsTokenIsRefused() {
    server.createContext(
        "/v1/admin/teams",
        exchange -> {
          boolean isRenewed =
              exchange.getRequestHeaders().getFirst("Authorization").equals("Bearer d.e.f");
          Files.writeString(directory.resolve("token"), "d.e.f");
          byte[] body =
              (isRenewed
                      ? "{\"changed\":true}"
                      : "{\"code\":\"unauthenticated\",\"detail\":\"expired\"}")
                  .getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(isRenewed ? 200 : 401, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });

    assertThat(admin.run("team create north").exitCode()).isZero();
  }

  @Test
  void importResumesAfterInterruption() throws IOException {
    Path file = interruptImport();
    assertThat(admin.runSuccessfully("import", file)).contains("created: 1000", "existing: 9000");
    assertThat(importedLines).hasSize(10_000);
    assertThat(requestCount).hasValue(10);
    assertThat(Path.of(file + ".checkpoint")).doesNotExist();
  }

  @Test
  void resumedImportSendsAPatientThatARestoreHasLost() throws IOException {
    Path file = interruptImport();
    importedLines.remove("p4500");
    assertThat(admin.runSuccessfully("import", file)).contains("created: 1001");
    assertThat(importedLines).hasSize(10_000);
  }

  @Test
  void declarationOfAnOpenedRestoreFails() {
    server.createContext(
        "/v1/admin/cluster",
        exchange -> sendResponse(exchange, 200, "{\"changed\":false,\"isClosed\":false}"));
    assertThat(admin.runUnsuccessfully("restore declare drill")).contains("the cluster is open");
  }

  @Test
  void resumedImportSendsEditedLines() throws IOException {
    Path file = interruptImport();
    Files.writeString(file, Files.readString(file).replace("p4500\n", "invalid\n"));
    assertThat(admin.runUnsuccessfully("import", file)).contains("in.jsonl:4500: not JSON");
  }

  @Test
  void importIgnoresCheckpointOfAnotherCluster() throws IOException {
    Path file = interruptImport();
    importedLines.clear();
    assertThat(admin.runSuccessfully("import", file)).contains("created: 10000");
  }

  @Test
  void importDoesNotOverwriteAnotherFileWithCheckpoint() throws IOException {
    Path file = Files.writeString(directory.resolve("in.jsonl"), "p1");
    assertThat(admin.runUnsuccessfully("import --checkpoint-file", file, file))
        .contains("not an import checkpoint");
    assertThat(file).hasContent("p1");
  }

  @Test
  void listingRetriesFollowsPagesAndEscapesText() throws IOException {
    server.createContext(
        "/v1/admin/held",
        exchange -> {
          boolean isSecondPage =
              exchange.getRequestURI().getRawQuery().endsWith("&team=a%26b&after=p1%2Fk");
          sendResponse(
              exchange,
              requestCount.incrementAndGet() == 1 ? 503 : 200,
              isSecondPage
                  ? "{\"held\":[{\"patient\":\"p2\"}],\"next\":null}"
                  : "{\"held\":[{\"patient\":\"p1\",\"heldAt\":\"\\u001b[2J\"}],\"next\":\"p1/k\"}");
        });
    assertThat(admin.runSuccessfully("held list --team a&b").lines())
        .containsExactly("PATIENT  HELD AT", "p1       \\u001b[2J", "p2       -");
    assertThat(admin.readJson("held list --team a&b").findValuesAsText("patient"))
        .containsExactly("p1", "p2");
  }

  @Test
  void retryKeepsItsKeyAndTakesItsExpiryFromTheServersClock() {
    Instant serverTime = Instant.now().plus(Duration.ofHours(1));
    List<String> keys = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/admin/teams",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          if (Instant.parse(exchange.getRequestHeaders().getFirst("Request-Expires"))
              .isAfter(serverTime)) {
            sendResponse(exchange, 200, "{}");
          } else {
            sendResponse(
                exchange,
                409,
                "{\"code\":\"request_expired\",\"serverTime\":\"" + serverTime + "\"}");
          }
        });

    admin.runSuccessfully("team create north");
    assertThat(keys).hasSize(2).doesNotContainNull().containsOnly(keys.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Vq3Zk8w", "-hT0x_4c", "-h", "-V", "--version", "-h=true", "--json"})
  void optionLikeIdIsRefusedUnlessItFollowsTheDelimiter(String id) throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/admin/users",
        exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          sendResponse(exchange, 200, "{}");
        });
    for (String command :
        List.of("team revoke north", "user suspend", "device revoke u", "device revoke-all")) {
      assertThat(admin.run(command, id).exitCode()).as(command).isEqualTo(2);
    }
    assertThat(admin.run("team revoke north --help").exitCode()).isEqualTo(2);
    assertThat(admin.runSuccessfully("team revoke --help")).contains("Usage");

    assertThat(executeCommand(new StringWriter(), "user", "suspend", "--", id)).isZero();
    assertThat(paths).containsExactly("/v1/admin/users/" + id + "/suspension");
  }

  @Test
  void referenceIsSentUnchangedOrRefused() throws IOException {
    List<String> references = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/admin/purges",
        exchange -> {
          references.add(Json.MAPPER.readTree(exchange.getRequestBody()).get("reference").asText());
          sendResponse(exchange, 200, "{}");
        });
    String reference = "@" + Files.writeString(directory.resolve("ticket"), "other");

    admin.runSuccessfully("purge patient p1 --reference", reference);
    assertThat(admin.run("purge patient p1 --reference", "\uFFFD17").exitCode()).isEqualTo(2);

    assertThat(references).containsExactly(reference);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0.00000050", "-0.0", "-0", "1e9999999999", "\"\\ud83d\"", "{\"\\ud83d\":1E2}"})
  void printsValuesUnchanged(String value) {
    String document = "{\"fields\":{\"value\":[[" + value + "]]}}";
    server.createContext("/v1/admin/patients", exchange -> sendResponse(exchange, 200, document));

    assertThat(admin.runSuccessfully("patient show p1 --json").strip()).isEqualTo(document);
    assertThat(admin.runSuccessfully("patient show p1")).contains(value.replaceAll("^\"|\"$", ""));
  }

  @Test
  void failsIfItsOutputFails() throws IOException {
    server.createContext("/v1/admin/teams", exchange -> sendResponse(exchange, 200, "{}"));
    Writer closedOutput = Writer.nullWriter();
    closedOutput.close();

    assertThat(executeCommand(closedOutput, "team", "list")).isOne();
  }

  @Test
  void batchRefusesALineWithARepeatedMember() throws IOException {
    server.createContext(
        "/v1/admin/batch",
        exchange -> sendResponse(exchange, 200, "{\"responses\":[{\"status\":200}]}"));
    Path file =
        Files.writeString(
            directory.resolve("in.jsonl"),
            "{'method':'POST','path':'/v1/admin/purges','body':{'records':['a'],'records':['b']}}"
                .replace('\'', '"'));

    assertThat(admin.runUnsuccessfully("batch", file)).contains("in.jsonl:1:", "repeated member");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          patients/p1/legal-hold | POST   | purges                  | {"scope":"patient","patient":"p1"}
          teams/north/members/a  | DELETE | teams/south/members/%61 | {}
          teams/north            | PUT    | patients/p1/teams       | {"teams":["north"]}
          """)
  void batchSendsNoCallThatFollowsAnUnfinishedOneOfAnEarlierRequest(
      String failingPath, String method, String path, String body) throws IOException {
    List<String> sentPaths = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/admin/batch",
        exchange -> {
          ObjectNode document = Json.MAPPER.createObjectNode();
          for (String sent :
              Json.MAPPER.readTree(exchange.getRequestBody()).findValuesAsText("path")) {
            document
                .withArray("responses")
                .addObject()
                .put("status", sentPaths.isEmpty() ? 503 : 200);
            sentPaths.add(sent);
          }
          sendResponse(exchange, 200, document.toString());
        });
    String format = "{\"method\":\"%s\",\"path\":\"/v1/admin/%s\",\"body\":%s}\n";
    String unrelated = format.formatted("DELETE", "teams/south/members/b", "{}");
    Path file =
        Files.writeString(
            directory.resolve("in.jsonl"),
            format.formatted("PUT", failingPath, "{}")
                + unrelated.repeat(3000)
                + format.formatted(method, path, body)
                + unrelated);

    assertThat(admin.runUnsuccessfully("batch", file))
        .contains("in.jsonl:1: HTTP 503", "in.jsonl:3002: the call was not sent");
    assertThat(sentPaths.size()).isEqualTo(3002);
  }

  @Test
  void namesCauseOfBadArguments() {
    assertThat(admin.runUnsuccessfully("team create ../purges"))
        .contains("ID '../purges' does not match");
    assertThat(admin.runUnsuccessfully("import", directory)).contains("is not a file");
    assertThat(new AdminRunner("--data-dir", directory.toString()).runUnsuccessfully("status"))
        .contains("holds no development cluster");
    assertThat(admin.run("purge records p1").exitCode()).isEqualTo(2);
  }

  /** Unlike {@link AdminRunner}, puts the connection options before {@code arguments}. */
  private int executeCommand(Writer output, String... arguments) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute(
            Stream.concat(
                    Stream.of(
                        "admin", "--url=" + baseUrl, "--token-file=" + directory.resolve("token")),
                    Stream.of(arguments))
                .toArray(String[]::new));
  }

  private Path interruptImport() throws IOException {
    Path file =
        Files.write(
            directory.resolve("in.jsonl"),
            IntStream.rangeClosed(1, 10_000).mapToObj(line -> "p" + line).toList());
    failingLine = "p9500";
    assertThat(admin.runUnsuccessfully("import", file))
        .contains("stopped at line 9001", baseUrl, "HTTP 401");
    failingLine = "";
    requestCount.set(0);
    return file;
  }

  private void handleImport(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    List<String> lines =
        List.of(
            new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                .split("\n"));
    if (lines.contains(failingLine)) {
      sendResponse(exchange, 401, "{\"code\":\"unauthenticated\"}");
      return;
    }
    long createdCount =
        lines.stream().filter(line -> !line.equals("invalid") && importedLines.add(line)).count();
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("created", createdCount)
            .put("existing", lines.size() - createdCount);
    if (lines.contains("invalid")) {
      response
          .putArray("errors")
          .addObject()
          .put("line", lines.indexOf("invalid") + 1)
          .put("detail", "not JSON");
    }
    sendResponse(exchange, 200, response.toString());
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
