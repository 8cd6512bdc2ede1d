package io.epochsync.client.sqlite;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/**
 * A JDBC connection to a SQLite file that caches its statements and throws {@link
 * StorageException}. Not thread-safe.
 */
final class SqlConnection implements AutoCloseable {
  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Path file;
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  /** Opens or creates the database {@code file}, whose directory must exist. */
  SqlConnection(Path file, Duration lockTimeout) {
    this.file = file;
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    config.setBusyTimeout(Math.toIntExact(lockTimeout.toMillis()));
    try {
      createPrivateFile(file);
      connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    } catch (SQLException | IOException e) {
      throw new StorageException("cannot open database " + file + ": " + e, e);
    }
  }

  /** SQLite gives the write-ahead log the permissions of the database file. */
  static void createPrivateFile(Path file) throws IOException {
    if (!Files.exists(file)
        && file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  /** Runs a statement of any kind without caching it. */
  void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  int readPragma(String name) {
    return query("PRAGMA " + name, row -> row.getInt(1)).get(0);
  }

  void update(String sql, @Nullable Object... parameters) {
    try {
      prepare(sql, parameters).executeUpdate();
    } catch (SQLException e) {
      // The driver finalizes a statement that failed.
      statements.remove(sql);
      throw wrap(e);
    }
  }

  <T> List<T> query(String sql, RowReader<T> rowReader, Object... parameters) {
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

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw wrap(e);
    }
  }

  StorageException wrap(SQLException cause) {
    return new StorageException("database " + file + ": " + cause.getMessage(), cause);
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
}
