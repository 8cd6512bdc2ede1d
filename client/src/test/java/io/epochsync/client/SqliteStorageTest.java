package io.epochsync.client;

import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.replica.PageApplier;
import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.WriteStatus;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans the database's files for markers, and tests failures of the storage. */
@Tag(TestDatabases.PLATFORM_TAG)
final class SqliteStorageTest {
  private static final int PATIENT_COUNT = 20;
  private static final int LAST_VERSION = 25;

  @TempDir private Path directory;
  private final ManualScheduler scheduler = new ManualScheduler();
  private OfflineClient client;

  /** Spreads markers over table pages, overflow pages, free pages and the write-ahead log. */
  @BeforeEach
  void storeMarkers() {
    client = new OfflineClient(openStorage(), scheduler);
    Random random = new Random(1);
    for (int version = 1; version <= LAST_VERSION; version++) {
      List<Event> changes = new ArrayList<>();
      for (int index = 0; index < PATIENT_COUNT; index++) {
        changes.add(
            createChange(
                "p" + index,
                version,
                createMarker("p" + index, "r" + version % 3, random.nextInt(1, 400))));
      }
      client.applyPage("north", new Page(changes, "c" + version, false));
      client.applyPage("south", new Page(changes.subList(0, 2), "c" + version, false));
    }
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void erasesPurgedPatientFromAllTeamsAndWrites() throws IOException {
    client.queue.enqueue(Edit.of("p1", createMarker("p1", "queued", 1)));
    assertErased("<p1 ", new Event.RemovePatient("p1", Event.RemoveReason.PURGED));
  }

  @Test
  void erasesPurgedRecordAndKeepsOtherRecords() throws IOException {
    client.queue.enqueue(
        Edit.of("p1", createMarker("p1", "r1", 1), createMarker("p1", "queued", 1)));
    assertErased("<p1 r1>", new Event.RemoveRecord("p1", "r1"));
    assertThat(client.reader.readPatient("p1").records()).containsOnlyKeys("queued", "r0", "r2");
    assertThat(containsMarker("<p1 queued>")).isTrue();
  }

  @Test
  void erasesRecordThatWasDeletedBeforeItsPurge() throws IOException {
    client.applyPage(
        "north",
        createPage("deleted", createChange("p5", LAST_VERSION + 1, Operation.delete("r1"))));
    assertErased("<p5 r1>", new Event.RemoveRecord("p5", "r1"));
  }

  @Test
  void erasesRevokedPatientButNotItsQueuedWrite() throws IOException {
    client.queue.enqueue(Edit.of("p5", createMarker("p5", "queued", 1)));
    assertErased("<p5 r", new Event.RemovePatient("p5", Event.RemoveReason.ACCESS_REVOKED));
    assertThat(containsMarker("<p5 queued>")).isTrue();
  }

  /** {@code PRAGMA secure_delete} alone fails this test. */
  @Test
  void erasesRowsThatMovedBetweenPages() throws IOException {
    Random random = new Random(2);
    List<String> patients =
        IntStream.range(0, 200)
            .mapToObj(index -> "q" + index)
            .collect(Collectors.toCollection(ArrayList::new));
    for (int version = 1; version <= LAST_VERSION; version++) {
      List<Event> changes = new ArrayList<>();
      for (String patient : patients) {
        Operation marker = createMarker(patient, "r1", random.nextInt(1, 100));
        changes.add(createChange(patient, version, marker));
        client.queue.enqueue(Edit.of(patient, marker));
      }
      client.applyPage("north", new Page(changes, "added", false));
    }
    Collections.shuffle(patients, random);
    for (String patient : patients) {
      deleteWrites(patient);
      assertErased(
          "<" + patient + " ", new Event.RemovePatient(patient, Event.RemoveReason.PURGED));
    }
  }

  @Test
  void erasesRemovedTeam() throws IOException {
    assertErased("<p5 ", new Event.RemoveTeam(Event.RemoveReason.DEVICE_REVOKED));
  }

  @Test
  void erasesHeldWriteOfLostPatient() throws IOException {
    long sequence = client.queue.enqueue(Edit.of("p5", createMarker("p5", "held", 1))).sequence();
    client.queue.storeResults(
        Map.of(sequence, MutationResult.refused(MutationResult.Reason.CONFLICT)));
    client.applyPage(
        "north",
        createPage("lost", new Event.RemovePatient("p5", Event.RemoveReason.ACCESS_REVOKED)));
    client.context.storage.completeErasure();
    assertThat(containsMarker("<p5 held>")).isTrue();

    client.queue.storeStatuses(
        client.listWrites(),
        List.of(
            new WriteStatus(
                MutationResult.refused(MutationResult.Reason.CONFLICT), List.of(), false)),
        Set.of());
    client.context.storage.completeErasure();

    assertThat(containsMarker("<p5 held>")).isFalse();
    assertThat(containsMarker("<p0 r1>")).isTrue();
  }

  @Test
  void wipeErasesRecordsWritesAndOwner() throws IOException {
    client.context.ownership.requireOwner(new Identity("former-owner", "tablet-1"));
    client.queue.enqueue(Edit.of("p5", createMarker("p5", "queued", 1)));
    new StoreWiper(client.context, client.reader, client.queue).wipeStore();
    for (String marker : List.of("<p0 r", "<p5 queued>", "north", "former-owner")) {
      assertThat(containsMarker(marker)).as(marker).isFalse();
    }
  }

  @Test
  void completesErasureAfterCrashWithoutNetwork(@TempDir Path crashImage) throws IOException {
    client.applyPage(
        "north", createPage("removed", new Event.RemovePatient("p1", Event.RemoveReason.PURGED)));
    for (Path file : listFiles()) {
      Files.copy(file, crashImage.resolve(file.getFileName()));
    }
    directory = crashImage;
    // A rollback journal is already empty after the commit.
    assertThat(containsMarker("<p1 "))
        .isEqualTo(Files.exists(crashImage.resolve("client #1?.db-wal")));
    try (SyncClient restarted =
        SyncClient.open(client.context.config, openStorage(), client.context.runtime)) {
      scheduler.advance(2000);
      assertThat(containsMarker("<p1 ")).isFalse();
      assertThat(restarted.listPatients("north")).hasSize(PATIENT_COUNT - 1);
    }
  }

  @Test
  void compactionKeepsRecordsAndBoundsSegments() {
    for (int version = LAST_VERSION + 1; version <= 1000; version++) {
      client.applyPage(
          "north",
          createPage(
              "next",
              createChange(
                  "p5",
                  version,
                  Operation.update(
                      "r1", Field.of("f" + version % 50, Integer.toString(version))))));
    }
    assertThat(client.reader.readPatient("p5").records().get("r1"))
        .hasSize(51)
        .containsEntry("f0", "1000")
        .containsEntry("f1", "951");
    Storage storage = client.context.storage;
    assertThat(storage.load().copies())
        .allMatch(copy -> storage.readSegments(copy.id()).size() < 256);
  }

  @Test
  void failedTransactionChangesNothing() {
    PatientView expected = client.reader.readPatient("p5");
    Page page = createPage("next", createState("p5", 99));
    assertThatThrownBy(
            () ->
                client.context.store.runTransaction(
                    () -> {
                      new PageApplier(client.context.store)
                          .applyPage("north", "c" + LAST_VERSION, page);
                      throw new StorageException("disk is full", new IOException());
                    }))
        .hasMessage("disk is full");
    assertThat(client.reader.readPatient("p5")).isEqualTo(expected);
    assertThat(
            client.processor.processPage(
                "north", "c" + LAST_VERSION, page, client.context.readRequestTime()))
        .isInstanceOf(PageOutcome.Applied.class);
  }

  @Test
  void refusesSecondClientAndForeignFile() throws IOException {
    assertThatThrownBy(this::openStorage)
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("locked");
    Path textFile = Files.writeString(directory.resolve("notes.txt"), "text".repeat(100));
    assertThatThrownBy(() -> TestDatabases.openStorage(textFile))
        .hasMessageContaining("notes.txt")
        .hasMessageContaining("not a database");
  }

  @Test
  void refusesNewerFormatUnchanged() throws Exception {
    Path file = directory.resolve("newer.db");
    TestDatabases.executeSql(file, "PRAGMA user_version = 7");
    byte[] expected = Files.readAllBytes(file);
    assertThatThrownBy(() -> TestDatabases.openStorage(file))
        .hasMessageContaining("format version is 7, expected 2 to 6");
    assertThat(file).hasBinaryContent(expected);
  }

  @Test
  void setsRemovalMarkerWithoutNewFileOrBytes() throws IOException {
    List<Path> expectedFiles = listFiles();
    assertThat(client.context.storage.hasMarker(Storage.Marker.UNSAVED_REMOVALS)).isFalse();
    assertThat(client.context.storage.trySetMarker(Storage.Marker.UNSAVED_REMOVALS, true)).isTrue();
    assertThat(listFiles()).containsExactlyInAnyOrderElementsOf(expectedFiles);
    assertThat(directory.resolve("client #1?.db-unsaved-removals")).isEmptyFile();
    client.close();
    client = new OfflineClient(openStorage(), scheduler);
    assertThat(client.reader.listTeams()).isEmpty();
  }

  @Test
  void onlyOwnerCanReadFiles() throws IOException {
    assertThat(listFiles())
        .hasSize(4)
        .allSatisfy(
            file ->
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------"));
  }

  /** Deletes the rows of the patient's writes, as a successful upload does. */
  private void deleteWrites(String patient) {
    client.deleteAsApplied(client.context.store.getWrites().listWrites(patient));
  }

  private void assertErased(String marker, Event removal) throws IOException {
    assertThat(containsMarker(marker)).isTrue();
    client.applyPage("north", createPage("removed", removal));
    client.context.storage.completeErasure();
    assertThat(containsMarker(marker)).isFalse();
    assertThat(containsMarker("<p0 r1>")).isTrue();
  }

  private Storage openStorage() {
    return TestDatabases.openStorage(directory.resolve("client #1?.db"));
  }

  private static Operation createMarker(String patient, String record, int repeatCount) {
    return Operation.create(
        record,
        Edit.createTextField("note", ("<" + patient + " " + record + ">").repeat(repeatCount)));
  }

  private boolean containsMarker(String marker) throws IOException {
    for (Path file : listFiles()) {
      if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(marker)) {
        return true;
      }
    }
    return false;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
