package io.epochsync.storage;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.RowChunk;
import io.epochsync.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one group. They are those of its current generation; an import fills another
 * generation and then makes it the current one.
 *
 * <p>Writers hold {@code writeLock}. Readers take no lock: {@code prefix} changes before a
 * generation's rows are deleted, so a read is valid if {@code prefix} is the same after it.
 */
final class RocksStore implements Store {
  private final Database database;
  private final int groupId;
  private final Object writeLock = new Object();
  private final List<RowSnapshot> openSnapshots = new CopyOnWriteArrayList<>();
  private int lastAllocatedGeneration;
  private volatile long lastSequence;

  /** The prefix of the current generation's keys, or null once the store is destroyed. */
  private volatile byte @Nullable [] prefix;

  RocksStore(Database database, int groupId) {
    this.database = database;
    this.groupId = groupId;
    // The start of the provider deletes rows without a store.
    this.lastSequence = database.getLastSequence();
    this.lastAllocatedGeneration = readGeneration(database, groupId);
    this.prefix = Keys.encodeRowPrefix(groupId, lastAllocatedGeneration);
  }

  static int readGeneration(Database database, int groupId) {
    byte[] value = database.get(Keys.encodeGroupKey(Keys.GENERATION_TABLE, groupId));
    return value == null ? 0 : ByteBuffer.wrap(value).getInt();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    while (true) {
      byte[] readPrefix = getPrefix();
      byte[] value = database.get(Keys.encodeRowKey(readPrefix, key));
      if (readPrefix == prefix) {
        return value;
      }
    }
  }

  @Override
  public void scanPrefix(byte[] keyPrefix, BiConsumer<byte[], byte[]> visitor) {
    boolean isComplete;
    do {
      byte[] readPrefix = getPrefix();
      isComplete =
          database.scan(
              keyPrefix.length == 0
                  ? Keys.listRangesFrom(readPrefix, keyPrefix)
                  : List.of(Keys.Range.ofPrefix(Keys.encodeRowKey(readPrefix, keyPrefix))),
              readPrefix.length,
              () -> readPrefix == prefix,
              (key, value) -> {
                visitor.accept(key, value);
                return true;
              });
    } while (!isComplete);
  }

  @Override
  public void write(RowBatch batch) {
    synchronized (writeLock) {
      byte[] writePrefix = getPrefix();
      openSnapshots.forEach(snapshot -> snapshot.saveRows(batch));
      lastSequence = database.writeRows(writePrefix, batch);
    }
  }

  @Override
  public void sync() {
    getPrefix();
    database.flush(lastSequence);
  }

  @Override
  public Runnable prepareErasure() {
    getPrefix();
    long sequence = lastSequence;
    return () -> database.eraseGroup(groupId, sequence, CompactionThrottle.Urgency.ERASURE);
  }

  @Override
  public Snapshot openSnapshot() {
    RowSnapshot snapshot;
    synchronized (writeLock) {
      snapshot = new RowSnapshot(database, getPrefix());
      openSnapshots.add(snapshot);
    }
    return new Snapshot() {
      @Override
      public byte[] readChunk() {
        synchronized (writeLock) {
          getPrefix();
          return snapshot.readChunk();
        }
      }

      @Override
      public void close() {
        snapshot.fail("it is closed");
        openSnapshots.remove(snapshot);
      }
    };
  }

  @Override
  public Import beginImport() {
    synchronized (writeLock) {
      getPrefix();
      return new GenerationImport(++lastAllocatedGeneration);
    }
  }

  /** Deletes the rows of all generations, and records that they are still to be erased. */
  void destroy() {
    synchronized (writeLock) {
      prefix = null;
      database.write(
          batch -> {
            Database.addRowDeletion(batch, Keys.encodeGroupKey(Keys.ROW_TABLE, groupId));
            batch.delete(Keys.encodeGroupKey(Keys.GENERATION_TABLE, groupId));
            batch.put(Keys.encodeGroupKey(Keys.PENDING_ERASURE_TABLE, groupId), new byte[0]);
          });
    }
  }

  /** Returns the current prefix, or throws if the store is closed or destroyed. */
  private byte[] getPrefix() {
    database.checkOpen();
    byte[] currentPrefix = prefix;
    if (currentPrefix == null) {
      throw new IllegalStateException("the store of group " + groupId + " is destroyed");
    }
    return currentPrefix;
  }

  private final class GenerationImport implements Import {
    private final int generation;
    private final byte[] importPrefix;
    private final RowChunk.Reader reader = new RowChunk.Reader();
    private boolean finished;

    GenerationImport(int generation) {
      this.generation = generation;
      this.importPrefix = Keys.encodeRowPrefix(groupId, generation);
    }

    @Override
    public void writeChunk(byte[] chunk) {
      RowBatch batch = new RowBatch();
      reader.visitRows(chunk, batch::put);
      synchronized (writeLock) {
        checkUnfinished();
        database.writeRows(importPrefix, batch);
      }
    }

    @Override
    public void commit() {
      synchronized (writeLock) {
        checkUnfinished();
        finished = true;
        byte[] replacedPrefix = getPrefix();
        byte[] generationKey = Keys.encodeGroupKey(Keys.GENERATION_TABLE, groupId);
        byte[] generationValue = ByteBuffer.allocate(Integer.BYTES).putInt(generation).array();
        long sequence = database.write(batch -> batch.put(generationKey, generationValue));
        prefix = importPrefix;
        openSnapshots.forEach(snapshot -> snapshot.fail("an import replaced the rows"));
        lastSequence = database.deleteRows(replacedPrefix);
        database.flush(sequence);
      }
    }

    @Override
    public void abort() {
      synchronized (writeLock) {
        // After a destroy, a new store of this group can use the same generation.
        if (!finished && prefix != null && database.isOpen()) {
          lastSequence = database.deleteRows(importPrefix);
        }
        finished = true;
      }
    }

    private void checkUnfinished() {
      getPrefix();
      if (finished) {
        throw new IllegalStateException("the import is already committed or aborted");
      }
    }
  }
}
