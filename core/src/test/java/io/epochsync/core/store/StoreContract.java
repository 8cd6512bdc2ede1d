package io.epochsync.core.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link StoreProvider} must do. Strings hold one byte per character. */
public abstract class StoreContract {
  protected StoreProvider provider;
  protected Store store;

  /** Opens the provider on this test's disk. */
  protected abstract StoreProvider openProvider();

  /** Ends the provider as a power loss would. */
  protected abstract void crashProvider();

  protected abstract boolean isOnDisk(String value);

  @BeforeEach
  protected void openStore() {
    provider = openProvider();
    store = provider.openStore(1);
  }

  @AfterEach
  protected void closeProvider() {
    provider.close();
  }

  protected void crashAndRestart() {
    crashProvider();
    openStore();
  }

  @Test
  void appliesTheWritesOfABatchInOrder() {
    writeRows(store, "a", "1", "b", "2", "a", null, "b", "3", "c", null, "c", "");
    assertThat(store.get(encode("a"))).isNull();
    assertThat(store.get(encode("b"))).isEqualTo(encode("3"));
    assertThat(store.get(encode("c"))).isEmpty();
  }

  /** The prefixes have the length of a patient's, and the rows end up in many files. */
  @Test
  void deletesAndErasesPrefixesInOrderWithOtherWrites() {
    Random random = new Random(1);
    Map<String, String> expected = new TreeMap<>();
    writeRows(store, "patient-0", "deleted-value");
    for (int round = 0; round < 60; round++) {
      RowBatch batch = new RowBatch();
      for (int index = 0; index < 12; index++) {
        String prefix = "patient-" + random.nextInt(10);
        if (random.nextInt(8) == 0) {
          batch.deletePrefix(encode(prefix));
          expected.keySet().removeIf(key -> key.startsWith(prefix));
        } else {
          String key = prefix + "/" + random.nextInt(100);
          batch.put(encode(key), encode("round " + round));
          expected.put(key, "round " + round);
        }
      }
      store.write(batch);
      for (int patient = 1; patient < 10; patient++) {
        String prefix = "patient-" + patient;
        assertThat(scanKeys(prefix))
            .isEqualTo(expected.keySet().stream().filter(key -> key.startsWith(prefix)).toList());
      }
      store.sync();
    }
    store.prepareErasure().run();
    assertThat(isOnDisk("deleted-value")).isFalse();
    assertThat(readRows(store)).isEqualTo(expected);
  }

  @Test
  void scansAPrefixInUnsignedOrder() {
    writeRows(store, "a\377", "", "a\200", "", "a\1", "", "a", "", "b", "", "\377\377", "", "", "");
    assertThat(scanKeys("a")).containsExactly("a", "a\1", "a\200", "a\377");
    assertThat(scanKeys("a\377")).containsExactly("a\377");
    assertThat(scanKeys("\377")).containsExactly("\377\377");
    assertThat(scanKeys("")).hasSize(7);
  }

  @Test
  void scanDoesNotSeeLaterWrites() {
    writeRows(store, "a", "old", "b", "old");
    List<String> values = new ArrayList<>();
    store.scanPrefix(
        new byte[0],
        (_, value) -> {
          values.add(decode(value));
          writeRows(store, "b", "new", "c", "new");
        });
    assertThat(values).containsExactly("old", "old");
  }

  @Test
  void keepsGroupsSeparate() {
    List<Integer> groupIds = List.of(-1, 0, 255, 256, 4095, Integer.MAX_VALUE);
    groupIds.forEach(id -> writeRows(provider.openStore(id), "key", "value " + id));
    groupIds.forEach(id -> provider.openStore(id).sync());
    crashAndRestart();
    for (int id : groupIds) {
      assertThat(readRows(provider.openStore(id))).isEqualTo(Map.of("key", "value " + id));
    }
    assertThat(readRows(store)).isEmpty();
  }

  @Test
  void crashKeepsSyncedBatchesAndDropsOnlyWholeLaterOnes() {
    for (int round = 0; round < 5; round++) {
      for (int index = 0; index < 20; index++) {
        writeRows(store, "first", "" + index, "last", "" + index, round + "/" + index, "");
        if (index == 9) {
          store.sync();
        }
      }
      crashAndRestart();
      Map<String, String> rows = readRows(store);
      int lastIndex = Integer.parseInt(rows.get("last"));
      assertThat(lastIndex).isGreaterThanOrEqualTo(9).hasToString(rows.get("first"));
      assertThat(scanKeys(round + "/")).hasSize(lastIndex + 1);
    }
  }

  @Test
  void erasesDeletedAndOverwrittenValues() {
    writeRows(store, "a", "deleted-value", "b", "overwritten-value", "c", "current-value");
    store.sync();
    writeRows(store, "a", null, "b", "new-value");
    try (var _ = provider.openStore(2).openSnapshot()) {
      assertThat(isOnDisk("deleted-value")).isTrue();
      assertThat(isOnDisk("overwritten-value")).isTrue();
      store.prepareErasure().run();
      assertThat(isOnDisk("deleted-value")).isFalse();
      assertThat(isOnDisk("overwritten-value")).isFalse();
    }
    crashAndRestart();
    assertThat(readRows(store)).isEqualTo(Map.of("b", "new-value", "c", "current-value"));
  }

  @Test
  void erasesShortLivedRowsAfterADeletionAnImportAndADestroy() {
    writeRows(store, "\377a", "deleted-value", "\377b", "replaced-value");
    store.sync();
    writeRows(store, "\377a", null);
    store.prepareErasure().run();
    assertThat(isOnDisk("deleted-value")).isFalse();

    beginImport("\377c", "interrupted-value");
    writeRows(store, "\377d", "1");
    store.sync();
    crashAndRestart();
    beginImport("\377e", "destroyed-value").commit();
    store.prepareErasure().run();
    assertThat(readRows(store)).containsOnlyKeys("\377e");
    assertThat(isOnDisk("replaced-value")).isFalse();
    assertThat(isOnDisk("interrupted-value")).isFalse();

    provider.destroyStore(1);
    assertThat(isOnDisk("destroyed-value")).isFalse();
  }

  @Test
  void exportIsUnaffectedByWritesAndErasureBetweenChunks() {
    Random random = new Random(1);
    writeRandomRows(random, 600);
    Map<String, String> expected = readRows(store);
    Store destination = provider.openStore(2);
    Store.Import rowImport = destination.beginImport();
    int chunkCount = 0;
    try (Store.Snapshot snapshot = store.openSnapshot()) {
      byte[] chunk;
      do {
        writeRandomRows(random, 150);
        store.prepareErasure().run();
        chunk = snapshot.readChunk();
        assertThat(chunk.length).isLessThan(1_200_000);
        rowImport.writeChunk(chunk);
        chunkCount++;
      } while (chunk.length > 0);
    }
    rowImport.commit();
    assertThat(chunkCount).isGreaterThan(4);
    assertThat(readRows(destination).equals(expected)).as("imported rows are equal").isTrue();
  }

  @Test
  void exportSplitsRowsThatExceedAChunk() {
    writeRows(store, "a", "1", "b", "0123456".repeat(500_000), "c", "x".repeat(2 << 20), "d", "2");
    Map<String, String> expected = readRows(store);
    Store.Import rowImport = provider.openStore(2).beginImport();
    try (Store.Snapshot snapshot = store.openSnapshot()) {
      writeRows(store, "c", null);
      for (byte[] chunk = snapshot.readChunk(); chunk.length > 0; chunk = snapshot.readChunk()) {
        assertThat(chunk.length).isLessThan(1_200_000);
        rowImport.writeChunk(chunk);
        writeRows(store, "b", "overwritten");
      }
    }
    rowImport.commit();
    assertThat(readRows(provider.openStore(2)).equals(expected))
        .as("imported rows are equal")
        .isTrue();
  }

  @Test
  void listsTheGroupsThatHaveRows() {
    writeRows(provider.openStore(2), "\377a", "1");
    writeRows(provider.openStore(3), "a", "1");
    writeRows(provider.openStore(4), "a", "1");
    provider.destroyStore(3);
    assertThat(provider.listGroups()).containsExactlyInAnyOrder(2, 4);
  }

  @Test
  void importIsInvisibleUntilItsCommitAndThenDurable() {
    writeRows(store, "old", "replaced-value");
    Store.Import rowImport = beginImport("new", "2");
    Store.Snapshot snapshot = store.openSnapshot();
    assertThat(readRows(store)).containsOnlyKeys("old");
    rowImport.commit();
    rowImport.abort();
    assertThat(readRows(store)).containsOnlyKeys("new");
    assertThatIllegalStateException().isThrownBy(snapshot::readChunk);
    assertThatIllegalStateException().isThrownBy(rowImport::commit);
    crashAndRestart();
    assertThat(readRows(store)).containsOnlyKeys("new");
    store.prepareErasure().run();
    assertThat(isOnDisk("replaced-value")).isFalse();
  }

  @Test
  void abortedAndInterruptedImportsLeaveNothing() {
    beginImport("interrupted", "interrupted-value");
    beginImport("aborted", "aborted-value").abort();
    writeRows(store, "old", "1");
    store.sync();
    crashAndRestart();
    assertThat(readRows(store)).containsOnlyKeys("old");
    beginImport("new", "2").commit();
    assertThat(readRows(store)).containsOnlyKeys("new");
    store.prepareErasure().run();
    assertThat(isOnDisk("interrupted-value")).isFalse();
    assertThat(isOnDisk("aborted-value")).isFalse();
  }

  @Test
  void readsNeverMissARowWhileImportsReplaceIt() {
    writeRows(store, "key", "value");
    var imports =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 40; index++) {
                beginImport("key", "value").commit();
              }
            });
    do {
      assertThat(store.get(encode("key"))).isNotNull();
      assertThat(scanKeys("k")).hasSize(1);
    } while (!imports.isDone());
    imports.join();
  }

  @Test
  void destroyErasesOneGroupAndInvalidatesItsStore() {
    beginImport("a", "destroyed-value").commit();
    Store.Import staleImport = beginImport("b", "staged-value");
    writeRows(provider.openStore(2), "a", "other group");
    provider.openStore(2).sync();
    provider.destroyStore(1);
    assertThat(isOnDisk("destroyed-value")).isFalse();
    assertThat(isOnDisk("staged-value")).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> store.get(encode("a")));
    assertThatIllegalStateException().isThrownBy(() -> writeRows(store, "a", "1"));
    assertThatIllegalStateException().isThrownBy(staleImport::commit);
    crashAndRestart();
    assertThat(readRows(store)).isEmpty();
    assertThat(readRows(provider.openStore(2))).containsOnlyKeys("a");
  }

  @Test
  void refusesCallsAfterClose() {
    provider.close();
    assertThatIllegalStateException().isThrownBy(() -> store.get(encode("a")));
    assertThatIllegalStateException().isThrownBy(store::sync);
  }

  private Store.Import beginImport(String key, String value) {
    RowChunk chunk = new RowChunk();
    chunk.addRow(encode(key), encode(value));
    Store.Import rowImport = store.beginImport();
    rowImport.writeChunk(chunk.takeBytes());
    return rowImport;
  }

  private void writeRandomRows(Random random, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      String value = random.nextInt(4) == 0 ? null : (random.nextLong() + " ").repeat(1000);
      writeRows(store, (random.nextBoolean() ? "" : "\377") + random.nextInt(300), value);
    }
    RowBatch batch = new RowBatch();
    batch.deletePrefix(encode((random.nextBoolean() ? "" : "\377") + random.nextInt(10, 30)));
    store.write(batch);
  }

  private List<String> scanKeys(String prefix) {
    List<String> keys = new ArrayList<>();
    store.scanPrefix(encode(prefix), (key, _) -> keys.add(decode(key)));
    return keys;
  }

  /** Writes one batch of alternating keys and values. A null value deletes its key. */
  protected static void writeRows(Store store, String... keysAndValues) {
    RowBatch batch = new RowBatch();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      if (keysAndValues[index + 1] == null) {
        batch.delete(encode(keysAndValues[index]));
      } else {
        batch.put(encode(keysAndValues[index]), encode(keysAndValues[index + 1]));
      }
    }
    store.write(batch);
  }

  protected static Map<String, String> readRows(Store store) {
    Map<String, String> rows = new TreeMap<>();
    store.scanPrefix(new byte[0], (key, value) -> rows.put(decode(key), decode(value)));
    return rows;
  }

  protected static byte[] encode(String text) {
    return text.getBytes(ISO_8859_1);
  }

  protected static String decode(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
