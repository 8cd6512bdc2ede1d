package io.epochsync.client.sqlite;

import io.epochsync.client.store.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Removes the bytes that belong to no row from the database file, in transactions that halve until
 * they fit on the disk. See journal/client-erasure.md.
 */
final class FileEraser {
  static final String WRITE_TABLE = "local_write";

  /** Exists while a rewrite is unfinished. Each write is then in exactly one of the two tables. */
  private static final String OLD_WRITE_TABLE = "old_local_write";

  private static final int MAX_STEP_BYTES = 2 << 20;
  private static final int MIN_STEP_BYTES = 16 << 10;

  /** What a row costs beyond its data. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  private final SqlConnection connection;
  private final Consumer<Runnable> transactionRunner;

  FileEraser(SqlConnection connection, Consumer<Runnable> transactionRunner) {
    this.connection = connection;
    this.transactionRunner = transactionRunner;
  }

  /** Returns the tables that can have a local write. */
  List<String> listWriteTables() {
    List<String> tables = new ArrayList<>(2);
    tables.add(WRITE_TABLE);
    if (connection.hasTable(OLD_WRITE_TABLE)) {
      tables.add(OLD_WRITE_TABLE);
    }
    return tables;
  }

  /** Allocates all free pages to the table {@code filler}, and frees them, which zeroes them. */
  void zeroFreePages() {
    if (connection.readPragma("freelist_count") == 0 && !connection.hasTable("filler")) {
      return;
    }
    runSteps(this::allocateFreePages);
    runSteps(this::deleteFillerRows);
  }

  /** Moves all rows except packs to new pages, because a page can keep a copy of a deleted row. */
  void rewriteTables() {
    // The target of an unfinished rewrite can have had deletions since.
    if (connection.hasTable(OLD_WRITE_TABLE)) {
      runSteps(this::moveWrites);
    }
    runSteps(
        maxBytes -> {
          if (!connection.hasTable(OLD_WRITE_TABLE)) {
            rewriteSmallTable("team");
            rewriteSmallTable("copy");
            connection.execute("ALTER TABLE " + WRITE_TABLE + " RENAME TO " + OLD_WRITE_TABLE);
            connection.execute(Schema.WRITE_TABLE);
          }
          return moveWrites(maxBytes);
        });
  }

  void truncateLog() {
    // The exclusive lock rules out the readers that could leave a checkpoint incomplete.
    connection.execute("PRAGMA wal_checkpoint(TRUNCATE)");
  }

  /** Runs {@code step} with a byte limit, in one transaction each, until it returns true. */
  private void runSteps(IntPredicate step) {
    boolean[] isFinished = {false};
    for (int maxBytes = MAX_STEP_BYTES; !isFinished[0]; ) {
      int stepBytes = maxBytes;
      try {
        transactionRunner.accept(() -> isFinished[0] = step.test(stepBytes));
      } catch (StorageException e) {
        isFinished[0] = false;
        maxBytes /= 2;
        truncateLog();
        if (maxBytes < MIN_STEP_BYTES) {
          throw e;
        }
      }
      if (!isFinished[0]) {
        truncateLog();
      }
    }
  }

  /** The rows are small, because deleting one needs as much space in the journal. */
  private boolean allocateFreePages(int maxBytes) {
    connection.execute("CREATE TABLE IF NOT EXISTS filler (data BLOB)");
    // An overflow page has a header of 4 bytes.
    long pageBytes = connection.readPragma("page_size") - 4L;
    for (int byteCount = 0; byteCount < maxBytes; byteCount += MIN_STEP_BYTES) {
      long freeBytes = connection.readPragma("freelist_count") * pageBytes;
      if (freeBytes == 0) {
        return true;
      }
      connection.update(
          "INSERT INTO filler VALUES (zeroblob(?))", Math.min(MIN_STEP_BYTES, freeBytes));
    }
    return false;
  }

  private boolean deleteFillerRows(int maxBytes) {
    connection.update(
        "DELETE FROM filler WHERE rowid < (SELECT min(rowid) FROM filler) + ?",
        maxBytes / MIN_STEP_BYTES);
    boolean isEmpty = connection.query("SELECT 1 FROM filler LIMIT 1", row -> true).isEmpty();
    if (isEmpty) {
      connection.execute("DROP TABLE filler");
    }
    return isEmpty;
  }

  /** Moves about {@code maxBytes} of writes, or one write, and returns whether none is left. */
  private boolean moveWrites(int maxBytes) {
    List<Row> rows =
        connection.query(
            "SELECT sequence, length(data) FROM " + OLD_WRITE_TABLE + " ORDER BY sequence",
            row -> row);
    int rowCount = 0;
    for (long byteCount = 0; rowCount < rows.size(); rowCount++) {
      byteCount += rows.get(rowCount).getLong(2) + ROW_OVERHEAD_BYTES;
      if (rowCount > 0 && byteCount > maxBytes) {
        break;
      }
    }
    List<byte[]> encodedWrites = new ArrayList<>(rowCount);
    // Deleting first lets the inserts reuse the pages. A step that grew the database could commit
    // to the log, and then lack the space for its checkpoint.
    for (Row row : rows.subList(0, rowCount)) {
      encodedWrites.add(connection.readBlob(OLD_WRITE_TABLE, "data", row.getLong(1)));
      connection.update("DELETE FROM " + OLD_WRITE_TABLE + " WHERE sequence = ?", row.getLong(1));
    }
    for (int index = 0; index < rowCount; index++) {
      connection.update(
          "INSERT INTO " + WRITE_TABLE + " VALUES (?, ?)",
          rows.get(index).getLong(1),
          encodedWrites.get(index));
    }
    if (rowCount == rows.size()) {
      connection.execute("DROP TABLE " + OLD_WRITE_TABLE);
    }
    return rowCount == rows.size();
  }

  /** {@code DELETE} without a condition frees or zeroes every page of the table. */
  private void rewriteSmallTable(String table) {
    connection.execute("CREATE TABLE live_row AS SELECT * FROM " + table);
    connection.execute("DELETE FROM " + table);
    connection.execute("INSERT INTO " + table + " SELECT * FROM live_row");
    connection.execute("DROP TABLE live_row");
  }
}
