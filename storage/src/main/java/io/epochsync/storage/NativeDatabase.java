package io.epochsync.storage;

import io.epochsync.core.store.CorruptStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The native handles of one RocksDB, and the meaning of its errors. Every call holds the read lock,
 * so {@link #close} never frees a handle that is in use. Thread-safe.
 */
final class NativeDatabase implements AutoCloseable {
  interface NativeCall<T> {
    T call(RocksDB rocks) throws RocksDBException;
  }

  interface NativeAction {
    void run(RocksDB rocks) throws RocksDBException;
  }

  private static final Logger logger = LoggerFactory.getLogger(NativeDatabase.class);
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final String CORRUPTION_MARKER_FILE = "CORRUPT";

  /** The options are valid only inside a call. */
  final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  final ReadOptions cachingReadOptions = new ReadOptions();
  final ReadOptions readOptions = new ReadOptions().setFillCache(false);

  private final Path directory;
  private final Tuning tuning;
  private final RocksDB handle;
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();
  private volatile boolean closed;

  private NativeDatabase(Path directory, Tuning tuning, RocksDB handle) {
    this.directory = directory;
    this.tuning = tuning;
    this.handle = handle;
  }

  static NativeDatabase open(Path directory) {
    NativeLibrary.load();
    try {
      DurableFiles.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the store directory " + directory, e);
    }
    if (Files.notExists(directory.resolve("CURRENT")) && !listTableFiles(directory).isEmpty()) {
      throw new CorruptStoreException(directory + " has table files but no CURRENT file", null);
    }
    long flushedSequence = new FlushMarker(directory).readSequence();
    if (Files.exists(directory.resolve("CURRENT")) || flushedSequence > 0) {
      // RocksDB deletes each table file that its MANIFEST lacks, unless it is opened read-only.
      try (NativeDatabase readOnly = openHandle(directory, true)) {
        readOnly.verifyManifest(flushedSequence);
        readOnly.verifyTableFiles();
      }
    }
    return openHandle(directory, false);
  }

  private static NativeDatabase openHandle(Path directory, boolean isReadOnly) {
    Tuning tuning = new Tuning();
    try {
      return new NativeDatabase(
          directory,
          tuning,
          isReadOnly
              ? RocksDB.openReadOnly(
                  tuning.getOptions().setCreateIfMissing(false), directory.toString())
              : RocksDB.open(tuning.getOptions(), directory.toString()));
    } catch (RocksDBException e) {
      tuning.close();
      throw isFileMissing(e)
          ? new CorruptStoreException(directory + " lacks a file: " + e.getMessage(), e)
          : translateError(directory, e);
    }
  }

  /**
   * Reads every block if a call has found corruption since the last verification. RocksDB opens a
   * database with a damaged block, and all writes fail as soon as a compaction reaches it.
   */
  void verifyIfMarkedCorrupt() {
    Path marker = directory.resolve(CORRUPTION_MARKER_FILE);
    if (Files.exists(marker)) {
      runUntilSpaceIsAvailable(RocksDB::verifyChecksum);
      marker.toFile().delete();
    }
  }

  private void verifyManifest(long flushedSequence) {
    long sequence = callOnce(RocksDB::getLatestSequenceNumber);
    if (sequence < flushedSequence) {
      throw new CorruptStoreException(
          "the MANIFEST file in "
              + directory
              + " is truncated: it ends at sequence number "
              + sequence
              + " instead of "
              + flushedSequence,
          null);
    }
  }

  /**
   * With a limit on open files, RocksDB opens only a few tables at the start, and fails when it
   * first reads another one that is missing or truncated.
   */
  private void verifyTableFiles() {
    for (TableFile table : callOnce(Compactor::listFiles)) {
      Path file = directory.resolve(table.name());
      if (Files.notExists(file)) {
        throw new CorruptStoreException("the table file " + file + " is missing", null);
      }
      long byteCount = readFileSize(file);
      if (byteCount != table.byteCount()) {
        throw new CorruptStoreException(
            "the table file %s has %d bytes instead of %d"
                .formatted(file, byteCount, table.byteCount()),
            null);
      }
    }
  }

  /** The result is valid only inside a call. */
  CompactionThrottle getThrottle() {
    return tuning.getThrottle();
  }

  /**
   * A replaced file exists until the reads and compactions that began before its replacement end. A
   * file that is not live is either such a file or an unfinished output, which becomes live.
   */
  void awaitObsoleteFileDeletion() {
    Set<String> pendingFiles = listTableFiles(directory);
    while (true) {
      callOnce(Compactor::listFiles).forEach(file -> pendingFiles.remove(file.name()));
      pendingFiles.retainAll(listTableFiles(directory));
      if (pendingFiles.isEmpty()) {
        break;
      }
      sleepBeforeRetry();
      runUntilSpaceIsAvailable(NativeDatabase::deleteObsoleteFiles);
    }
    try {
      DurableFiles.syncDirectory(directory); // Otherwise a power loss could undo the deletions.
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
    handle.cancelAllBackgroundWork(false); // Ends the calls that wait for a flush or a compaction.
    handleLock.writeLock().lock();
    try {
      handle.close();
      readOptions.close();
      cachingReadOptions.close();
      writeOptions.close();
      tuning.close();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  <T> T callOnce(NativeCall<T> call) {
    try {
      return callWithHandles(call);
    } catch (RocksDBException e) {
      throw translateError(directory, e);
    }
  }

  void runUntilSpaceIsAvailable(NativeAction action) {
    callUntilSpaceIsAvailable(
        rocks -> {
          action.run(rocks);
          return true;
        });
  }

  /**
   * After a full disk, RocksDB keeps its memtables and resumes by itself when there is space. It
   * first waits for its background jobs, which a repeated flush would keep busy forever. A retry
   * therefore starts only after an empty write succeeds.
   */
  <T> T callUntilSpaceIsAvailable(NativeCall<T> call) {
    FullDiskDetector detector = new FullDiskDetector(this::hasSpaceForAnyCompaction);
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        if (isRetry) {
          callWithHandles(this::writeEmptyBatch);
        }
        T result = callWithHandles(call);
        if (isRetry) {
          logger.info("Writing to {} has resumed", directory);
        }
        return result;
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
  private static void deleteObsoleteFiles(RocksDB rocks) throws RocksDBException {
    rocks.disableFileDeletions();
    rocks.enableFileDeletions();
  }

  private boolean writeEmptyBatch(RocksDB rocks) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      rocks.write(writeOptions, batch);
    }
    return true;
  }

  private <T> T callWithHandles(NativeCall<T> call) throws RocksDBException {
    handleLock.readLock().lock();
    try {
      checkOpen();
      return call.call(handle);
    } catch (RocksDBException e) {
      checkOpen();
      throw e;
    } finally {
      handleLock.readLock().unlock();
    }
  }

  long readFreeBytes() {
    return directory.toFile().getUsableSpace();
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
    return readFreeBytes() > 2 * tableBytes + Tuning.MEMTABLE_BYTES;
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

  void sleepBeforeRetry() {
    try {
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the store in " + directory, e);
    }
  }
}
