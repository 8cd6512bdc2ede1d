package io.epochsync.client.sqlite;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to SQLite 3.18 or later, through a platform's binding. Its caller is one thread at
 * a time, and begins and ends transactions with SQL statements. Parameters and column values are
 * null, {@link Long}, {@link Integer}, {@link String} or {@code byte[]}.
 */
public interface SqliteDriver {
  /** Opens connections. */
  interface Factory {
    /** Opens the database {@code file}, which is empty if it is new. */
    SqliteDriver openDatabase(Path file) throws SQLException;
  }

  /** The journal modes in which an erasure leaves nothing in the journal. */
  enum JournalMode {
    WAL,
    TRUNCATE
  }

  JournalMode getJournalMode();

  /** Returns the length of the largest blob that a query can return. */
  int getMaxBlobBytes();

  /** Runs a statement of any kind without caching it, and ignores its rows. */
  void executeStatement(String sql) throws SQLException;

  /** Runs a statement that returns no rows. */
  void executeUpdate(String sql, @Nullable Object[] parameters) throws SQLException;

  /** Passes the column values of each row to {@code rowConsumer}. */
  void executeQuery(String sql, Object[] parameters, Consumer<@Nullable Object[]> rowConsumer)
      throws SQLException;

  void close() throws SQLException;
}
