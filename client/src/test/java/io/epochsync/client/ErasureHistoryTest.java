package io.epochsync.client;

import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.sqlite.FaultyDriver;
import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.WriteTable;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scans the files after histories with failed commits, kills and interrupted erasures. */
@Tag(TestDatabases.PLATFORM_TAG)
final class ErasureHistoryTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  @TempDir private Path parentDirectory;
  private Path directory;
  private Path crashImage;
  private OfflineClient client;
  private BooleanSupplier commitFault = () -> false;

  @BeforeEach
  void openStore() throws IOException {
    openClient(Files.createTempDirectory(parentDirectory, "store"));
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void confirmsOnlyWithoutTextOfRemovedOrUncommittedPatients() throws IOException {
    Random random = new Random(1);
    List<String> storedPatients = new ArrayList<>();
    List<String> absentPatients = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      String patient = "p" + step;
      int action = random.nextInt(storedPatients.size() < 3 ? 1 : 5);
      if (action < 2) {
        storePatient(patient, 1 << random.nextInt(16));
        storedPatients.add(patient);
      } else if (action == 2) {
        String removed = storedPatients.remove(random.nextInt(storedPatients.size()));
        purgePatient(removed);
        absentPatients.add(removed);
      } else {
        commitFault = this::saveCrashImage;
        assertThatThrownBy(() -> storePatient(patient, random.nextInt(20_000, 60_000)))
            .isInstanceOf(StorageException.class);
        commitFault = () -> false;
        absentPatients.add(patient);
        if (action == 4) {
          client.close();
          openClient(crashImage);
        }
      }
      commitFault = () -> random.nextInt(3) == 0;
      boolean isConfirmed = random.nextBoolean() && client.processor.tryEraseRemovedData();
      commitFault = () -> false;
      if (isConfirmed) {
        assertThat(findText(absentPatients)).as("step " + step).isEmpty();
      }
    }
    assertThat(client.processor.tryEraseRemovedData()).isTrue();
    assertThat(findText(absentPatients)).isEmpty();
    assertThat(findText(storedPatients)).isEqualTo(storedPatients);
  }

  @Test
  void erasesWithJournalFarSmallerThanWrites() throws IOException {
    List<LocalWrite> expected = storeWritesAndPurge();
    commitFault = () -> getJournalBytes() > 1_000_000;

    client.context.storage.completeErasure();

    assertThat(findText(List.of("purged"))).isEmpty();
    assertThat(client.context.storage.load().writes()).isEqualTo(expected);
  }

  @Test
  void movesWritesWithoutGrowingDatabase() throws IOException {
    storeWritesAndPurge();
    long initialBytes = Files.size(directory.resolve("db"));

    client.context.storage.completeErasure();

    assertThat(Files.size(directory.resolve("db")) - initialBytes).isLessThan(32 << 10);
  }

  @Test
  void splitsOversizedSegmentForRecordPurge() throws IOException {
    Operation[] notes = new Operation[70];
    Arrays.setAll(notes, index -> createNote("r" + index, 40_000));
    client.applyPage("north", createPage("c", createState("p1", 1, notes)));
    client.applyPage("north", createPage("c", createChange("p1", 2, createNote("small", 1))));
    client.applyPage("north", createPage("c", createChange("p1", 3, createNote("kept", 1))));

    client.applyPage(
        "north",
        createPage("c", new Event.RemoveRecord("p1", "r2"), new Event.RemoveRecord("p1", "small")));
    Storage storage = client.context.storage;
    storage.completeErasure();

    assertThat(storage.readSegments(storage.load().copies().get(0).id()))
        .extracting(segment -> segment.length)
        .allMatch(byteCount -> byteCount < 1_500_000);
    assertThat(findText(List.of("r1", "r2", "small", "kept"))).containsExactly("r1", "kept");
    assertThat(client.reader.readPatient("p1").records()).hasSize(70);
  }

  @Test
  void keepsOversizedSegmentWithoutPurgedRecord() {
    Operation[] notes = new Operation[70];
    Arrays.setAll(notes, index -> createNote("r" + index, 40_000));
    client.applyPage("north", createPage("c", createState("p1", 1, notes)));
    client.applyPage("north", createPage("c", createChange("p1", 2, createNote("small", 1))));

    client.applyPage("north", createPage("c", new Event.RemoveRecord("p1", "small")));

    Storage storage = client.context.storage;
    assertThat(storage.readSegments(storage.load().copies().get(0).id()))
        .extracting(segment -> segment.length)
        .anyMatch(byteCount -> byteCount > 13_000_000);
  }

  @Test
  void hidesPurgedRecordOfOversizedSegmentAndConfirmsNothingWithoutSpace() throws IOException {
    Operation[] notes = new Operation[70];
    Arrays.setAll(notes, index -> createNote("r" + index, 40_000));
    client.applyPage("north", createPage("c", createState("p1", 1, notes)));
    commitFault = () -> true;

    assertThatThrownBy(
            () -> client.applyPage("north", createPage("c", new Event.RemoveRecord("p1", "r2"))))
        .isInstanceOf(StorageException.class);

    assertThat(client.reader.readPatient("p1").records().keySet()).hasSize(69).doesNotContain("r2");
    assertThat(client.processor.tryEraseRemovedData()).isFalse();
    commitFault = () -> false;
    assertThat(client.processor.tryEraseRemovedData()).isTrue();
    assertThat(findText(List.of("r1", "r2"))).containsExactly("r1");
  }

  @Test
  void appliesSegmentsOfLargePatientInOrderAfterRewrite() {
    Operation[] notes = {createNote("r0", 40_000), createNote("purged", 1)};
    client.applyPage("north", createPage("c", createState("p1", 1, notes)));
    for (int version = 2; version <= 14; version++) {
      client.applyPage(
          "north",
          createPage(
              "c",
              createChange(
                  "p1",
                  version,
                  createNote("r" + version, 200_000),
                  createNote("latest", version),
                  createNote(version == 13 ? "purged" : "kept", 1))));
    }

    client.applyPage("north", createPage("c", new Event.RemoveRecord("p1", "purged")));

    assertThat(client.reader.readPatient("p1").records().keySet()).hasSize(16);
    assertThat(client.reader.readPatient("p1").records().get("latest").get("note"))
        .isEqualTo('"' + "<latest>".repeat(14) + '"');
  }

  @Test
  void keepsAndChangesWritesDuringInterruptedErasure() throws IOException {
    List<LocalWrite> expected = storeWritesAndPurge();
    int[] commitCount = {0};
    commitFault = () -> ++commitCount[0] > 1;
    assertThat(client.processor.tryEraseRemovedData()).isFalse();
    commitFault = () -> false;
    client.close();
    openClient(directory);
    Storage storage = client.context.storage;
    assertThat(storage.load().writes()).isEqualTo(expected);

    storage.begin();
    storage.deleteWrite(expected.remove(0).sequence());
    storage.deleteWrite(expected.remove(expected.size() - 1).sequence());
    storage.putWrite(expected.get(expected.size() - 1));
    storage.commit();
    assertThat(storage.load().writes()).isEqualTo(expected);
    storage.completeErasure();

    assertThat(findText(List.of("purged", "w0", "w29", "w1"))).containsExactly("w1");
    assertThat(storage.load().writes()).isEqualTo(expected);
  }

  @Test
  void purgesRecordOfLargePatientWithoutRewritingOtherRecords() throws IOException {
    for (int version = 1; version <= 20; version++) {
      client.applyPage(
          "north", createPage("c", createChange("p1", version, createNote("r" + version, 40_000))));
    }
    assertThat(client.processor.tryEraseRemovedData()).isTrue();
    Storage storage = client.context.storage;
    assertThat(storage.readSegments(storage.load().copies().get(0).id()))
        .allMatch(segment -> segment.length < 1_500_000);
    commitFault = () -> getJournalBytes() > 2_500_000;

    client.applyPage("north", createPage("c", new Event.RemoveRecord("p1", "r2")));
    storage.completeErasure();

    assertThat(findText(List.of("r1", "r2", "r20"))).containsExactly("r1", "r20");
    assertThat(client.reader.readPatient("p1").records()).hasSize(19);
  }

  @Test
  void erasesWriteThatIsDeletedBeforeItsStatusCall() throws IOException {
    storePatient("p1", 1);
    client.queue.enqueue(Edit.of("p1", createNote("visit", 1)));
    client.applyPage("north", createPage("c", createState("p1", 2)));
    client.context.storage.completeErasure();
    WriteTable writes = client.context.store.getWrites();
    assertThat(writes.listUncheckedWrites()).hasSize(1);

    client.deleteAsApplied(writes.listUncheckedWrites());

    assertThat(client.processor.tryEraseRemovedData()).isTrue();
    assertThat(findText(List.of("visit"))).isEmpty();
  }

  /** Queues writes of 6 MB, purges another patient, and returns the writes. */
  private List<LocalWrite> storeWritesAndPurge() {
    storePatient("p1", 1);
    storePatient("purged", 1);
    for (int index = 0; index < 30; index++) {
      client.queue.enqueue(Edit.of("p1", createNote("w" + index, 40_000)));
    }
    client.close();
    openClient(directory);
    assertThat(client.processor.tryEraseRemovedData()).isTrue();
    purgePatient("purged");
    return client.listWrites();
  }

  private void openClient(Path storeDirectory) {
    directory = storeDirectory;
    client =
        new OfflineClient(
            FaultyDriver.openStorage(directory.resolve("db"), () -> commitFault.getAsBoolean()),
            scheduler);
  }

  private void storePatient(String patient, int repeatCount) {
    client.applyPage(
        "north", createPage(patient, createState(patient, 1, createNote(patient, repeatCount))));
  }

  private void purgePatient(String patient) {
    client.applyPage(
        "north", createPage("c", new Event.RemovePatient(patient, Event.RemoveReason.PURGED)));
  }

  private static Operation createNote(String record, int repeatCount) {
    return Operation.create(
        record, Edit.createTextField("note", ("<" + record + ">").repeat(repeatCount)));
  }

  private boolean saveCrashImage() {
    try {
      crashImage = Files.createTempDirectory(parentDirectory, "store");
      for (File file : directory.toFile().listFiles()) {
        Files.copy(file.toPath(), crashImage.resolve(file.getName()));
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long getJournalBytes() {
    return directory.resolve("db-wal").toFile().length()
        + directory.resolve("db-journal").toFile().length();
  }

  /** Returns those of {@code records} whose note is in a file. */
  private List<String> findText(List<String> records) throws IOException {
    StringBuilder content = new StringBuilder();
    for (File file : directory.toFile().listFiles()) {
      content.append(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1));
    }
    return records.stream().filter(record -> content.indexOf("<" + record + ">") >= 0).toList();
  }
}
