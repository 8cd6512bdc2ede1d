package io.epochsync.client.sqlite;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.StoreKeyException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Storage in one SQLite database. The connection holds an exclusive lock, so a second client cannot
 * open the same file. Every commit is fsynced.
 *
 * <p>{@code secure_delete} zeroes freed pages, which erases segments (see {@link PackTable}).
 * Erasure rewrites the small tables, whose pages can hold stale copies of rows, and then truncates
 * the write-ahead log, if the driver uses one. The request for it is a row of the transaction that
 * deleted the data, so it survives a crash.
 *
 * <p>A transaction that did not commit can leave any text in the log, or, with a rollback journal,
 * in free pages. So these are erased without a request after each rollback and each start. See
 * journal/client-erasure.md.
 */
public final class SqliteStorage implements Storage {
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(10);

  private static final String[] DATA_TABLES = {"metadata", "team", "copy", "pack", "purge"};

  /** Erasure also shrinks a file in which more than this fraction of the pages is free. */
  private static final double MAX_FREE_PAGE_FRACTION = 0.75;

  private final SqlConnection connection;

  private final Path file;
  private final RowCipher cipher;
  private final FileEraser eraser;

  /** Below {@link Schema#VERSION} until a migration succeeds, which each transaction attempts. */
  private int schemaVersion;

  private @Nullable SegmentStore segments;

  /** Whether a transaction has failed since the write-ahead log was last restarted. */
  private boolean hasFailedTransaction;

  /** Whether the files may have text of an uncommitted transaction, also of an earlier process. */
  private boolean hasUncommittedText = true;

  private SqliteStorage(Path file, SqliteDriver.Factory driverFactory, RowCipher cipher) {
    this.cipher = cipher;
    connection = new SqlConnection(file, driverFactory);
    this.file = file;
    eraser = new FileEraser(connection, this::runTransaction);
  }

  /**
   * Opens or creates the database {@code file}, whose directory must exist. Waits up to 10 s for
   * another client to close it.
   */
  public static SqliteStorage open(Path file) {
    return open(file, DEFAULT_LOCK_TIMEOUT);
  }

  /** As {@link #open(Path)}, but waits up to {@code lockTimeout} for another client. */
  public static SqliteStorage open(Path file, Duration lockTimeout) {
    return open(file, path -> new JdbcDriver(path, lockTimeout));
  }

  /** As {@link #open(Path)}, but through a driver from {@code driverFactory} instead of JDBC. */
  public static SqliteStorage open(Path file, SqliteDriver.Factory driverFactory) {
    return open(file, driverFactory, RowCipher.NONE);
  }

  /**
   * As {@link #open(Path)}, but encrypts the records and writes of a new store with the 32 random
   * bytes of {@code encryptionKey}.
   *
   * @throws StoreKeyException if the store exists with another key or without one
   */
  public static SqliteStorage openEncrypted(Path file, byte[] encryptionKey) {
    return openEncrypted(file, encryptionKey, path -> new JdbcDriver(path, DEFAULT_LOCK_TIMEOUT));
  }

  /** As {@link #openEncrypted(Path, byte[])}, but through a driver from {@code driverFactory}. */
  public static SqliteStorage openEncrypted(
      Path file, byte[] encryptionKey, SqliteDriver.Factory driverFactory) {
    return open(file, driverFactory, new RowCipher.AesGcm(encryptionKey));
  }

  private static SqliteStorage open(
      Path file, SqliteDriver.Factory driverFactory, RowCipher cipher) {
    SqliteStorage storage = new SqliteStorage(file, driverFactory, cipher);
    try {
      storage.initialize();
    } catch (StorageException e) {
      storage.close();
      throw e;
    }
    return storage;
  }

  private void initialize() {
    connection.execute("PRAGMA locking_mode = EXCLUSIVE");
    schemaVersion = Schema.readVersion(connection);
    connection.execute("PRAGMA page_size = 8192");
    connection.execute("PRAGMA journal_mode = " + connection.getJournalMode());
    connection.execute("PRAGMA synchronous = FULL");
    connection.execute("PRAGMA cache_size = -16384");
    connection.execute("PRAGMA secure_delete = ON");
    // The first transaction takes the exclusive lock, even if it writes nothing.
    runTransaction(() -> schemaVersion = Schema.readVersion(connection));
    if (schemaVersion != 0) {
      KeyCheck.verifyKey(connection, cipher);
    }
    for (Marker marker : Marker.values()) {
      if (!hasMarker(marker)) {
        trySetMarker(marker, false);
      }
    }
    try {
      migrateSchema();
    } catch (StorageException e) {
      // An older store must show its data and hide its removals on a full disk too.
      if (schemaVersion == 0) {
        throw e;
      }
    }
  }

  private void migrateSchema() {
    if (schemaVersion < Schema.VERSION) {
      runTransaction(
          () -> {
            Schema.migrate(connection, schemaVersion);
            if (schemaVersion == 0) {
              KeyCheck.createTable(connection, cipher);
            }
          });
      schemaVersion = Schema.VERSION;
    }
  }

  @Override
  public Contents load() {
    return new Contents(
        Schema.readMetadata(connection, schemaVersion),
        connection.query(
            Schema.selectTeams(schemaVersion),
            row ->
                new TeamRow(row.getString(1), row.findString(2), row.getLong(3), row.getLong(4))),
        connection.query(
            "SELECT * FROM copy",
            row ->
                new CopyRow(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getLong(5),
                    row.getLong(6),
                    row.getLong(7),
                    row.getLong(8))),
        connection.query(
            "SELECT * FROM purge", row -> new PurgeRow(row.getString(1), row.getString(2))),
        readWrites());
  }

  private List<LocalWrite> readWrites() {
    List<LocalWrite> writes = new ArrayList<>();
    for (String table : eraser.listWriteTables()) {
      for (long sequence :
          connection.query("SELECT sequence FROM " + table, row -> row.getLong(1))) {
        byte[] stored = connection.readBlob(table, "data", sequence);
        writes.add(LocalWrite.decode(cipher.decrypt(FileEraser.WRITE_TABLE, sequence, stored)));
      }
    }
    writes.sort(Comparator.comparingLong(LocalWrite::sequence));
    return writes;
  }

  @Override
  public void begin() {
    migrateSchema();
    beginTransaction();
  }

  private void beginTransaction() {
    if (hasFailedTransaction) {
      // On a full disk, this lets the transaction reuse the space of the write-ahead log.
      hasFailedTransaction = !tryExecute("PRAGMA wal_checkpoint(RESTART)");
    }
    connection.execute("BEGIN EXCLUSIVE");
  }

  @Override
  public void commit() {
    if (segments != null) {
      segments.flush();
    }
    connection.execute("COMMIT");
  }

  @Override
  public void rollback() {
    segments = null;
    hasFailedTransaction = true;
    hasUncommittedText = true;
    // SQLite has already rolled back after some errors. The savepoint opens a transaction if so.
    connection.execute("SAVEPOINT before_rollback");
    connection.execute("ROLLBACK");
    // A cached free page keeps the transaction's text, which a new row would not wholly overwrite.
    connection.execute("PRAGMA shrink_memory");
  }

  @Override
  public void putMetadata(MetadataRow row) {
    Schema.writeMetadata(connection, row);
  }

  @Override
  public void putTeam(TeamRow row) {
    connection.update(
        "REPLACE INTO team VALUES (?, ?, ?, ?)",
        row.team(),
        row.cursor(),
        row.lastSyncMillis(),
        row.syncedMillis());
  }

  @Override
  public void deleteTeam(String team) {
    connection.update("DELETE FROM team WHERE team = ?", team);
  }

  @Override
  public void putCopy(CopyRow row) {
    connection.update(
        "REPLACE INTO copy VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        row.id(),
        row.team(),
        row.patient(),
        row.isPartial() ? 1 : 0,
        row.version(),
        row.throughVersion(),
        row.baseBytes(),
        row.deltaBytes());
  }

  @Override
  public void deleteCopy(long copyId) {
    connection.update("DELETE FROM copy WHERE id = ?", copyId);
  }

  @Override
  public void appendSegment(long copyId, byte[] segment) {
    getSegments().appendSegment(copyId, segment);
  }

  @Override
  public List<byte[]> readSegments(long copyId) {
    List<byte[]> result = new ArrayList<>();
    visitSegments(copyId, result::add);
    return result;
  }

  @Override
  public void visitSegments(long copyId, Consumer<byte[]> visitor) {
    getSegments().visitSegments(copyId, visitor);
  }

  @Override
  public void deleteSegments(long copyId) {
    getSegments().deleteSegments(copyId);
  }

  @Override
  public void rewriteSegments(long copyId, UnaryOperator<byte[]> rewriter) {
    getSegments().rewriteSegments(copyId, rewriter);
  }

  @Override
  public void putPurge(PurgeRow row) {
    connection.update("REPLACE INTO purge VALUES (?, ?)", row.patient(), row.record());
  }

  @Override
  public void putWrite(LocalWrite write) {
    deleteWrite(write.sequence());
    connection.update(
        "INSERT INTO local_write VALUES (?, ?)",
        write.sequence(),
        cipher.encrypt(FileEraser.WRITE_TABLE, write.sequence(), write.encode()));
  }

  @Override
  public void deleteWrite(long sequence) {
    for (String table : eraser.listWriteTables()) {
      connection.update("DELETE FROM " + table + " WHERE sequence = ?", sequence);
    }
  }

  @Override
  public void deleteAll() {
    segments = null;
    for (String table : DATA_TABLES) {
      connection.execute("DELETE FROM " + table);
    }
    eraser.listWriteTables().forEach(table -> connection.execute("DELETE FROM " + table));
  }

  @Override
  public boolean trySetMarker(Marker marker, boolean isSet) {
    return getMarkerFile(marker).trySet(isSet);
  }

  @Override
  public boolean hasMarker(Marker marker) {
    return getMarkerFile(marker).isSet();
  }

  private MarkerFile getMarkerFile(Marker marker) {
    String suffix = marker == Marker.UNSAVED_REMOVALS ? "-unsaved-removals" : "-foreign-identity";
    return new MarkerFile(file.resolveSibling(file.getFileName() + suffix));
  }

  @Override
  public void requestErasure() {
    connection.update("INSERT OR IGNORE INTO erasure_request VALUES (1)");
  }

  @Override
  public void completeErasure() {
    migrateSchema();
    if (!isErasureRequested()) {
      tryEraseUncommittedText();
      return;
    }
    eraseUncommittedText();
    eraser.rewriteTables();
    if (connection.readPragma("freelist_count")
        > MAX_FREE_PAGE_FRACTION * connection.readPragma("page_count")) {
      // This only shrinks the file, so a lack of space for the copy must not fail the erasure.
      tryExecute("VACUUM");
    }
    eraser.truncateLog();
    connection.execute("DELETE FROM erasure_request");
    // The steps that were rolled back have written only live rows, but those can be purged later.
    tryEraseUncommittedText();
  }

  @Override
  public boolean isErasureComplete() {
    return !hasUncommittedText && !isErasureRequested();
  }

  @Override
  public void close() {
    segments = null;
    connection.close();
  }

  private boolean isErasureRequested() {
    return !connection.query("SELECT id FROM erasure_request", row -> row.getLong(1)).isEmpty();
  }

  private void eraseUncommittedText() {
    if (hasUncommittedText) {
      if (connection.getJournalMode() != SqliteDriver.JournalMode.WAL) {
        // SQLite does not journal a free page that a transaction reuses.
        eraser.zeroFreePages();
      }
      eraser.truncateLog();
      hasUncommittedText = false;
    }
  }

  private void tryEraseUncommittedText() {
    try {
      eraseUncommittedText();
    } catch (StorageException e) {
      // Nothing was removed, so no call fails. The store confirms nothing until a later attempt.
    }
  }

  private boolean tryExecute(String sql) {
    try {
      connection.execute(sql);
      return true;
    } catch (StorageException e) {
      return false;
    }
  }

  private void runTransaction(Runnable action) {
    beginTransaction();
    try {
      action.run();
      commit();
    } catch (StorageException e) {
      rollback();
      throw e;
    }
  }

  private SegmentStore getSegments() {
    if (segments == null) {
      segments = new SegmentStore(connection, cipher);
    }
    return segments;
  }
}
