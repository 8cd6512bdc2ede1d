package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes that a {@link Store} applies atomically and in order. Not thread-safe. */
public final class RowBatch {
  /** A put, or a delete if {@code value} is null. */
  public record Write(byte[] key, byte @Nullable [] value) {}

  private final List<Write> writes = new ArrayList<>();

  public void put(byte[] key, byte[] value) {
    writes.add(new Write(key, value));
  }

  public void delete(byte[] key) {
    writes.add(new Write(key, null));
  }

  public List<Write> getWrites() {
    return writes;
  }
}
