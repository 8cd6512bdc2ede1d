package io.epochsync.storage;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.RowChunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's rows as of the snapshot's creation, by copy-on-write. A RocksDB snapshot would
 * keep the old values of every group on the disk, and so block all erasure for a whole transfer.
 *
 * <p>For each key from {@code nextKey} on, the exported row is the one in {@code savedRows} if
 * there is one, and the database's otherwise. Callers hold the store's write lock, except for
 * {@link #fail}: a write that waits for disk space keeps that lock.
 */
final class RowSnapshot {
  private static final long MAX_SPILLED_BYTES = 4L << 30;

  /** The heap for the keys of the saved rows. A node sends up to four snapshots at once. */
  private static final long MAX_SAVED_BYTES =
      RocksStoreProvider.computeSnapshotBytes(Runtime.getRuntime().maxMemory()) / 4;

  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private final Database database;
  private final byte[] prefix;
  private final SpillFile savedValues;
  private final RowChunk chunk = new RowChunk();

  /** An empty value means that the row did not exist. */
  private final TreeMap<byte[], Optional<SpillFile.Extent>> savedRows =
      new TreeMap<>(Arrays::compareUnsigned);

  private long savedBytes;
  private byte[] nextKey = {};
  private @Nullable String failureReason;

  RowSnapshot(Database database, byte[] prefix) {
    this.database = database;
    this.prefix = prefix;
    savedValues = new SpillFile(database.getDirectory());
  }

  /** Saves the unread rows that {@code batch} is about to change. */
  synchronized void saveRows(RowBatch batch) {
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

  synchronized void fail(String reason) {
    failureReason = reason;
    savedRows.clear();
    savedValues.close();
  }

  synchronized byte[] readChunk() {
    if (failureReason != null) {
      throw new IllegalStateException("the snapshot has ended: " + failureReason);
    }
    if (chunk.isFull()) {
      return chunk.takeBytes();
    }
    database.scan(
        Keys.listRangesFrom(prefix, nextKey),
        prefix.length,
        () -> true,
        (key, value) -> {
          addSavedRows(key);
          if (!chunk.isFull() && Arrays.compareUnsigned(key, nextKey) >= 0) {
            addRow(key, value);
          }
          return !chunk.isFull();
        });
    addSavedRows(null);
    return chunk.takeBytes();
  }

  private void saveRow(byte[] key, Supplier<byte @Nullable []> currentValue) {
    if (failureReason == null
        && Arrays.compareUnsigned(key, nextKey) >= 0
        && !savedRows.containsKey(key)) {
      byte[] value = currentValue.get();
      try {
        savedRows.put(
            key.clone(),
            value == null ? Optional.empty() : Optional.of(savedValues.appendValue(value)));
      } catch (IOException e) {
        fail("cannot save an overwritten row: " + e.getMessage());
        return;
      }
      savedBytes += ENTRY_OVERHEAD_BYTES + key.length;
      if (savedBytes > MAX_SAVED_BYTES || savedValues.getByteCount() > MAX_SPILLED_BYTES) {
        fail(
            savedRows.size()
                + " unread rows and "
                + savedValues.getByteCount()
                + " bytes were overwritten, which exceeds the limit");
      }
    }
  }

  /** Adds the saved rows up to and including {@code lastKey}, or all, until the chunk is full. */
  private void addSavedRows(byte @Nullable [] lastKey) {
    while (!chunk.isFull() && !savedRows.isEmpty()) {
      Map.Entry<byte[], Optional<SpillFile.Extent>> first = savedRows.firstEntry();
      if (lastKey != null && Arrays.compareUnsigned(first.getKey(), lastKey) > 0) {
        return;
      }
      savedRows.pollFirstEntry();
      savedBytes -= ENTRY_OVERHEAD_BYTES + first.getKey().length;
      addRow(first.getKey(), first.getValue().map(this::readSavedValue).orElse(null));
    }
  }

  private void addRow(byte[] key, byte @Nullable [] value) {
    if (value != null) {
      chunk.addRow(key, value);
    }
    nextKey = Arrays.copyOf(key, key.length + 1);
  }

  private byte[] readSavedValue(SpillFile.Extent extent) {
    try {
      return savedValues.readValue(extent);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read an overwritten row of a snapshot", e);
    }
  }
}
