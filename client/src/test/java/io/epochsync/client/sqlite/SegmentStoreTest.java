package io.epochsync.client.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.store.Storage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the stored segments, and the markers in the database's files, with a model. */
@Tag(TestDatabases.PLATFORM_TAG)
final class SegmentStoreTest {
  private static final int COPY_COUNT = 40;
  private static final Pattern MARKER = Pattern.compile("<#\\d+>");

  @TempDir private Path directory;
  private int markerCount;

  @ParameterizedTest
  @ValueSource(ints = {20, 600, 9000})
  void filesHoldExactlyTheLiveSegments(int maxSegmentBytes) throws IOException {
    Random random = new Random(maxSegmentBytes);
    Storage model = new MemoryStorage();
    for (int openCount = 0; openCount < 5; openCount++) {
      try (Storage storage = TestDatabases.openStorage(getFile())) {
        for (int transactionCount = 0; transactionCount < 12; transactionCount++) {
          runRandomTransaction(List.of(model, storage), random, maxSegmentBytes);
          storage.completeErasure();
          Set<String> expectedMarkers = new HashSet<>();
          for (int copyId = 0; copyId < COPY_COUNT; copyId++) {
            assertThat(readTexts(storage, copyId)).isEqualTo(readTexts(model, copyId));
            readTexts(model, copyId).forEach(text -> expectedMarkers.addAll(findMarkers(text)));
          }
          assertThat(findMarkersInFiles()).isEqualTo(expectedMarkers);
        }
      }
    }
  }

  /** Covers the sizes at which a row needs one more overflow page, and a long list of copies. */
  @Test
  void storesNoSegmentByteOnTreePage() throws IOException {
    long segmentBytes = 0;
    try (Storage storage = TestDatabases.openStorage(getFile())) {
      storage.begin();
      for (int size :
          IntStream.of(30, 8188, 16_376)
              .flatMap(size -> IntStream.range(size - 29, size + 9))
              .toArray()) {
        storage.appendSegment(1, encodeText("x".repeat(size)));
        storage.commit();
        storage.begin();
        segmentBytes += size;
      }
      for (int index = 0; index < 2000; index++) {
        storage.appendSegment(index, encodeText("x"));
        segmentBytes++;
      }
      storage.commit();
    }
    byte[] content = Files.readAllBytes(getFile());
    for (int start = 0; start < content.length; start += 8192) {
      // A B-tree page starts with its type, and an overflow page with the next page's number.
      if (content[start] == 0) {
        Arrays.fill(content, start + 4, start + 8192, (byte) 0);
      }
    }
    Files.write(getFile(), content);
    try (SqlConnection connection = TestDatabases.openConnection(getFile())) {
      List<byte[]> packs = connection.query("SELECT segments FROM pack", row -> row.getBytes(1));
      assertThat(packs.stream().mapToLong(pack -> pack.length).sum()).isGreaterThan(segmentBytes);
      assertThat(packs).allMatch(pack -> Arrays.equals(pack, new byte[pack.length]));
    }
  }

  /** Android's cursor window has 2 MiB. */
  @ParameterizedTest
  @ValueSource(ints = {(1 << 20) - 5, 1 << 20, 9 << 20})
  void readsLargeSegment(int segmentBytes) {
    byte[] segment = new byte[segmentBytes];
    new Random(1).nextBytes(segment);
    try (Storage storage = TestDatabases.openStorage(getFile())) {
      commitSegment(storage, segment);
      assertThat(storage.readSegments(1)).containsExactly(segment);
    }
  }

  @Test
  void continuesAfterSqliteReportsFullDisk() throws SQLException {
    SqliteDriver driver = TestDatabases.getDriverFactory().openDatabase(getFile());
    try (Storage storage = SqliteStorage.open(getFile(), file -> driver)) {
      commitSegment(storage, encodeText("first"));
      driver.executeStatement("PRAGMA max_page_count = 64");
      assertThatThrownBy(() -> commitSegment(storage, new byte[1 << 20]))
          .hasMessageContaining("disk is full");
      storage.rollback();
      commitSegment(storage, encodeText("second"));
      assertThat(readTexts(storage, 1)).containsExactly("first", "second");
    }
  }

  @Test
  void smallTransactionsSharePages() throws IOException {
    try (Storage storage = TestDatabases.openStorage(getFile())) {
      for (int copyId = 0; copyId < 200; copyId++) {
        storage.begin();
        storage.appendSegment(copyId, new byte[100]);
        storage.commit();
      }
    }
    assertThat(Files.size(getFile())).isLessThan(128 << 10);
  }

  @Test
  void shrinksFileAfterMostOfItIsErased() throws IOException {
    try (Storage storage = TestDatabases.openStorage(getFile())) {
      storage.begin();
      storage.appendSegment(1, new byte[2 << 20]);
      storage.commit();
      storage.begin();
      storage.deleteSegments(1);
      storage.requestErasure();
      storage.commit();
      storage.completeErasure();
      assertThat(Files.size(getFile())).isLessThan(128 << 10);
    }
  }

  private void runRandomTransaction(List<Storage> storages, Random random, int maxSegmentBytes) {
    storages.forEach(Storage::begin);
    storages.forEach(Storage::requestErasure);
    for (int count = random.nextInt(200); count > 0; count--) {
      int copyId = random.nextInt(COPY_COUNT);
      if (random.nextInt(15) == 0) {
        assertThat(readTexts(storages.get(1), copyId))
            .isEqualTo(readTexts(storages.get(0), copyId));
        storages.forEach(storage -> storage.deleteSegments(copyId));
      } else {
        byte[] segment = encodeText(createMarkedText(random.nextInt(maxSegmentBytes)));
        storages.forEach(storage -> storage.appendSegment(copyId, segment));
      }
    }
    storages.forEach(random.nextInt(6) == 0 ? Storage::rollback : Storage::commit);
  }

  private static void commitSegment(Storage storage, byte[] segment) {
    storage.begin();
    storage.appendSegment(1, segment);
    storage.commit();
  }

  private String createMarkedText(int minLength) {
    String marker = "<#" + ++markerCount + ">";
    return marker.repeat(minLength / marker.length() + 1);
  }

  private Path getFile() {
    return directory.resolve("tablet.db");
  }

  private Set<String> findMarkersInFiles() throws IOException {
    Set<String> markers = new HashSet<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        markers.addAll(findMarkers(Files.readString(file, StandardCharsets.ISO_8859_1)));
      }
    }
    return markers;
  }

  private static Set<String> findMarkers(String text) {
    return MARKER.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private static List<String> readTexts(Storage storage, long copyId) {
    return storage.readSegments(copyId).stream()
        .map(segment -> new String(segment, StandardCharsets.ISO_8859_1))
        .toList();
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
