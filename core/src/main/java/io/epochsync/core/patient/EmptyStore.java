package io.epochsync.core.patient;

import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A read-only store without rows, for content whose rows are all in memory. */
final class EmptyStore implements Store {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return null;
  }

  @Override
  public void scanPrefix(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {}

  @Override
  public void write(RowBatch batch) {
    throw new UnsupportedOperationException("an empty store is read-only");
  }

  @Override
  public void sync() {}

  @Override
  public Runnable prepareErasure() {
    return () -> {};
  }

  @Override
  public Snapshot openSnapshot() {
    throw new UnsupportedOperationException("an empty store has no snapshot");
  }

  @Override
  public Import beginImport() {
    throw new UnsupportedOperationException("an empty store is read-only");
  }
}
