package io.epochsync.storage;

import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB without a write-ahead log: its native handles, flushes and errors. Thread-safe.
 *
 * <p>It has one column family, so a crash keeps a prefix of the batches. No snapshot or iterator
 * outlives a call, so nothing can keep an old value on the disk for long. Every native call holds
 * the read lock, so {@link #close} never frees a handle that is in use.
 */
final class Database implements AutoCloseable {
  private static final int MAX_WRITE_HEADER_BYTES = 12;

  /** Adds writes to a batch. */
  interface BatchBuilder {
    void addWrites(WriteBatch batch) throws RocksDBException;
  }

  /** Returns whether the scan continues. */
  interface RowVisitor {
    boolean visitRow(byte[] key, byte[] value);
  }

  private interface NativeCall<T> {
    T call() throws RocksDBException;
  }

  private interface NativeAction {
    void run() throws RocksDBException;
  }

  private static final Logger logger = LoggerFactory.getLogger(Database.class);
  private static final int READS_PER_CACHE_FILL = 16;
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final String CORRUPTION_MARKER_FILE = "CORRUPT";

  private final Path directory;
  private final Quarantine quarantine;
  private final Tuning tuning;
  private final RocksDB rocks;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ReadOptions cachingReadOptions = new ReadOptions();
  private final ReadOptions readOptions = new ReadOptions().setFillCache(false);
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();
  private final AtomicLong batchCount = new AtomicLong();
  private final Object flushLock = new Object();
  private volatile long flushedBatchCount;
  private volatile boolean closed;

  private Database(Path directory, Tuning tuning, RocksDB rocks) {
    this.directory = directory;
    this.tuning = tuning;
    this.rocks = rocks;
    quarantine = new Quarantine(directory);
  }

  static Database open(Path directory) {
    NativeLibrary.load();
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the store directory " + directory, e);
    }
    if (Files.notExists(directory.resolve("CURRENT")) && !listTableFiles(directory).isEmpty()) {
      throw new CorruptStoreException(directory + " has table files but no CURRENT file", null);
    }
    Tuning tuning = new Tuning();
    try {
      return new Database(
          directory, tuning, RocksDB.open(tuning.getOptions(), directory.toString()));
    } catch (RocksDBException e) {
      tuning.close();
      throw isFileMissing(e)
          ? new CorruptStoreException(directory + " lacks a file: " + e.getMessage(), e)
          : translateError(directory, e);
    }
  }

  /**
   * Reads every block if a call has found corruption since the last verification. RocksDB opens a
   * database with a damaged block, and then fails all writes as soon as a compaction reaches it.
   */
  void verifyIfMarkedCorrupt() {
    Path marker = directory.resolve(CORRUPTION_MARKER_FILE);
    if (Files.exists(marker)) {
      runUntilSpaceIsAvailable(rocks::verifyChecksum);
      marker.toFile().delete();
    }
  }

  /**
   * With a limit on open files, RocksDB opens only a few tables at the start, and fails when it
   * first reads another one that is missing or truncated.
   */
  void verifyTableFiles() {
    runUntilSpaceIsAvailable(rocks::disableFileDeletions);
    for (var table : callOnce(rocks::getLiveFilesMetaData)) {
      Path file = directory.resolve(Path.of(table.fileName()).toFile().getName());
      if (Files.notExists(file)) {
        throw new CorruptStoreException("the table file " + file + " is missing", null);
      }
      long byteCount = readFileSize(file);
      if (byteCount != table.size()) {
        throw new CorruptStoreException(
            "the table file " + file + " has " + byteCount + " bytes instead of " + table.size(),
            null);
      }
    }
    runUntilSpaceIsAvailable(rocks::enableFileDeletions);
  }

  byte @Nullable [] get(byte[] key) {
    return callOnce(() -> rocks.get(shouldFillCache() ? cachingReadOptions : readOptions, key));
  }

  /**
   * Visits the rows from {@code startKey} to before {@code endKey} as of one instant, without the
   * first {@code strippedLength} bytes of each key. Returns false, having visited nothing, if
   * {@code precondition} is false after that instant.
   */
  boolean scan(
      byte[] startKey,
      byte[] endKey,
      int strippedLength,
      BooleanSupplier precondition,
      RowVisitor visitor) {
    boolean usesFilters = Keys.isFilterPrefixRange(startKey, endKey);
    return callOnce(
        () -> {
          try (Slice upperBound = new Slice(endKey);
              ReadOptions options =
                  new ReadOptions()
                      .setFillCache(usesFilters && shouldFillCache())
                      .setIterateUpperBound(upperBound)
                      .setTotalOrderSeek(!usesFilters);
              RocksIterator iterator = rocks.newIterator(options)) {
            if (!precondition.getAsBoolean()) {
              return false;
            }
            for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
              byte[] key = iterator.key();
              if (!visitor.visitRow(
                  Arrays.copyOfRange(key, strippedLength, key.length), iterator.value())) {
                break;
              }
            }
            iterator.status();
            return true;
          }
        });
  }

  /** Applies a batch atomically and returns its number for {@link #flush}. */
  long write(BatchBuilder builder) {
    return write(0, builder);
  }

  /** A batch that exceeds {@code expectedBytes} is copied to new memory each time it doubles. */
  private long write(int expectedBytes, BatchBuilder builder) {
    try (WriteBatch batch = new WriteBatch(expectedBytes)) {
      runUntilSpaceIsAvailable(
          () -> {
            batch.clear();
            builder.addWrites(batch);
            updateThrottle();
            rocks.write(writeOptions, batch);
          });
    }
    return batchCount.incrementAndGet();
  }

  /** Applies {@code rows} with {@code prefix} before each key, and returns the batch's number. */
  long writeRows(byte[] prefix, RowBatch rows) {
    long expectedBytes =
        rows.getByteCount()
            + (rows.getWrites().size() + 1L) * (prefix.length + MAX_WRITE_HEADER_BYTES);
    return write(
        Math.clamp(expectedBytes, 0, Integer.MAX_VALUE),
        batch -> {
          for (RowBatch.Write write : rows.getWrites()) {
            byte[] key = Keys.concatenate(prefix, write.key());
            byte[] value = write.value();
            if (value == null) {
              batch.delete(key);
            } else {
              batch.put(key, value);
            }
          }
        });
  }

  void deletePrefix(byte[] prefix) {
    write(batch -> batch.deleteRange(prefix, Keys.computePrefixEnd(prefix)));
  }

  /** Makes the batches up to {@code batchNumber} durable. Waiting callers share the next flush. */
  void flush(long batchNumber) {
    if (flushedBatchCount >= batchNumber) {
      return;
    }
    synchronized (flushLock) {
      if (flushedBatchCount < batchNumber) {
        long includedBatchCount = batchCount.get();
        try (FlushOptions options = new FlushOptions()) {
          options.setWaitForFlush(true).setAllowWriteStall(true);
          runUntilSpaceIsAvailable(() -> rocks.flush(options));
        }
        flushedBatchCount = includedBatchCount;
      }
    }
  }

  /**
   * Removes from all files the deleted and overwritten values of the keys with {@code prefix}.
   * RocksDB flushes first only if a memtable has such a key. A flush in every call would cost a
   * merge of the whole base level each time.
   */
  void erasePrefix(byte[] prefix) {
    quarantine.deleteFiles();
    try (CompactRangeOptions options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(
          CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      options.setExclusiveManualCompaction(false).setAllowWriteStall(true);
      runUntilSpaceIsAvailable(
          () -> rocks.compactRange(null, prefix, Keys.computePrefixEnd(prefix), options));
    }
    awaitObsoleteFileDeletion();
  }

  /** Like {@link #erasePrefix}, without the rate limit. Calls must not overlap. */
  void erasePrefixUnthrottled(byte[] prefix) {
    runUntilSpaceIsAvailable(() -> tuning.getThrottle().setSuspended(true));
    erasePrefix(prefix);
    runUntilSpaceIsAvailable(() -> tuning.getThrottle().setSuspended(false));
  }

  /**
   * A replaced file exists until the reads and compactions that began before its replacement end. A
   * file that is not live is either such a file or an unfinished output, which becomes live.
   */
  private void awaitObsoleteFileDeletion() {
    Set<String> pendingFiles = listTableFiles(directory);
    while (true) {
      for (var liveFile : callOnce(rocks::getLiveFilesMetaData)) {
        pendingFiles.remove(Path.of(liveFile.fileName()).toFile().getName());
      }
      pendingFiles.retainAll(listTableFiles(directory));
      if (pendingFiles.isEmpty()) {
        break;
      }
      sleepBeforeRetry();
      runUntilSpaceIsAvailable(this::deleteObsoleteFiles);
    }
    try (var channel = FileChannel.open(directory)) {
      channel.force(true); // Otherwise a power loss could undo the deletions.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync the store directory " + directory, e);
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    rocks.cancelAllBackgroundWork(false); // Ends the calls that wait for a flush or a compaction.
    handleLock.writeLock().lock();
    try {
      rocks.close();
      readOptions.close();
      cachingReadOptions.close();
      writeOptions.close();
      tuning.close();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  private <T> T callOnce(NativeCall<T> call) {
    try {
      return callWithHandles(call);
    } catch (RocksDBException e) {
      throw translateError(directory, e);
    }
  }

  /**
   * After a full disk, RocksDB keeps its memtables and resumes by itself when there is space. It
   * first waits for its background jobs, which a repeated flush would keep busy forever. A retry
   * therefore starts only after an empty write succeeds.
   */
  private void runUntilSpaceIsAvailable(NativeAction action) {
    FullDiskDetector detector = new FullDiskDetector(this::hasSpaceForAnyCompaction);
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        if (isRetry) {
          runWithHandles(this::writeEmptyBatch);
        }
        runWithHandles(action);
        if (isRetry) {
          logger.info("Writing to {} has resumed", directory);
        }
        return;
      } catch (RocksDBException e) {
        if (!detector.isCausedByFullDisk(e)) {
          throw translateError(directory, e);
        }
        if (!isRetry) {
          logger.error("Writing to {} waits for free disk space: {}", directory, e.getMessage());
        }
        sleepBeforeRetry();
      }
    }
  }

  /** If a get was the last user of a file, RocksDB would keep it until the next flush. */
  private void deleteObsoleteFiles() throws RocksDBException {
    rocks.disableFileDeletions();
    rocks.enableFileDeletions();
  }

  private void updateThrottle() throws RocksDBException {
    tuning
        .getThrottle()
        .setDatabaseSize(
            Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0")),
            rocks.getLongProperty("rocksdb.live-sst-files-size"));
  }

  private void writeEmptyBatch() throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      rocks.write(writeOptions, batch);
    }
  }

  private void runWithHandles(NativeAction action) throws RocksDBException {
    callWithHandles(
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T callWithHandles(NativeCall<T> call) throws RocksDBException {
    handleLock.readLock().lock();
    try {
      checkOpen();
      return call.call();
    } catch (RocksDBException e) {
      checkOpen();
      throw e;
    } finally {
      handleLock.readLock().unlock();
    }
  }

  boolean isOpen() {
    return !closed;
  }

  void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the store in " + directory + " is closed");
    }
  }

  /** RocksDB demands twice a compaction's input and one memtable; no input exceeds all files. */
  private boolean hasSpaceForAnyCompaction() {
    long tableBytes =
        listTableFiles(directory).stream()
            .mapToLong(name -> directory.resolve(name).toFile().length())
            .sum();
    return directory.toFile().getUsableSpace() > 2 * tableBytes + Tuning.MEMTABLE_BYTES;
  }

  /** The Java API has no subcode for a missing path. */
  private static boolean isFileMissing(RocksDBException error) {
    return String.valueOf(error.getMessage()).contains("No such file or directory");
  }

  private static RuntimeException translateError(Path directory, RocksDBException error) {
    Status status = error.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      try {
        Files.write(directory.resolve(CORRUPTION_MARKER_FILE), new byte[0]);
      } catch (IOException e) {
        error.addSuppressed(e);
      }
      return new CorruptStoreException(
          "the store in " + directory + " is corrupt: " + error.getMessage(), error);
    }
    return new UncheckedIOException(
        "the store in " + directory + " failed: " + error.getMessage(), new IOException(error));
  }

  /**
   * The callers cache decoded rows and the kernel caches files, so caching a data block only costs
   * time. RocksDB caches index and filter blocks under the same option, so a sample of reads has
   * it.
   */
  private static boolean shouldFillCache() {
    return ThreadLocalRandom.current().nextInt(READS_PER_CACHE_FILL) == 0;
  }

  private static long readFileSize(Path file) {
    try {
      return Files.size(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the size of " + file, e);
    }
  }

  private static Set<String> listTableFiles(Path directory) {
    Set<String> fileNames = new HashSet<>();
    try (var files = Files.newDirectoryStream(directory, "*.sst")) {
      files.forEach(file -> fileNames.add(file.toFile().getName()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list the store directory " + directory, e);
    }
    return fileNames;
  }

  private void sleepBeforeRetry() {
    try {
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the store in " + directory, e);
    }
  }
}
