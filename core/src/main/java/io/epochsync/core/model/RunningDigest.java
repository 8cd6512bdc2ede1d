package io.epochsync.core.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a sequence of numbers, with its values after the most recent log entries. It is stored
 * and compared between replicas, so the algorithm is part of the format. Not thread-safe.
 */
public final class RunningDigest {
  private static final int HISTORY_LENGTH = 2_048;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final long[] history = new long[HISTORY_LENGTH];
  private long firstIndex;
  private long lastIndex;
  private long value;

  public long getValue() {
    return value;
  }

  public void add(long first, long second) {
    value = HASHER.hashLongLongLongToLong(value, first, second);
  }

  /** Continues from {@code storedValue}, the value after entry {@code index}. */
  public void restoreValue(long index, long storedValue) {
    value = storedValue;
    firstIndex = index;
    finishEntry(index);
  }

  /** Makes the values after the entries so far unknown. */
  public void clearHistory() {
    firstIndex = lastIndex + 1;
  }

  /** Records the value after entry {@code index}, which must follow the previous entry. */
  public void finishEntry(long index) {
    lastIndex = index;
    history[(int) (index % HISTORY_LENGTH)] = value;
  }

  /** Returns the value after entry {@code index}, or null if that is not a recent entry. */
  public @Nullable Long findValue(long index) {
    boolean isRecent =
        index >= firstIndex && index <= lastIndex && lastIndex - index < HISTORY_LENGTH;
    return isRecent ? history[(int) (index % HISTORY_LENGTH)] : null;
  }
}
