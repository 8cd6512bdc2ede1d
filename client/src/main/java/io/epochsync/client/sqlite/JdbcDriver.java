package io.epochsync.client.sqlite;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** A connection through sqlite-jdbc that caches its statements. */
final class JdbcDriver implements SqliteDriver {
  /** The default of {@code SQLITE_MAX_LENGTH}. */
  private static final int MAX_BLOB_BYTES = 1_000_000_000;

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  JdbcDriver(Path file, Duration lockTimeout) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    config.setBusyTimeout(Math.toIntExact(lockTimeout.toMillis()));
    connection = config.createConnection("jdbc:sqlite:" + file.toUri());
  }

  @Override
  public JournalMode getJournalMode() {
    return JournalMode.WAL;
  }

  @Override
  public int getMaxBlobBytes() {
    return MAX_BLOB_BYTES;
  }

  @Override
  public void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void executeUpdate(String sql, @Nullable Object[] parameters) throws SQLException {
    try {
      prepareStatement(sql, parameters).executeUpdate();
    } catch (SQLException e) {
      // sqlite-jdbc finalizes a statement that failed.
      statements.remove(sql);
      throw e;
    }
  }

  @Override
  public void executeQuery(
      String sql, Object[] parameters, Consumer<@Nullable Object[]> rowConsumer)
      throws SQLException {
    try (ResultSet rows = prepareStatement(sql, parameters).executeQuery()) {
      while (rows.next()) {
        @Nullable Object[] values = new Object[rows.getMetaData().getColumnCount()];
        for (int index = 0; index < values.length; index++) {
          values[index] = rows.getObject(index + 1);
        }
        rowConsumer.accept(values);
      }
    } catch (SQLException e) {
      statements.remove(sql);
      throw e;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private PreparedStatement prepareStatement(String sql, @Nullable Object[] parameters)
      throws SQLException {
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
