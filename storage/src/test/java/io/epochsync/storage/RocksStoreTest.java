package io.epochsync.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.RowChunk;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.StoreContract;
import io.epochsync.core.store.StoreProvider;
import io.epochsync.core.testing.SyncRecorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RocksStoreTest extends StoreContract {
  @TempDir Path directory;

  @Override
  protected StoreProvider openProvider() {
    return RocksStoreProvider.open(directory);
  }

  /** Closing drops the memtables. */
  @Override
  protected void crashProvider() {
    provider.close();
  }

  @Override
  protected boolean isOnDisk(String value) {
    for (Path file : listFiles("")) {
      try {
        if (Files.readString(file, ISO_8859_1).contains(value)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        return isOnDisk(value); // A compaction replaced the file.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return false;
  }

  @Test
  void syncsTheEntryOfANewDirectory(@TempDir Path parent) throws Exception {
    assertThat(
            SyncRecorder.listSyncedPaths(
                () -> RocksStoreProvider.open(parent.resolve("data/store")).close()))
        .contains(parent, parent.resolve("data"));
  }

  @Test
  void erasureWaitsForAScanThatKeepsOldFilesOpen() throws Exception {
    writeRows(store, "a", "deleted-value");
    writeRows(provider.openStore(2), "a", "other group");
    store.sync();
    writeRows(store, "a", null);
    var erasure = new CompletableFuture<Void>();
    provider
        .openStore(2)
        .scanPrefix(
            new byte[0],
            (_, _) -> {
              erasure.completeAsync(
                  () -> {
                    store.prepareErasure().run();
                    return null;
                  });
              assertThatThrownBy(() -> erasure.get(1, SECONDS))
                  .isInstanceOf(TimeoutException.class);
              assertThat(isOnDisk("deleted-value")).isTrue();
            });
    erasure.get();
    assertThat(isOnDisk("deleted-value")).isFalse();
  }

  /** Unlike an iterator, a get that is the last user of a replaced file does not delete it. */
  @Test
  void erasureFinishesAfterAGetHasKeptAnOldFileOpen() throws Exception {
    writeRows(store, "large", "x".repeat(2_000_000));
    try (ExecutorService readers = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 4; index++) {
        readers.execute(
            () -> {
              while (!readers.isShutdown()) {
                store.get(encode("large"));
                LockSupport.parkNanos(500_000); // Leaves CPU time to the low-priority compaction.
              }
            });
      }
      for (int round = 0; round < 20; round++) {
        writeRows(store, "small", "value " + round);
        CompletableFuture.runAsync(() -> store.prepareErasure().run()).get(60, SECONDS);
      }
    }
    assertThat(isOnDisk("value 18")).isFalse();
  }

  @Test
  void erasesValuesFromManyFlushesWhileOtherGroupsWrite() {
    var otherWrites =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 100; index++) {
                writeRows(provider.openStore(index % 2 * 2), "k" + index, "x".repeat(50_000));
                provider.openStore(index % 2 * 2).sync();
              }
            });
    for (int round = 0; round < 4; round++) {
      for (int index = 0; index < 12; index++) {
        writeRows(store, "key" + index % 3, "old-value " + index);
        store.sync();
      }
      writeRows(store, "key0", null, "key1", "new", "key2", null);
      store.prepareErasure().run();
      assertThat(isOnDisk("old-value")).isFalse();
    }
    otherWrites.join();
  }

  @Test
  void erasureRewritesNoFileOfAnotherGroupOrOfAnErasedOne() {
    writeRows(provider.openStore(2), "a", "other group", "\377a", "other group");
    provider.openStore(2).prepareErasure().run();
    List<Path> otherFiles = listFiles(".sst");
    writeRows(store, "a", "deleted-value", "b", "1");
    store.sync();
    writeRows(store, "a", null);

    store.prepareErasure().run();

    List<Path> files = listFiles(".sst");
    assertThat(files).containsAll(otherFiles).hasSize(otherFiles.size() + 1);
    store.prepareErasure().run();
    assertThat(listFiles(".sst")).containsExactlyInAnyOrderElementsOf(files);
  }

  @Test
  void preparedErasuresFlushOnceAlthoughWritesContinue() {
    Store other = provider.openStore(2);
    writeRows(other, "a", "deleted-value");
    other.sync();
    writeRows(other, "a", "1");
    writeRows(store, "a", "1");
    Runnable firstErasure = store.prepareErasure();
    Runnable secondErasure = other.prepareErasure();

    firstErasure.run();
    writeRows(other, "b", "later-value");
    secondErasure.run();

    assertThat(isOnDisk("deleted-value")).isFalse();
    assertThat(isOnDisk("later-value")).isFalse();
  }

  /** The flushes exceed the limit of level 0 several times, so they end only if it is merged. */
  @Test
  void keepsTheNewestRowsThroughAllKindsOfCompaction() {
    Random random = new Random(1);
    List<Map<String, String>> expected = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
    expected.getLast().put("base", "x".repeat(400_000));
    writeRows(provider.openStore(2), "base", expected.getLast().get("base"));
    for (int index = 0; index < 4 * Compactor.MAX_LEVEL_ZERO_FILE_COUNT; index++) {
      int group = random.nextInt(expected.size());
      String key = (random.nextBoolean() ? "" : "\377") + random.nextInt(20);
      String value = random.nextInt(4) == 0 ? null : (index + " ").repeat(500);
      writeRows(provider.openStore(group), key, value);
      expected.get(group).compute(key, (_, _) -> value);
      provider.openStore(group).sync();
      if (index == 70) {
        provider.destroyStore(1);
        expected.get(1).clear();
      }
    }
    crashAndRestart();

    for (int group = 0; group < expected.size(); group++) {
      assertThat(readRows(provider.openStore(group))).isEqualTo(expected.get(group));
    }
  }

  /** The Bloom filters have the first 9 bytes of each key. */
  @Test
  void scansAndErasesAcrossFilesWithPrefixesOfEveryLength() {
    List<String> keys = List.of("patient", "patient-1", "patient-1a", "patient-1b", "patient-2a");
    writeRows(store, "patient-1c", "deleted-value");
    for (String key : keys) {
      writeRows(store, key, "1");
      store.sync();
    }
    writeRows(store, "patient-1c", null);

    for (String prefix : List.of("", "patient-", "patient-1", "patient-1b", "patient-3")) {
      List<String> scannedKeys = new ArrayList<>();
      store.scanPrefix(encode(prefix), (key, _) -> scannedKeys.add(decode(key)));
      assertThat(scannedKeys)
          .isEqualTo(keys.stream().filter(key -> key.startsWith(prefix)).toList());
    }
    store.prepareErasure().run();
    assertThat(isOnDisk("deleted-value")).isFalse();
  }

  @Test
  void finishesAnInterruptedDestroyAtTheNextStart() {
    writeRows(store, "a", "destroyed-value");
    store.sync();
    ((RocksStore) store).destroy();
    writeRows(provider.openStore(2), "a", "other group");
    provider.openStore(2).sync();
    assertThat(isOnDisk("destroyed-value")).isTrue();
    crashAndRestart();
    assertThat(isOnDisk("destroyed-value")).isFalse();
    assertThat(readRows(provider.openStore(2))).hasSize(1);
  }

  @Test
  void reportsAFlippedBitAndReplacesTheDatabaseAtTheNextStart() throws IOException {
    writeRows(store, "a", "x".repeat(100_000), "b", "damaged-value");
    store.sync();
    provider.close();
    Path file = listFiles(".sst").getFirst();
    byte[] content = Files.readAllBytes(file);
    content[decode(content).indexOf("damaged-value")] ^= 1;
    Files.write(file, content);
    openStore();
    assertThatThrownBy(() -> store.get(encode("b"))).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> readRows(store)).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(store.openSnapshot()::readChunk).isInstanceOf(CorruptStoreException.class);

    provider.close();
    assertThatThrownBy(this::openProvider).isInstanceOf(CorruptStoreException.class);
    try (RocksStoreProvider replacement = RocksStoreProvider.openOrReplace(file.getParent())) {
      Path quarantine = Path.of(file.getParent() + "-corrupt");
      assertThat(listFiles(".sst")).isEmpty();
      assertThat(quarantine.resolve(file.getFileName())).hasBinaryContent(content);
      replacement.openStore(0).prepareErasure().run();
      assertThat(quarantine).doesNotExist();
    }
  }

  @Test
  void exportOutlastsMoreOverwrittenRowsThanASmallHeapHolds() {
    String value = "x".repeat(1 << 20);
    int rowCount = 260;
    IntStream.range(0, rowCount).forEach(index -> writeRows(store, "key" + index, value));
    List<Integer> lengths = new ArrayList<>();
    try (Store.Snapshot snapshot = store.openSnapshot()) {
      IntStream.range(0, rowCount).forEach(index -> writeRows(store, "key" + index, null));
      assertThat(listFiles("")).noneMatch(file -> file.toString().contains("spill"));
      for (byte[] chunk = snapshot.readChunk(); chunk.length > 0; chunk = snapshot.readChunk()) {
        RowChunk.visitRows(chunk, (_, row) -> lengths.add(row.length));
      }
    }
    assertThat(lengths).hasSize(rowCount).containsOnly(value.length());
  }

  @Test
  void reportsAMissingFile() throws IOException {
    writeRows(store, "a", "1");
    store.sync();
    provider.close();
    for (String suffix : List.of(".sst", "CURRENT")) {
      Path file = listFiles(suffix).getFirst();
      byte[] content = Files.readAllBytes(file);
      Files.delete(file);
      assertThatThrownBy(this::openProvider).isInstanceOf(CorruptStoreException.class);
      Files.write(file, content);
    }
  }

  @Test
  void reportsAMissingManifest() throws IOException {
    writeRows(store, "a", "1");
    store.sync();
    provider.close();
    Files.delete(directory.resolve(Files.readString(directory.resolve("CURRENT")).strip()));
    assertThatThrownBy(this::openProvider).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void reportsATruncatedManifestAndKeepsTheTableFiles() throws IOException {
    writeRows(store, "a", "1");
    store.sync();
    writeRows(store, "b", "2");
    store.sync();
    provider.close();
    Path manifest = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    byte[] content = Files.readAllBytes(manifest);
    List<Path> tableFiles = listFiles(".sst");
    // The last record, which follows that of the flush, lists no file.
    for (int length = 0; ; length += 11) {
      Files.write(manifest, Arrays.copyOf(content, Math.min(length, content.length)));
      Throwable refusal = catchThrowable(this::openStore);
      if (refusal == null) {
        break;
      }
      assertThat(length).isLessThan(content.length);
      assertThat(refusal).isInstanceOf(CorruptStoreException.class);
      assertThat(listFiles(".sst")).containsExactlyInAnyOrderElementsOf(tableFiles);
    }
    assertThat(readRows(store)).containsOnlyKeys("a", "b");
  }

  @Test
  void reportsEachMissingOrTruncatedTableAmongMany() throws IOException {
    int groupCount = 40;
    for (int group = 0; group < groupCount; group++) {
      writeRows(provider.openStore(group), "a", "1");
      provider.openStore(group).prepareErasure().run();
    }
    provider.close();
    List<Path> files = listFiles(".sst");
    assertThat(files).hasSizeGreaterThanOrEqualTo(groupCount);
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      Files.delete(file);
      assertThatThrownBy(this::openProvider).isInstanceOf(CorruptStoreException.class);
      Files.write(file, Arrays.copyOf(content, content.length - 1));
      assertThatThrownBy(this::openProvider).isInstanceOf(CorruptStoreException.class);
      Files.write(file, content);
    }
    openStore();
  }

  @Test
  void refusesADirectoryThatIsInUse() {
    assertThatThrownBy(this::openProvider)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("lock");
  }

  @Test
  void blocksWhileTheDiskIsFullAndThenLosesNothing() throws Exception {
    provider.close();
    String mountPoint = directory.toString();
    assumeTrue(
        runCommand("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", mountPoint),
        "mounting a small file system needs root");
    try {
      openStore();
      writeRows(store, "before", "overwritten-value");
      store.sync();
      Path filler = directory.resolve("filler");
      for (int round = 0; round < 2; round++) {
        // The first round leaves no space. The second one fails in the middle of a file.
        long fillerBytes = Files.getFileStore(directory).getUsableSpace() - round * 500_000L;
        assertThat(runCommand("fallocate", "-l", "" + fillerBytes, filler.toString())).isTrue();
        writeRows(store, "before", "1", "first" + round, "x".repeat(2_000_000));
        var sync = CompletableFuture.runAsync(store::sync);
        assertThatThrownBy(() -> sync.get(1, SECONDS)).isInstanceOf(TimeoutException.class);
        String key = "second" + round;
        var write = CompletableFuture.runAsync(() -> writeRows(store, key, "2"));
        var erasure = CompletableFuture.runAsync(() -> store.prepareErasure().run());
        assertThatThrownBy(() -> write.get(1, SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(store.get(encode("first" + round))).hasSize(2_000_000);
        Files.delete(filler);
        CompletableFuture.allOf(sync, write, erasure).get();
        store.sync();
      }
      assertThat(isOnDisk("overwritten-value")).isFalse();
      assertCompactionWaitsForSpace(filler);
      crashAndRestart();
      assertThat(readRows(store).keySet())
          .containsExactly("before", "first0", "first1", "second0", "second1");
    } finally {
      provider.close();
      assertThat(runCommand("umount", "-l", mountPoint)).isTrue();
    }
  }

  /** Nothing is left to flush, so a compaction fails first, and RocksDB refuses its repeats. */
  private void assertCompactionWaitsForSpace(Path filler) throws Exception {
    for (String value : List.of("compacted-value", "2")) {
      writeRows(store, "before", value);
      store.sync();
    }
    long fillerBytes = Files.getFileStore(directory).getUsableSpace() - 500_000;
    assertThat(runCommand("fallocate", "-l", "" + fillerBytes, filler.toString())).isTrue();
    var erasure = CompletableFuture.runAsync(() -> store.prepareErasure().run());
    assertThatThrownBy(() -> erasure.get(3, SECONDS)).isInstanceOf(TimeoutException.class);
    Files.delete(filler);
    erasure.get();
    assertThat(isOnDisk("compacted-value")).isFalse();
  }

  private List<Path> listFiles(String suffix) {
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean runCommand(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
