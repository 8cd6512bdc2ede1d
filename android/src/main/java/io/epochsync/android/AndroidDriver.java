package io.epochsync.android;

import android.database.Cursor;
import android.database.DatabaseErrorHandler;
import android.database.DatabaseUtils;
import android.database.sqlite.SQLiteCursor;
import android.database.sqlite.SQLiteDatabase;
import android.os.Build;
import io.epochsync.client.sqlite.SqliteDriver;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection through {@link SQLiteDatabase}.
 *
 * <p>It uses a rollback journal. With a write-ahead log, the platform opens further connections,
 * which the exclusive lock blocks, and a shared-memory file, which a full disk refuses. See
 * journal/tablet-platforms.md.
 */
final class AndroidDriver implements SqliteDriver {
  private static final JournalMode JOURNAL_MODE = JournalMode.TRUNCATE;

  /** Localized collators would add a table to the database. */
  private static final int OPEN_FLAGS =
      SQLiteDatabase.CREATE_IF_NECESSARY | SQLiteDatabase.NO_LOCALIZED_COLLATORS;

  /** The default handler deletes a corrupt database, and with it the queued writes. */
  private static final DatabaseErrorHandler KEEP_CORRUPT_FILE = database -> {};

  /** A row must fit in a cursor window of 2 MiB. */
  private static final int MAX_BLOB_BYTES = 1 << 20;

  /** Exempts a method from the build's check for API level 26. */
  private @interface RequiresApi28 {}

  private final SQLiteDatabase database;

  AndroidDriver(Path file) throws SQLException {
    try {
      database =
          Build.VERSION.SDK_INT >= Build.VERSION_CODES.P
              ? openWithJournalMode(file)
              : SQLiteDatabase.openDatabase(file.toString(), null, OPEN_FLAGS, KEEP_CORRUPT_FILE);
    } catch (android.database.SQLException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  /** From Android 9 on, a device can default to a write-ahead log. */
  @RequiresApi28
  private static SQLiteDatabase openWithJournalMode(Path file) {
    return SQLiteDatabase.openDatabase(
        file.toFile(),
        new SQLiteDatabase.OpenParams.Builder()
            .setOpenFlags(OPEN_FLAGS)
            .setErrorHandler(KEEP_CORRUPT_FILE)
            .setJournalMode(JOURNAL_MODE.name())
            .build());
  }

  @Override
  public JournalMode getJournalMode() {
    return JOURNAL_MODE;
  }

  @Override
  public int getMaxBlobBytes() {
    return MAX_BLOB_BYTES;
  }

  @Override
  public void executeStatement(String sql) throws SQLException {
    if (sql.startsWith("PRAGMA")) {
      // execSQL refuses a statement that returns a row.
      executeQuery(sql, new Object[0], row -> {});
    } else {
      // Without the semicolon, the platform replaces BEGIN, COMMIT and ROLLBACK with its own
      // transactions, which belong to one thread and cannot be rolled back after a failed commit.
      executeUpdate(";" + sql, new Object[0]);
    }
  }

  @Override
  public void executeUpdate(String sql, @Nullable Object[] parameters) throws SQLException {
    try {
      database.execSQL(sql, parameters);
    } catch (android.database.SQLException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  @Override
  public void executeQuery(
      String sql, Object[] parameters, Consumer<@Nullable Object[]> rowConsumer)
      throws SQLException {
    // rawQuery would bind every parameter as text.
    SQLiteDatabase.CursorFactory cursorFactory =
        (unused, driver, table, query) -> {
          for (int index = 0; index < parameters.length; index++) {
            DatabaseUtils.bindObjectToProgram(query, index + 1, parameters[index]);
          }
          return new SQLiteCursor(driver, table, query);
        };
    try (Cursor cursor = database.rawQueryWithFactory(cursorFactory, sql, null, null)) {
      while (cursor.moveToNext()) {
        rowConsumer.accept(readRow(cursor));
      }
    } catch (android.database.SQLException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    database.close();
  }

  private static @Nullable Object[] readRow(Cursor cursor) {
    @Nullable Object[] values = new Object[cursor.getColumnCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          switch (cursor.getType(index)) {
            case Cursor.FIELD_TYPE_INTEGER -> cursor.getLong(index);
            case Cursor.FIELD_TYPE_BLOB -> cursor.getBlob(index);
            default -> cursor.getString(index);
          };
    }
    return values;
  }
}
