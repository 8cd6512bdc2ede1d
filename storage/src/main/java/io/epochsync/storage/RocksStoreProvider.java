package io.epochsync.storage;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.StoreProvider;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stores of one node, in one RocksDB. Thread-safe.
 *
 * <p>While the disk is full, writes and syncs block and reads work. Any other I/O error is an
 * {@link UncheckedIOException}, after which the node must stop. A process crash loses unsynced
 * batches just as a power loss does.
 */
public final class RocksStoreProvider implements StoreProvider {
  private static final Logger logger = LoggerFactory.getLogger(RocksStoreProvider.class);
  private static final int MAX_OPEN_FILES = 4_096;

  private final Database database;
  private final VolumeProbe volume;
  private final Map<Integer, RocksStore> stores = new HashMap<>();
  private volatile boolean isInStorm;

  /** Held from a destroy to the removal of its marker, which a second destroy must not lose. */
  private final Object destroyLock = new Object();

  private RocksStoreProvider(Database database) {
    this.database = database;
    volume = new VolumeProbe(database.getDirectory());
  }

  /** Returns the part of {@code heapBytes} that the open snapshots of a process can take. */
  public static long computeSnapshotBytes(long heapBytes) {
    return heapBytes / 16;
  }

  /**
   * Returns the most table files that are open at once: a quarter of the process's limit, up to
   * 4,096.
   */
  public static int getOpenFileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(MAX_OPEN_FILES, system.getMaxFileDescriptorCount() / 4)
        : MAX_OPEN_FILES;
  }

  /**
   * Opens or creates the database in {@code directory}, and finishes interrupted work.
   *
   * @throws CorruptStoreException if a file is damaged or missing
   */
  public static RocksStoreProvider open(Path directory) {
    RocksStoreProvider provider = new RocksStoreProvider(Database.open(directory));
    try {
      provider.deleteUnusedGenerations();
      provider.finishInterruptedDestroys();
    } catch (RuntimeException e) {
      provider.close();
      throw e;
    }
    return provider;
  }

  /** Like {@link #open}, but replaces a corrupt database with an empty one for peers to refill. */
  public static RocksStoreProvider openOrReplace(Path directory) {
    try {
      return open(directory);
    } catch (CorruptStoreException e) {
      Path quarantineDirectory = new Quarantine(directory).moveDatabase();
      logger.error(
          "The store was moved to {}, and its replicas are rebuilt from their peers: {}",
          quarantineDirectory,
          e.getMessage());
      return open(directory);
    }
  }

  @Override
  public Store openStore(int groupId) {
    synchronized (stores) {
      database.checkOpen();
      return stores.computeIfAbsent(groupId, _ -> new RocksStore(database, groupId));
    }
  }

  @Override
  public Set<Integer> listGroups() {
    return listRowPrefixes().stream().map(Keys::decodeGroupId).collect(Collectors.toSet());
  }

  @Override
  public void destroyStore(int groupId) {
    synchronized (destroyLock) {
      synchronized (stores) {
        RocksStore store = stores.remove(groupId);
        (store == null ? new RocksStore(database, groupId) : store).destroy();
      }
      eraseDestroyedRows(groupId);
    }
  }

  @Override
  public void deleteReplacedFiles() {
    database.deleteQuarantinedFiles();
  }

  @Override
  public boolean isHung() {
    return volume.isHung();
  }

  /** Reports the busy fraction of the machine's CPU, or a negative number if it is unknown. */
  public void setCpuLoad(double cpuLoad) {
    database.setCpuLoad(isInStorm ? 1 : cpuLoad);
  }

  @Override
  public void setInStorm(boolean isInStorm) {
    this.isInStorm = isInStorm;
  }

  @Override
  public void close() {
    database.close();
  }

  /** A rate limit would block the threads of all further destroys, which checkpoints also need. */
  private void eraseDestroyedRows(int groupId) {
    database.eraseGroup(groupId, database.getLastSequence(), CompactionThrottle.Urgency.UNLIMITED);
    database.write(batch -> batch.delete(Keys.encodeGroupKey(Keys.PENDING_ERASURE_TABLE, groupId)));
  }

  private void finishInterruptedDestroys() {
    for (byte[] key : readKeys(new byte[] {Keys.PENDING_ERASURE_TABLE}, Integer.MAX_VALUE)) {
      eraseDestroyedRows(Keys.decodeGroupId(key));
    }
  }

  /** Deletes what an interrupted import left. */
  private void deleteUnusedGenerations() {
    for (byte[] prefix : listRowPrefixes()) {
      if (Keys.decodeGeneration(prefix)
          != RocksStore.readGeneration(database, Keys.decodeGroupId(prefix))) {
        database.deleteRows(prefix);
      }
    }
  }

  /** Returns the key prefix of each generation that has rows, with one seek for each. */
  private List<byte[]> listRowPrefixes() {
    List<byte[]> prefixes = new ArrayList<>();
    for (byte table : new byte[] {Keys.ROW_TABLE, Keys.SHORT_LIVED_ROW_TABLE}) {
      List<byte[]> keys = readKeys(new byte[] {table}, 1);
      while (!keys.isEmpty()) {
        prefixes.add(Arrays.copyOf(keys.getFirst(), Keys.ROW_PREFIX_LENGTH));
        keys = readKeys(Keys.computePrefixEnd(prefixes.getLast()), 1);
      }
    }
    return prefixes;
  }

  /** Returns up to {@code maxCount} keys from {@code startKey} to the end of its table. */
  private List<byte[]> readKeys(byte[] startKey, int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    database.scan(
        List.of(new Keys.Range(startKey, Keys.computePrefixEnd(new byte[] {startKey[0]}))),
        0,
        () -> true,
        (key, _) -> keys.add(key) && keys.size() < maxCount);
    return keys;
  }
}
