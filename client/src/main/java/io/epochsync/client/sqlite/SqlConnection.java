package io.epochsync.client.sqlite;

import io.epochsync.client.store.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection to a SQLite file that throws {@link StorageException}. Not thread-safe. */
final class SqlConnection implements AutoCloseable {
  private final Path file;
  private final SqliteDriver driver;

  /** Opens or creates the database {@code file}, whose directory must exist. */
  SqlConnection(Path file, SqliteDriver.Factory driverFactory) {
    this.file = file;
    try {
      createPrivateFile(file);
      driver = driverFactory.openDatabase(file);
    } catch (SQLException | IOException e) {
      throw new StorageException("cannot open database " + file + ": " + e, e);
    }
  }

  /** SQLite gives the journal the permissions of the database file. */
  static void createPrivateFile(Path file) throws IOException {
    if (!Files.exists(file)
        && file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  SqliteDriver.JournalMode getJournalMode() {
    return driver.getJournalMode();
  }

  /** Runs a statement of any kind without caching it. */
  void execute(String sql) {
    try {
      driver.executeStatement(sql);
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  int readPragma(String name) {
    return query("PRAGMA " + name, row -> row.getInt(1)).get(0);
  }

  boolean hasTable(String table) {
    return !query("SELECT 1 FROM sqlite_master WHERE name = ?", row -> true, table).isEmpty();
  }

  void update(String sql, @Nullable Object... parameters) {
    try {
      driver.executeUpdate(sql, parameters);
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  <T> List<T> query(String sql, Function<Row, T> rowReader, Object... parameters) {
    List<T> results = new ArrayList<>();
    try {
      driver.executeQuery(sql, parameters, values -> results.add(rowReader.apply(new Row(values))));
    } catch (SQLException e) {
      throw wrap(e);
    }
    return results;
  }

  /** Reads a blob that is not empty, in slices if it is too large for the driver. */
  byte[] readBlob(String table, String column, long rowId) {
    String sql =
        "SELECT length("
            + column
            + "), substr("
            + column
            + ", ?, ?) FROM "
            + table
            + " WHERE rowid = ?";
    ByteBuffer blob = null;
    do {
      int start = blob == null ? 1 : blob.position() + 1;
      Row slice = query(sql, row -> row, start, driver.getMaxBlobBytes(), rowId).get(0);
      blob = (blob == null ? ByteBuffer.allocate(slice.getInt(1)) : blob).put(slice.getBytes(2));
    } while (blob.hasRemaining());
    return blob.array();
  }

  @Override
  public void close() {
    try {
      driver.close();
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  StorageException wrap(SQLException cause) {
    return new StorageException("database " + file + ": " + cause.getMessage(), cause);
  }
}
