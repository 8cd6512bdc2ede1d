package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A deterministic {@link Store} that gives no more than the interface promises: unsynced batches
 * can be lost, and overwritten values stay on the simulated disk until they are erased. Arrays are
 * copied in and out, and stored arrays are never modified. Thread-safe.
 */
public final class InMemoryStore implements Store {
  private TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** For each unsynced batch, the writes that undo it when applied in reverse order. */
  private final List<List<RowBatch.Write>> undoBatches = new ArrayList<>();

  private final List<byte[]> obsoleteValues = new ArrayList<>();
  private boolean wasOpened;
  private boolean closed;

  @Override
  public synchronized byte[] get(byte[] key) {
    checkOpen();
    byte[] value = rows.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void scanPrefix(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    RowBatch matches = new RowBatch();
    synchronized (this) {
      checkOpen();
      for (var row : rows.tailMap(prefix).entrySet()) {
        int mismatchIndex = Arrays.mismatch(prefix, row.getKey());
        if (mismatchIndex >= 0 && mismatchIndex < prefix.length) {
          break;
        }
        matches.put(row.getKey().clone(), row.getValue().clone());
      }
    }
    matches.getWrites().forEach(row -> visitor.accept(row.key(), row.value()));
  }

  @Override
  public synchronized void write(RowBatch batch) {
    checkOpen();
    List<RowBatch.Write> undoBatch = new ArrayList<>();
    for (var write : batch.getWrites()) {
      List<byte[]> keys = new ArrayList<>(List.of(write.key().clone()));
      if (write.isPrefix()) {
        scanPrefix(write.key(), (key, _) -> keys.add(key));
      }
      for (byte[] key : keys) {
        byte[] previous = replaceRow(key, write.value() == null ? null : write.value().clone());
        undoBatch.add(new RowBatch.Write(key, previous));
        if (previous != null) {
          obsoleteValues.add(previous);
        }
      }
    }
    undoBatches.add(undoBatch);
  }

  @Override
  public synchronized void sync() {
    checkOpen();
    undoBatches.clear();
  }

  @Override
  public synchronized Runnable prepareErasure() {
    checkOpen();
    Set<byte[]> erasedValues = Set.copyOf(obsoleteValues);
    return () -> {
      synchronized (this) {
        sync();
        obsoleteValues.removeIf(erasedValues::contains);
      }
    };
  }

  synchronized boolean hasRows() {
    return !rows.isEmpty();
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    checkOpen();
    var exportedRows = rows;
    var remainingRows = new TreeMap<>(rows).entrySet().iterator();
    return new Snapshot() {
      private final RowChunk chunk = new RowChunk();

      @Override
      public byte[] readChunk() {
        synchronized (InMemoryStore.this) {
          checkOpen();
          if (rows != exportedRows) {
            throw new IllegalStateException("the snapshot has ended: an import replaced the rows");
          }
        }
        while (remainingRows.hasNext() && !chunk.isFull()) {
          var row = remainingRows.next();
          chunk.addRow(row.getKey(), row.getValue());
        }
        return chunk.takeBytes();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Import beginImport() {
    checkOpen();
    return new Import() {
      private final TreeMap<byte[], byte[]> importedRows = new TreeMap<>(Arrays::compareUnsigned);
      private final RowChunk.Reader reader = new RowChunk.Reader();
      private boolean finished;

      @Override
      public void writeChunk(byte[] chunk) {
        checkUnfinished();
        reader.visitRows(chunk, importedRows::put);
      }

      @Override
      public void commit() {
        synchronized (InMemoryStore.this) {
          checkUnfinished();
          finished = true;
          obsoleteValues.addAll(rows.values());
          rows = importedRows;
          sync();
        }
      }

      @Override
      public void abort() {
        synchronized (InMemoryStore.this) {
          if (!finished) {
            finished = true;
            obsoleteValues.addAll(importedRows.values());
          }
        }
      }

      private void checkUnfinished() {
        checkOpen();
        if (finished) {
          throw new IllegalStateException("the import is already committed or aborted");
        }
      }
    };
  }

  /** Returns an open, independent store with the same rows, unsynced batches and old values. */
  public synchronized InMemoryStore copy() {
    InMemoryStore copy = new InMemoryStore();
    copy.rows.putAll(rows);
    copy.undoBatches.addAll(undoBatches);
    copy.obsoleteValues.addAll(obsoleteValues);
    return copy;
  }

  /** Drops a random suffix of the unsynced batches, from none to all. The others become durable. */
  public synchronized void simulatePowerLoss(RandomGenerator random) {
    int retainedCount = random.nextInt(undoBatches.size() + 1);
    while (undoBatches.size() > retainedCount) {
      undoBatches.removeLast().reversed().forEach(undo -> replaceRow(undo.key(), undo.value()));
    }
    undoBatches.clear();
  }

  /** Visits every value on the simulated disk: current ones, and old ones that are not erased. */
  public synchronized void scanDisk(Consumer<byte[]> visitor) {
    rows.values().forEach(value -> visitor.accept(value.clone()));
    obsoleteValues.forEach(value -> visitor.accept(value.clone()));
  }

  /** A process can find only rows that have reached the disk, also in a copy of a live store. */
  synchronized void open() {
    if (!wasOpened) {
      wasOpened = true;
      sync();
    }
  }

  synchronized void close() {
    closed = true;
  }

  private byte[] replaceRow(byte[] key, byte[] value) {
    return value == null ? rows.remove(key) : rows.put(key, value);
  }

  private synchronized void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the store is closed or destroyed");
    }
  }
}
