package io.epochsync.storage;

import io.epochsync.core.store.RowBatch;
import io.epochsync.storage.CompactionThrottle.Urgency;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * One RocksDB without a write-ahead log: its reads, batches, flushes and erasure. Thread-safe.
 *
 * <p>It has one column family, so a crash keeps a prefix of the batches. No snapshot or iterator
 * outlives a call, so nothing can keep an old value on the disk for long.
 */
final class Database implements AutoCloseable {
  private static final int MAX_WRITE_HEADER_BYTES = 12;
  private static final int READS_PER_CACHE_FILL = 16;

  /** Adds writes to a batch. */
  interface BatchBuilder {
    void addWrites(WriteBatch batch) throws RocksDBException;
  }

  /** Returns whether the scan continues. */
  interface RowVisitor {
    boolean visitRow(byte[] key, byte[] value);
  }

  private final NativeDatabase database;
  private final Path directory;
  private final Compactor compactor;
  private final Quarantine quarantine;
  private final FlushMarker flushMarker;
  private final Object flushLock = new Object();
  private volatile long flushedSequence;

  Database(NativeDatabase database, Path directory) {
    this.database = database;
    this.directory = directory;
    compactor = new Compactor(database);
    quarantine = new Quarantine(directory);
    flushedSequence = database.callOnce(RocksDB::getLatestSequenceNumber);
    flushMarker = new FlushMarker(directory);
    flushMarker.writeSequence(flushedSequence);
  }

  static Database open(Path directory) {
    NativeDatabase database = NativeDatabase.open(directory);
    try {
      database.verifyIfMarkedCorrupt();
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
    Database opened = new Database(database, directory);
    opened.compactor.start();
    return opened;
  }

  byte @Nullable [] get(byte[] key) {
    return database.callOnce(
        rocks ->
            rocks.get(shouldFillCache() ? database.cachingReadOptions : database.readOptions, key));
  }

  /**
   * Visits the rows of {@code ranges}, which must ascend, as of one instant, without the first
   * {@code strippedLength} bytes of each key. Returns false, having visited nothing, if {@code
   * precondition} is false after that instant.
   */
  boolean scan(
      List<Keys.Range> ranges,
      int strippedLength,
      BooleanSupplier precondition,
      RowVisitor visitor) {
    boolean usesFilters = ranges.getFirst().isFilterPrefix();
    return database.callOnce(
        rocks -> {
          try (Slice upperBound = new Slice(ranges.getLast().endKey());
              ReadOptions options =
                  new ReadOptions()
                      .setFillCache(usesFilters && shouldFillCache())
                      .setIterateUpperBound(upperBound)
                      .setTotalOrderSeek(!usesFilters);
              RocksIterator iterator = rocks.newIterator(options)) {
            if (!precondition.getAsBoolean()) {
              return false;
            }
            for (Keys.Range range : ranges) {
              if (!visitRange(iterator, range, strippedLength, visitor)) {
                break;
              }
            }
            return true;
          }
        });
  }

  /** Applies a batch atomically and returns its sequence number for {@link #flush}. */
  long write(BatchBuilder builder) {
    return write(0, builder);
  }

  /** A batch that exceeds {@code expectedBytes} is copied to new memory each time it doubles. */
  private long write(int expectedBytes, BatchBuilder builder) {
    compactor.admitWrite();
    try (WriteBatch batch = new WriteBatch(expectedBytes)) {
      database.runUntilSpaceIsAvailable(
          rocks -> {
            batch.clear();
            builder.addWrites(batch);
            rocks.write(database.writeOptions, batch);
          });
    }
    return getLastSequence();
  }

  /**
   * Applies {@code rows} with {@code prefix} before each key, and returns the batch's sequence
   * number.
   */
  long writeRows(byte[] prefix, RowBatch rows) {
    long expectedBytes =
        rows.getByteCount()
            + (rows.getWrites().size() + 1L) * (prefix.length + MAX_WRITE_HEADER_BYTES);
    return write(
        Math.clamp(expectedBytes, 0, Integer.MAX_VALUE),
        batch -> {
          for (RowBatch.Write write : rows.getWrites()) {
            byte[] key = Keys.encodeRowKey(prefix, write.key());
            byte[] value = write.value();
            if (write.isPrefix()) {
              batch.deleteRange(key, Keys.computePrefixEnd(key));
            } else if (value == null) {
              batch.delete(key);
            } else {
              batch.put(key, value);
            }
          }
        });
  }

  /**
   * Deletes the rows that have {@code prefix} in either row table, and returns the batch's sequence
   * number.
   */
  long deleteRows(byte[] prefix) {
    return write(batch -> addRowDeletion(batch, prefix));
  }

  static void addRowDeletion(WriteBatch batch, byte[] prefix) throws RocksDBException {
    for (byte[] tablePrefix : Keys.listTablePrefixes(prefix)) {
      batch.deleteRange(tablePrefix, Keys.computePrefixEnd(tablePrefix));
    }
  }

  /** Makes the batches up to {@code sequence} durable. Waiting callers share the next flush. */
  void flush(long sequence) {
    if (flushedSequence >= sequence) {
      return;
    }
    synchronized (flushLock) {
      if (flushedSequence < sequence) {
        long includedSequence = getLastSequence();
        database.runUntilSpaceIsAvailable(this::flushMemtables);
        flushMarker.writeSequence(includedSequence);
        flushedSequence = includedSequence;
        compactor.checkLevelZero();
      }
    }
  }

  /**
   * Removes from all files the rows of {@code groupId} that the batches up to {@code sequence} have
   * deleted or overwritten. It rewrites the group's files once, and no others below level 0.
   */
  void eraseGroup(int groupId, long sequence, Urgency urgency) {
    quarantine.deleteFiles();
    flush(sequence);
    compactor.eraseRanges(
        Keys.listTablePrefixes(Keys.encodeGroupKey(Keys.ROW_TABLE, groupId)), sequence, urgency);
    database.awaitObsoleteFileDeletion();
  }

  void deleteQuarantinedFiles() {
    quarantine.deleteFiles();
  }

  void setCpuLoad(double cpuLoad) {
    database.runUntilSpaceIsAvailable(_ -> database.getThrottle().setCpuLoad(cpuLoad));
  }

  /** Returns RocksDB's sequence number of the newest write. */
  long getLastSequence() {
    return database.callOnce(RocksDB::getLatestSequenceNumber);
  }

  Path getDirectory() {
    return directory;
  }

  boolean isOpen() {
    return database.isOpen();
  }

  void checkOpen() {
    database.checkOpen();
  }

  @Override
  public void close() {
    database.close();
    compactor.stop();
  }

  private void flushMemtables(RocksDB rocks) throws RocksDBException {
    database.getThrottle().addDemand(Urgency.FLUSH, 1);
    try (FlushOptions options = new FlushOptions()) {
      rocks.flush(options.setWaitForFlush(true).setAllowWriteStall(true));
    } finally {
      database.getThrottle().addDemand(Urgency.FLUSH, -1);
    }
  }

  /** Returns whether the scan continues. */
  private static boolean visitRange(
      RocksIterator iterator, Keys.Range range, int strippedLength, RowVisitor visitor)
      throws RocksDBException {
    for (iterator.seek(range.startKey()); iterator.isValid(); iterator.next()) {
      byte[] key = iterator.key();
      if (Arrays.compareUnsigned(key, range.endKey()) >= 0) {
        return true;
      }
      if (!visitor.visitRow(
          Arrays.copyOfRange(key, strippedLength, key.length), iterator.value())) {
        return false;
      }
    }
    iterator.status();
    return true;
  }

  /**
   * The callers cache decoded rows and the kernel caches files, so caching a data block only costs
   * time. RocksDB caches index and filter blocks under the same option, so a sample of reads has
   * it.
   */
  private static boolean shouldFillCache() {
    return ThreadLocalRandom.current().nextInt(READS_PER_CACHE_FILL) == 0;
  }
}
