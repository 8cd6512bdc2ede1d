package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that a {@link Store} applies atomically and in order. Not thread-safe. */
public final class RowBatch {
  /** A put, or a delete if {@code value} is null. */
  public record Write(byte[] key, byte @Nullable [] value) {}

  private final List<Write> writes = new ArrayList<>();
  private long byteCount;

  public void put(byte[] key, byte[] value) {
    writes.add(new Write(key, value));
    byteCount += key.length + value.length;
  }

  public void delete(byte[] key) {
    writes.add(new Write(key, null));
    byteCount += key.length;
  }

  /** Returns the size of all keys and values. */
  public long getByteCount() {
    return byteCount;
  }

  public List<Write> getWrites() {
    return writes;
  }
}
