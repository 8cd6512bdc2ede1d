package io.epochsync.client.sqlite;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/**
 * Storage in one SQLite database through JDBC. The connection holds an exclusive lock, so a second
 * client cannot open the same file. Every commit is fsynced.
 *
 * <p>Erasure rewrites the database with {@code VACUUM} and then truncates the write-ahead log. The
 * request for it is a row of the transaction that deleted the data, so it survives a crash. See
 * journal/client-erasure.md.
 */
public final class SqliteStorage implements Storage {
  private static final int SCHEMA_VERSION = 1;
  private static final String[] SCHEMA = {
    "CREATE TABLE team (team TEXT PRIMARY KEY, cursor TEXT, last_sync_millis INTEGER NOT NULL)",
    "CREATE TABLE copy (id INTEGER PRIMARY KEY, team TEXT NOT NULL, patient TEXT NOT NULL, is_partial INTEGER NOT NULL, version INTEGER NOT NULL, through_version INTEGER NOT NULL, base_bytes INTEGER NOT NULL, delta_bytes INTEGER NOT NULL)",
    "CREATE TABLE segment (id INTEGER PRIMARY KEY, copy_id INTEGER NOT NULL, data BLOB NOT NULL)",
    "CREATE INDEX segment_by_copy ON segment (copy_id)",
    "CREATE TABLE purge (patient TEXT, record TEXT, PRIMARY KEY (patient, record)) WITHOUT ROWID",
    "CREATE TABLE local_write (sequence INTEGER PRIMARY KEY, data BLOB NOT NULL)",
    "CREATE TABLE erasure_request (id INTEGER PRIMARY KEY)",
    "PRAGMA user_version = " + SCHEMA_VERSION
  };

  private interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  private SqliteStorage(Path file, Connection connection) {
    this.file = file;
    this.connection = connection;
  }

  /** Opens or creates the database {@code file}, whose directory must exist. */
  public static SqliteStorage open(Path file) {
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    config.setBusyTimeout(0);
    SqliteStorage storage;
    try {
      createPrivateFile(file);
      storage = new SqliteStorage(file, config.createConnection("jdbc:sqlite:" + file.toUri()));
    } catch (SQLException | IOException e) {
      throw new StorageException("cannot open database " + file + ": " + e, e);
    }
    try {
      storage.initialize();
    } catch (StorageException e) {
      storage.close();
      throw e;
    }
    return storage;
  }

  /** SQLite gives the write-ahead log the permissions of the database file. */
  private static void createPrivateFile(Path file) throws IOException {
    if (!Files.exists(file)
        && file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  private void initialize() {
    execute("PRAGMA locking_mode = EXCLUSIVE");
    execute("PRAGMA page_size = 8192");
    execute("PRAGMA journal_mode = WAL");
    execute("PRAGMA synchronous = FULL");
    execute("PRAGMA cache_size = -16384");
    execute("PRAGMA secure_delete = OFF");
    begin();
    int schemaVersion = query("PRAGMA user_version", row -> row.getInt(1)).get(0);
    if (schemaVersion == 0) {
      for (String statement : SCHEMA) {
        execute(statement);
      }
    } else if (schemaVersion != SCHEMA_VERSION) {
      throw wrap(
          new SQLException("schema version is " + schemaVersion + ", expected " + SCHEMA_VERSION));
    }
    commit();
  }

  @Override
  public Contents load() {
    return new Contents(
        query(
            "SELECT * FROM team",
            row -> new TeamRow(row.getString(1), row.getString(2), row.getLong(3))),
        query(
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
        query("SELECT * FROM purge", row -> new PurgeRow(row.getString(1), row.getString(2))),
        query("SELECT data FROM local_write", row -> LocalWrite.decode(row.getBytes(1))));
  }

  @Override
  public void begin() {
    execute("BEGIN IMMEDIATE");
  }

  @Override
  public void commit() {
    execute("COMMIT");
  }

  @Override
  public void rollback() {
    // SQLite has already rolled back after some errors. The savepoint opens a transaction if so.
    execute("SAVEPOINT before_rollback");
    execute("ROLLBACK");
  }

  @Override
  public void putTeam(TeamRow row) {
    update("REPLACE INTO team VALUES (?, ?, ?)", row.team(), row.cursor(), row.lastSyncMillis());
  }

  @Override
  public void deleteTeam(String team) {
    update("DELETE FROM team WHERE team = ?", team);
  }

  @Override
  public void putCopy(CopyRow row) {
    update(
        "REPLACE INTO copy VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        row.id(),
        row.team(),
        row.patient(),
        row.isPartial(),
        row.version(),
        row.throughVersion(),
        row.baseBytes(),
        row.deltaBytes());
  }

  @Override
  public void deleteCopy(long copyId) {
    update("DELETE FROM copy WHERE id = ?", copyId);
  }

  @Override
  public void appendSegment(long copyId, byte[] segment) {
    update("INSERT INTO segment (copy_id, data) VALUES (?, ?)", copyId, segment);
  }

  @Override
  public List<byte[]> readSegments(long copyId) {
    return query(
        "SELECT data FROM segment WHERE copy_id = ? ORDER BY id", row -> row.getBytes(1), copyId);
  }

  @Override
  public void deleteSegments(long copyId) {
    update("DELETE FROM segment WHERE copy_id = ?", copyId);
  }

  @Override
  public void putPurge(PurgeRow row) {
    update("REPLACE INTO purge VALUES (?, ?)", row.patient(), row.record());
  }

  @Override
  public void putWrite(LocalWrite write) {
    update("REPLACE INTO local_write VALUES (?, ?)", write.sequence(), write.encode());
  }

  @Override
  public void deleteWrite(long sequence) {
    update("DELETE FROM local_write WHERE sequence = ?", sequence);
  }

  @Override
  public void requestErasure() {
    update("INSERT OR IGNORE INTO erasure_request VALUES (1)");
  }

  @Override
  public void completeErasure() {
    if (query("SELECT id FROM erasure_request", row -> row.getLong(1)).isEmpty()) {
      return;
    }
    execute("VACUUM");
    // The exclusive lock rules out the readers that could leave a checkpoint incomplete.
    execute("PRAGMA wal_checkpoint(TRUNCATE)");
    execute("DELETE FROM erasure_request");
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  private void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  private void update(String sql, @Nullable Object... parameters) {
    try {
      prepare(sql, parameters).executeUpdate();
    } catch (SQLException e) {
      // The driver finalizes a statement that failed.
      statements.remove(sql);
      throw wrap(e);
    }
  }

  private <T> List<T> query(String sql, RowReader<T> rowReader, Object... parameters) {
    try (ResultSet rows = prepare(sql, parameters).executeQuery()) {
      List<T> results = new ArrayList<>();
      while (rows.next()) {
        results.add(rowReader.read(rows));
      }
      return results;
    } catch (SQLException e) {
      statements.remove(sql);
      throw wrap(e);
    }
  }

  private PreparedStatement prepare(String sql, @Nullable Object[] parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  private StorageException wrap(SQLException cause) {
    return new StorageException("database " + file + ": " + cause.getMessage(), cause);
  }
}
