package io.epochsync.storage;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.RowChunk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's rows as of the export's creation, by copy-on-write. A RocksDB snapshot would keep
 * the old values of every group on the disk, and so block all erasure for a whole transfer.
 *
 * <p>For each key from {@code nextKey} on, the exported row is the one in {@code savedRows} if
 * there is one, and the database's otherwise. The store's write lock guards every method.
 */
final class RowExport {
  private static final long MAX_SAVED_BYTES = 256L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private final Database database;
  private final byte[] prefix;
  private final TreeMap<byte[], RowBatch.Write> savedRows = new TreeMap<>(Arrays::compareUnsigned);
  private long savedBytes;
  private byte[] nextKey = {};
  private @Nullable String failureReason;

  RowExport(Database database, byte[] prefix) {
    this.database = database;
    this.prefix = prefix;
  }

  /** Saves the unread rows that {@code batch} is about to change. */
  void saveRows(RowBatch batch) {
    for (RowBatch.Write write : batch.getWrites()) {
      byte[] rowKey = Keys.encodeRowKey(prefix, write.key());
      if (write.isPrefix()) {
        database.scan(
            List.of(Keys.Range.ofPrefix(rowKey)),
            prefix.length,
            () -> true,
            (key, value) -> {
              saveRow(key, () -> value);
              return failureReason == null;
            });
      } else {
        saveRow(write.key(), () -> database.get(rowKey));
      }
    }
  }

  void fail(String reason) {
    failureReason = reason;
    savedRows.clear();
  }

  byte[] readChunk() {
    if (failureReason != null) {
      throw new IllegalStateException("the export has ended: " + failureReason);
    }
    RowChunk chunk = new RowChunk();
    database.scan(
        Keys.listRangesFrom(prefix, nextKey),
        prefix.length,
        () -> true,
        (key, value) -> {
          addSavedRows(chunk, key);
          if (!chunk.isFull() && Arrays.compareUnsigned(key, nextKey) >= 0) {
            addRow(chunk, key, value);
          }
          return !chunk.isFull();
        });
    addSavedRows(chunk, null);
    return chunk.toByteArray();
  }

  private void saveRow(byte[] key, Supplier<byte @Nullable []> currentValue) {
    if (failureReason == null
        && Arrays.compareUnsigned(key, nextKey) >= 0
        && !savedRows.containsKey(key)) {
      var row = new RowBatch.Write(key.clone(), currentValue.get());
      savedRows.put(row.key(), row);
      savedBytes += computeSize(row);
      if (savedBytes > MAX_SAVED_BYTES) {
        fail("more than " + MAX_SAVED_BYTES + " bytes of unread rows were overwritten");
      }
    }
  }

  /** Adds the saved rows up to and including {@code lastKey}, or all, until the chunk is full. */
  private void addSavedRows(RowChunk chunk, byte @Nullable [] lastKey) {
    while (!chunk.isFull() && !savedRows.isEmpty()) {
      Map.Entry<byte[], RowBatch.Write> first = savedRows.firstEntry();
      if (lastKey != null && Arrays.compareUnsigned(first.getKey(), lastKey) > 0) {
        return;
      }
      savedRows.pollFirstEntry();
      savedBytes -= computeSize(first.getValue());
      addRow(chunk, first.getKey(), first.getValue().value());
    }
  }

  private void addRow(RowChunk chunk, byte[] key, byte @Nullable [] value) {
    if (value != null) {
      chunk.addRow(key, value);
    }
    nextKey = Arrays.copyOf(key, key.length + 1);
  }

  private static int computeSize(RowBatch.Write row) {
    byte[] value = row.value();
    return ENTRY_OVERHEAD_BYTES + row.key().length + (value == null ? 0 : value.length);
  }
}
