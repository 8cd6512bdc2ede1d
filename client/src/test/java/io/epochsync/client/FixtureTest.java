package io.epochsync.client;

import static io.epochsync.client.FixtureParser.JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.store.Storage;
import io.epochsync.client.wire.PageReader;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scenarios in clients/fixtures, whose README describes their steps. */
final class FixtureTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("..", "clients", "fixtures");
  private static final Map<String, Class<?>> OUTCOMES =
      Map.of(
          "applied",
          PageOutcome.Applied.class,
          "stale",
          PageOutcome.Stale.class,
          "team_removed",
          PageOutcome.TeamRemoved.class,
          "gap",
          PageOutcome.Gap.class);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Map<String, String> namesByKey = new HashMap<>();
  private OfflineClient client;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    }
  }

  static Stream<JsonNode> listMalformedStreams() throws IOException {
    return JSON.readTree(FIXTURE_DIRECTORY.resolve("malformed/streams.json").toFile())
        .valueStream();
  }

  @BeforeAll
  static void updateBinariesIfRequested() throws IOException {
    if (!Boolean.getBoolean("fixtures.update")) {
      return;
    }
    for (Path file : listFixtures()) {
      String text = Files.readString(file);
      Iterator<JsonNode> pages = JSON.readTree(text).findValues("page").iterator();
      Files.writeString(
          file,
          Pattern.compile("(?<=\"binary\": \")[^\"]*")
              .matcher(text)
              .replaceAll(
                  match ->
                      Base64.getEncoder()
                          .encodeToString(Pages.encode(FixtureParser.parsePage(pages.next())))));
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void passesInMemory(Path fixture) throws IOException {
    MemoryStorage storage = new MemoryStorage();
    runFixture(fixture, () -> storage);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void passesOnSqlite(Path fixture, @TempDir Path directory) throws IOException {
    runFixture(fixture, () -> SqliteStorage.open(directory.resolve("client.db")));
  }

  @ParameterizedTest
  @MethodSource("listMalformedStreams")
  void refusesMalformedStream(JsonNode stream) {
    assertThatThrownBy(() -> decodeBinary(stream)).isInstanceOf(MalformedDataException.class);
  }

  private void runFixture(Path fixture, Supplier<Storage> storageSupplier) throws IOException {
    client = new OfflineClient(storageSupplier.get(), scheduler);
    try {
      for (JsonNode step : JSON.readTree(fixture.toFile()).get("steps")) {
        try {
          runStep(step, storageSupplier);
        } catch (AssertionError e) {
          throw new AssertionError(fixture + " failed at step " + step + e.getMessage(), e);
        }
      }
    } finally {
      client.close();
    }
  }

  private void runStep(JsonNode step, Supplier<Storage> storageSupplier) throws IOException {
    String action = step.fieldNames().next();
    JsonNode argument = step.get(action);
    switch (action) {
      case "page" -> applyPage(argument);
      case "write" -> enqueueWrite(argument);
      case "push" -> pushWrites(argument);
      case "expect" -> checkState(argument);
      case "advanceMillis" -> scheduler.advance(argument.asLong());
      case "restart" -> {
        client.close();
        scheduler.advance(1);
        client = new OfflineClient(storageSupplier.get(), scheduler);
      }
      default -> throw new IllegalArgumentException("unknown step " + action);
    }
  }

  private static Page decodeBinary(JsonNode parent) throws IOException {
    return new PageReader().readPage(ByteBuffer.wrap(parent.get("binary").binaryValue()));
  }

  private void applyPage(JsonNode step) throws IOException {
    Page page = decodeBinary(step);
    assertThat(page).isEqualTo(FixtureParser.parsePage(step));
    assertThat(
            client.processor.processPage(
                step.get("team").asText(), step.get("answers").textValue(), page))
        .isInstanceOf(OUTCOMES.get(step.get("outcome").asText()));
  }

  private void enqueueWrite(JsonNode step) {
    Edit edit =
        new Edit(
            step.get("patient").asText(),
            FixtureParser.parseOperations(step.get("operations")),
            false,
            null);
    namesByKey.put(client.queue.enqueue(edit).mutation().key(), step.get("name").asText());
  }

  private void pushWrites(JsonNode step) throws IOException {
    List<LocalWrite> batch = client.listWrites().stream().filter(LocalWrite::isQueued).toList();
    assertSameJson(
        batch.stream()
            .map(
                write ->
                    describeName(write)
                        .put("team", write.mutation().team())
                        .put("baseVersion", write.mutation().baseVersion()))
            .toList(),
        step.get("expect"));
    client.queue.storeResults(
        batch, ResponseDecoder.decodePushResults(JSON.writeValueAsBytes(step), batch.size()));
  }

  private void checkState(JsonNode expected) throws IOException {
    expected
        .path("cursors")
        .forEachEntry(
            (team, cursor) ->
                assertThat(client.context.store.getCursor(team)).isEqualTo(cursor.textValue()));
    for (Map.Entry<String, JsonNode> patient : expected.path("patients").properties()) {
      PatientView view = client.reader.readPatient(patient.getKey());
      assertSameJson(
          view == null ? null : Map.of("version", view.version(), "records", view.records()),
          patient.getValue());
    }
    if (expected.has("writes")) {
      assertSameJson(
          client.listWrites().stream()
              .filter(write -> !write.hasStatus(MutationResult.Status.APPLIED))
              .map(this::describeWrite)
              .toList(),
          expected.get("writes"));
    }
  }

  private ObjectNode describeName(LocalWrite write) {
    return JSON.createObjectNode().put("name", namesByKey.get(write.mutation().key()));
  }

  private ObjectNode describeWrite(LocalWrite write) {
    ObjectNode description =
        describeName(write)
            .putPOJO(
                "records",
                write.mutation().operations().decode().stream().map(Operation::record).toList());
    return write.isQueued()
        ? description.put("status", "queued")
        : description
            .put("status", write.result().status().getWireName())
            .put("reason", write.result().reason().getWireName());
  }

  private static void assertSameJson(Object actual, JsonNode expected) throws IOException {
    assertThat((Object) JSON.readTree(JSON.writeValueAsString(actual))).isEqualTo(expected);
  }
}
