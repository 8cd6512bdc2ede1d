package io.epochsync.client;

import static io.epochsync.client.Pages.INITIAL_SYNC;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.sqlite.TestDatabases;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.StoreKeyException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag(TestDatabases.PLATFORM_TAG)
final class EncryptedStoreTest {
  private static final byte[] KEY =
      "0123456789abcdef0123456789abcdef".getBytes(StandardCharsets.UTF_8);

  private final ManualScheduler scheduler = new ManualScheduler();
  @TempDir private Path directory;
  private Path file;

  @BeforeEach
  void createStore() {
    file = directory.resolve("client.db");
    try (OfflineClient client = openClient()) {
      client.applyPage(
          "north",
          createPage(
              "c1",
              INITIAL_SYNC,
              createState("p1", 1, createNote("chart", "secret chart")),
              createState("p2", 1, createNote("chart", "secret ".repeat(10_000)))));
      client.queue.enqueue(Edit.of("p1", createNote("visit", "secret visit")));
    }
  }

  @Test
  void storesNoText() throws IOException {
    assertThat(readFiles().toString()).contains("north").doesNotContain("secret", "chart", "visit");
  }

  @Test
  void encryptsPendingAttachment() throws IOException {
    byte[] bytes = "secret pixels ".repeat(90_000).getBytes(StandardCharsets.UTF_8);
    try (OfflineClient client = openClient()) {
      client.queue.enqueue(
          Edit.of("p1", createNote("photo", "wound"))
              .withAttachment(new Attachment("photo", "image/png", bytes)));
    }

    assertThat(readFiles().toString()).doesNotContain("secret pixels", "photo");
    try (OfflineClient client = openClient()) {
      PendingUploads uploads = new PendingUploads(client.context);
      assertThat(uploads.readBytes(uploads.listUploads().get(0))).isEqualTo(bytes);
    }
  }

  @Test
  void keepsQueueAfterWrongAndMissingKey() throws IOException {
    Map<String, String> expectedFiles = readFiles();

    assertThatThrownBy(() -> TestDatabases.openEncryptedStorage(file, new byte[32]))
        .isInstanceOf(StoreKeyException.class)
        .hasMessage("invalid_key: encryptionKey is not the key of the store");
    assertThatThrownBy(() -> TestDatabases.openStorage(file)).isInstanceOf(StoreKeyException.class);

    assertThat(readFiles()).isEqualTo(expectedFiles);
    try (OfflineClient client = openClient()) {
      assertThat(client.listWrites()).singleElement().matches(write -> write.isQueued());
      assertThat(client.reader.readPatient("p1").records())
          .isEqualTo(
              Map.of(
                  "chart",
                  Map.of("note", "\"secret chart\""),
                  "visit",
                  Map.of("note", "\"secret visit\"")));
    }
  }

  @Test
  void refusesKeyForStoreWithoutOne() {
    Path plainFile = directory.resolve("plain.db");
    TestDatabases.openStorage(plainFile).close();
    assertThatThrownBy(() -> TestDatabases.openEncryptedStorage(plainFile, KEY))
        .isInstanceOf(StoreKeyException.class);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TestDatabases.openEncryptedStorage(file, new byte[16]));
  }

  @Test
  void refusesMovedRows() {
    TestDatabases.executeSql(file, "UPDATE pack SET id = id + 100");
    try (OfflineClient client = openClient()) {
      assertThatThrownBy(() -> client.reader.readPatient("p2"))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("is corrupt");
    }
  }

  @Test
  void erasesCiphertextOfPurgedPatient() throws IOException {
    String content = readFiles().get("client.db");
    try (OfflineClient client = openClient()) {
      client.applyPage(
          "north", createPage("c2", new Event.RemovePatient("p2", Event.RemoveReason.PURGED)));
      client.processor.eraseRemovedData();
      assertThat(client.reader.readPatient("p1").records()).containsOnlyKeys("chart", "visit");
    }
    assertThat(
            countNonZeroBytes(content) - countNonZeroBytes(String.join("", readFiles().values())))
        .isGreaterThan(69_000);
  }

  @Test
  void keepsKeyAfterWipe() {
    try (OfflineClient client = openClient()) {
      new StoreWiper(client.context, client.reader, client.queue).wipeStore();
    }
    assertThatThrownBy(() -> TestDatabases.openStorage(file)).isInstanceOf(StoreKeyException.class);
    try (OfflineClient client = openClient()) {
      assertThat(client.listWrites()).isEmpty();
    }
  }

  private OfflineClient openClient() {
    return new OfflineClient(TestDatabases.openEncryptedStorage(file, KEY), scheduler);
  }

  private static Operation createNote(String record, String text) {
    return Operation.create(record, Edit.createTextField("note", text));
  }

  private static long countNonZeroBytes(String content) {
    return content.chars().filter(character -> character != 0).count();
  }

  private Map<String, String> readFiles() throws IOException {
    Map<String, String> contents = new TreeMap<>();
    for (File sibling : directory.toFile().listFiles()) {
      contents.put(
          sibling.getName(), Files.readString(sibling.toPath(), StandardCharsets.ISO_8859_1));
    }
    return contents;
  }
}
