package io.epochsync.client;

import static io.epochsync.client.FixtureParser.JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.client.query.Query;
import io.epochsync.client.query.QueryRow;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.wire.PageReader;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PushCodec;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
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
  private final long startMillis = scheduler.getWallClockMillis();
  private final Map<String, String> namesByKey = new HashMap<>();
  private final Map<String, ViewVersion> formsByName = new HashMap<>();
  private OfflineClient client;

  /** Is null for a store in memory. */
  private Path storeDirectory;

  private long lastKeyMillis;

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
              .replaceAll(match -> Base64.getEncoder().encodeToString(encodePage(pages.next()))));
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
  @Tag(TestDatabases.PLATFORM_TAG)
  void passesOnSqlite(Path fixture, @TempDir Path directory) throws IOException {
    storeDirectory = directory;
    runFixture(fixture, () -> TestDatabases.openStorage(directory.resolve("client.db")));
  }

  @ParameterizedTest
  @MethodSource("listMalformedStreams")
  @Tag(TestDatabases.PLATFORM_TAG)
  void refusesMalformedStream(JsonNode stream) {
    assertThatThrownBy(() -> decodeBinary(stream)).isInstanceOf(MalformedDataException.class);
  }

  private void runFixture(Path fixture, Supplier<Storage> storageSupplier) throws IOException {
    client = new OfflineClient(storageSupplier.get(), scheduler);
    try {
      JsonNode steps = JSON.readTree(fixture.toFile()).get("steps");
      Set<String> patients = Set.copyOf(steps.findValuesAsText("patient"));
      for (JsonNode step : steps) {
        try {
          runStep(step, storageSupplier);
          assertQueryEqualsScan(patients);
        } catch (AssertionError e) {
          throw new AssertionError(fixture + " failed at step " + step + e.getMessage(), e);
        }
      }
    } finally {
      client.close();
    }
  }

  /** The index stays built between the steps, so this finds each change that it misses. */
  private void assertQueryEqualsScan(Set<String> patients) throws IOException {
    List<QueryRow> rows;
    try {
      rows = client.queries.runQueryStep(Query.of("all"));
    } catch (SyncException e) {
      assertThat(e.getProblem().code()).isEqualTo(Problem.IDENTITY_MISMATCH);
      return;
    }
    List<QueryRow> expected = new ArrayList<>();
    for (String patient : patients) {
      PatientView view = client.reader.readPatient(patient);
      for (String record : view == null ? Set.<String>of() : view.records().keySet()) {
        List<Object> values = new ArrayList<>();
        for (String field : OfflineClient.INDEXED_FIELDS) {
          JsonNode value = JSON.readTree(view.records().get(record).getOrDefault(field, "null"));
          values.add(
              value.isNumber()
                  ? (Object) value.asDouble()
                  : value.isBoolean() ? (Object) value.asBoolean() : value.textValue());
        }
        expected.add(new QueryRow(patient, record, values));
      }
    }
    assertThat(rows).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void runStep(JsonNode step, Supplier<Storage> storageSupplier) throws IOException {
    String action = step.fieldNames().next();
    JsonNode argument = step.get(action);
    switch (action) {
      case "page" -> applyPage(argument);
      case "openForm" ->
          formsByName.put(
              argument.get("name").asText(),
              client.reader.readPatient(argument.get("patient").asText()).version());
      case "dismiss" -> assertThat(client.queue.dismissWrite(findKey(argument.asText()))).isTrue();
      case "write" -> enqueueWrite(argument);
      case "withdrawal" -> answerWithdrawal(argument);
      case "push" -> pushWrites(argument);
      case "history" -> client.queue.history.recordResponse(argument.asText());
      case "serverTime" ->
          client.context.retentionClock.recordServerTime(
              startMillis + argument.get("offsetMillis").asLong());
      case "status" -> checkStatuses(argument);
      case "tokenMissing" ->
          client.queue.eraseTextWithoutToken(client.queue.listUnconfirmedWrites());
      case "identity" ->
          assertRefusedAsExpected(
              argument,
              Problem.IDENTITY_MISMATCH,
              () ->
                  client.context.ownership.requireOwner(
                      new Identity(
                          argument.get("user").asText(), argument.get("device").textValue())));
      case "wipe" ->
          assertRefusedAsExpected(
              argument,
              argument.has("isUnverified") ? Problem.UNVERIFIED_WRITES : Problem.UNSENT_WRITES,
              () -> wipeStore(argument));
      case "syncSucceeded" -> client.context.lastSyncSuccessMillis = scheduler.getWallClockMillis();
      case "shiftClockMillis" -> scheduler.shiftWallClock(argument.asLong());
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

  private static byte[] encodePage(JsonNode step) {
    Page page = FixtureParser.parsePage(step);
    if (step.path("isBundled").asBoolean()) {
      return Pages.encodeBundled(page);
    }
    return step.path("isUncompressed").asBoolean()
        ? Pages.encodeUncompressed(page)
        : Pages.encode(page);
  }

  private static Page decodeBinary(JsonNode parent) throws IOException {
    return new PageReader().readPage(ByteBuffer.wrap(parent.get("binary").binaryValue()));
  }

  private void applyPage(JsonNode step) throws IOException {
    Page page = decodeBinary(step);
    assertThat(page).isEqualTo(FixtureParser.parsePage(step));
    assertThat(
            client.processor.processPage(
                step.get("team").asText(),
                step.get("answers").textValue(),
                page,
                client.context.readRequestTime()))
        .isInstanceOf(OUTCOMES.get(step.get("outcome").asText()));
  }

  private void enqueueWrite(JsonNode step) {
    if (step.path("refused").asBoolean()) {
      assertThatThrownBy(() -> client.queue.enqueue(FixtureParser.parseEdit(step)))
          .isInstanceOf(IllegalArgumentException.class);
      return;
    }
    Edit edit = FixtureParser.parseEdit(step);
    if (step.has("form")) {
      edit = edit.withBaseVersion(formsByName.get(step.get("form").asText()));
    }
    String replacedKey = step.has("replaces") ? findKey(step.get("replaces").asText()) : null;
    String key = client.queue.enqueue(edit, replacedKey).mutation().key();
    assertThat(MutationFactory.getKeyMillis(key)).isGreaterThan(lastKeyMillis);
    lastKeyMillis = MutationFactory.getKeyMillis(key);
    namesByKey.put(key, step.get("name").asText());
  }

  private void answerWithdrawal(JsonNode step) {
    String key = findKey(step.get("name").asText());
    LocalWrite replacement =
        client.listWrites().stream()
            .filter(write -> write.mutation().key().equals(key))
            .findFirst()
            .orElseThrow();
    client.queue.replacements.storeOutcome(
        replacement.sequence(),
        WithdrawalOutcome.valueOf(step.get("outcome").asText().toUpperCase(Locale.ROOT)));
  }

  private void pushWrites(JsonNode step) throws IOException {
    List<LocalWrite> batch =
        client.listWrites().stream()
            .filter(write -> write.getState() == WriteState.QUEUED)
            .toList();
    assertThat(client.queue.history.tryRecordSending(batch)).isTrue();
    byte[] body = PushCodec.encodePush(client.queue.pushes.createPushedMutations(batch));
    JsonNode push = JSON.readTree(PushJson.formatPush(body));
    JsonNode mutations = push.get("mutations");
    for (JsonNode mutation : mutations) {
      for (JsonNode entry : mutation.get("after")) {
        ((ObjectNode) entry).put("name", namesByKey.get(entry.get("key").asText())).remove("key");
      }
      ((ObjectNode) mutation)
          .set("history", push.path("histories").get(mutation.path("history").asInt(-1)));
      ((ObjectNode) mutation)
          .put("createPatient", mutation.path("createPatient").asBoolean())
          .put("needsReview", mutation.path("needsReview").asBoolean())
          .putPOJO(
              "records",
              mutation
                  .get("operations")
                  .valueStream()
                  .map(operation -> operation.get("record"))
                  .toList());
    }
    assertRequestEntries(mutations, step.get("expect"));
    Iterator<MutationResult> results =
        PushCodec.decodeResults(
                PushJson.encodeResults(body, JSON.writeValueAsBytes(step)),
                batch.isEmpty() ? "" : batch.get(0).mutation().key(),
                batch.size())
            .iterator();
    Map<Long, MutationResult> resultsBySequence = new TreeMap<>();
    batch.forEach(write -> resultsBySequence.put(write.sequence(), results.next()));
    Set<String> restoredPatients =
        batch.stream()
            .filter(
                write ->
                    resultsBySequence.get(write.sequence()).reason()
                        == MutationResult.Reason.DEPENDENCY_LOST)
            .map(write -> write.mutation().patient())
            .collect(Collectors.toSet());
    resultsBySequence.values().removeIf(result -> result.status() == MutationResult.Status.RETRY);
    client.queue.storeResults(resultsBySequence);
    client.queue.replayPatients(restoredPatients);
  }

  private String findKey(String name) {
    return namesByKey.keySet().stream()
        .filter(key -> namesByKey.get(key).equals(name))
        .findFirst()
        .orElseThrow();
  }

  private void checkStatuses(JsonNode step) throws IOException {
    List<LocalWrite> batch = client.queue.listWritesToCheck();
    assertRequestEntries(
        JSON.readTree(RequestEncoder.encodeStatusCall(batch)).get("writes"), step.get("expect"));
    byte[] body = JSON.writeValueAsBytes(step);
    client.queue.storeStatuses(
        batch,
        ResponseDecoder.decodeStatuses(body, batch.size()),
        ResponseDecoder.decodeAccessiblePatients(body));
  }

  private void wipeStore(JsonNode step) {
    StoreWiper wiper = new StoreWiper(client.context, client.reader, client.queue);
    wiper.requirePermission(step.path("force").asBoolean());
    wiper.wipeStore();
  }

  /** Compares each entry of a request on the members that {@code expected} has for it. */
  private void assertRequestEntries(JsonNode entries, JsonNode expected) throws IOException {
    for (int index = 0; index < entries.size(); index++) {
      ObjectNode entry = (ObjectNode) entries.get(index);
      entry
          .put("name", namesByKey.get(entry.get("key").asText()))
          .retain(expected.path(index).propertyStream().map(Map.Entry::getKey).toList());
    }
    assertSameJson(entries, expected);
  }

  private static void assertRefusedAsExpected(JsonNode step, String expectedCode, Runnable action) {
    if (step.get("outcome").asText().equals("refused")) {
      assertThatThrownBy(action::run)
          .isInstanceOfSatisfying(
              SyncException.class,
              refusal -> assertThat(refusal.getProblem().code()).isEqualTo(expectedCode));
    } else {
      action.run();
    }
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
          view == null
              ? null
              : Map.of("version", view.version().getNumber(), "records", view.records()),
          patient.getValue());
    }
    for (Map.Entry<String, JsonNode> patient : expected.path("heldWrites").properties()) {
      assertSameJson(
          client.reader.listHeldWrites(patient.getKey()).stream()
              .map(write -> namesByKey.get(write.mutation().key()))
              .toList(),
          patient.getValue());
    }
    JsonNode ages = expected.path("syncAgeMillis");
    ages.path("teams")
        .forEachEntry((team, age) -> assertAge(client.reader.readTeamStatus(team).syncedAt(), age));
    ages.path("patients")
        .forEachEntry(
            (patient, age) -> assertAge(client.reader.readPatient(patient).syncedAt(), age));
    if (expected.has("isErasurePending")) {
      assertThat(!client.processor.tryEraseRemovedData())
          .isEqualTo(expected.get("isErasurePending").asBoolean());
    }
    for (Map.Entry<String, JsonNode> text : expected.path("storedTexts").properties()) {
      assertThat(readStoredBytes().contains(text.getKey()))
          .as(text.getKey())
          .isEqualTo(text.getValue().asBoolean());
    }
    if (expected.has("writes")) {
      assertSameJson(
          client.reader.listUnappliedWrites().stream().map(this::describeWrite).toList(),
          expected.get("writes"));
    }
  }

  /** Compares whole seconds, because a restart advances the clock by 1 ms. */
  private void assertAge(Instant syncedAt, JsonNode expectedMillis) {
    assertThat(
            syncedAt == null
                ? null
                : (scheduler.getWallClockMillis() - syncedAt.toEpochMilli()) / 1000 * 1000)
        .isEqualTo(expectedMillis.isNull() ? null : expectedMillis.asLong());
  }

  /**
   * Returns the files after a pending erasure, or else the writes, with a character for each byte.
   */
  private String readStoredBytes() throws IOException {
    client.processor.eraseRemovedData();
    StringBuilder content = new StringBuilder();
    if (storeDirectory == null) {
      client
          .context
          .storage
          .load()
          .writes()
          .forEach(
              write -> content.append(new String(write.encode(), StandardCharsets.ISO_8859_1)));
    } else {
      for (File file : storeDirectory.toFile().listFiles()) {
        content.append(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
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
        ? description.put("status", write.getState().name().toLowerCase(Locale.ROOT))
        : description
            .put("status", write.result().status().getWireName())
            .put("reason", write.result().reason().getWireName());
  }

  private static void assertSameJson(Object actual, JsonNode expected) throws IOException {
    assertThat((Object) JSON.readTree(JSON.writeValueAsString(actual))).isEqualTo(expected);
  }
}
