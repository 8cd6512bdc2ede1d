package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that a {@link Store} applies atomically and in order. Not thread-safe. */
public final class RowBatch {
  /**
   * A put, or a delete if {@code value} is null.
   *
   * @param isPrefix whether the delete also applies to every key that starts with {@code key}
   */
  public record Write(byte[] key, byte @Nullable [] value, boolean isPrefix) {
    public Write(byte[] key, byte @Nullable [] value) {
      this(key, value, false);
    }
  }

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

  /** Deletes the rows whose keys start with {@code prefix}, without reading them. */
  public void deletePrefix(byte[] prefix) {
    if (prefix.length == 0) {
      throw new IllegalArgumentException("the prefix of a deletion must not be empty");
    }
    writes.add(new Write(prefix, null, true));
    byteCount += 2L * prefix.length;
  }

  /** Returns the size of all keys and values. */
  public long getByteCount() {
    return byteCount;
  }

  public List<Write> getWrites() {
    return writes;
  }
}
