package io.epochsync.core.store;

import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Calls {@code scanListener} after each scan of {@code rows}, and the other after each write. */
public record ObservedStore(Store rows, Runnable scanListener, Consumer<RowBatch> writeListener)
    implements Store {
  @Override
  public byte[] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void scanPrefix(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    rows.scanPrefix(prefix, visitor);
    scanListener.run();
  }

  @Override
  public void write(RowBatch batch) {
    rows.write(batch);
    writeListener.accept(batch);
  }

  @Override
  public void sync() {
    rows.sync();
  }

  @Override
  public Runnable prepareErasure() {
    return rows.prepareErasure();
  }

  @Override
  public Snapshot openSnapshot() {
    return rows.openSnapshot();
  }

  @Override
  public Import beginImport() {
    return rows.beginImport();
  }
}
