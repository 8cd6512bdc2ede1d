package io.epochsync.core.patient;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** An immutable list that needs 8 bytes for each hash, as {@link Basis#estimateBytes} counts. */
final class UnboxedHashes extends AbstractList<Long> implements RandomAccess {
  private final long[] hashes;

  private UnboxedHashes(List<Long> boxed) {
    hashes = boxed.stream().mapToLong(Long::longValue).toArray();
  }

  static List<Long> copyOf(List<Long> hashes) {
    return hashes.isEmpty() ? List.of() : new UnboxedHashes(hashes);
  }

  @Override
  public Long get(int index) {
    return hashes[index];
  }

  @Override
  public int size() {
    return hashes.length;
  }
}
