package io.epochsync.core.patient;

import java.util.stream.IntStream;

/** The expiry rules of idempotency keys. */
public final class IdempotencyKeys {
  /** How long a key that carries a timestamp is remembered. */
  public static final long RETENTION_MILLIS = 14 * 86_400_000L;

  /** The timestamp of a key that has none, which no horizon passes. */
  public static final long NO_TIMESTAMP = Long.MAX_VALUE;

  private static final int UUID_LENGTH = 36;

  /** For each ASCII character, its hexadecimal value or -1. */
  private static final int[] DIGIT_VALUES =
      IntStream.range(0, 128).map(character -> Character.digit(character, 16)).toArray();

  private IdempotencyKeys() {}

  /** Returns the Unix milliseconds of a UUIDv7 {@code key}, or {@link #NO_TIMESTAMP}. */
  public static long getTimestamp(String key) {
    if (key.length() != UUID_LENGTH
        || key.charAt(8) != '-'
        || key.charAt(13) != '-'
        || key.charAt(14) != '7'
        || key.charAt(18) != '-'
        || key.charAt(23) != '-') {
      return NO_TIMESTAMP;
    }
    long high = parseHex(key, 0, 8);
    long low = parseHex(key, 9, 13);
    long rest = parseHex(key, 15, 18) | parseHex(key, 19, 23) | parseHex(key, 24, UUID_LENGTH);
    return (high | low | rest) < 0 ? NO_TIMESTAMP : high << 16 | low;
  }

  /**
   * Returns the time before which an applied write lets keys expire. A horizon never goes back, so
   * it advances only as far as the clocks of the device and of the server agree.
   */
  public static long computeHorizon(long keyMillis, long commitMillis) {
    return keyMillis == NO_TIMESTAMP ? 0 : Math.min(keyMillis, commitMillis) - RETENTION_MILLIS;
  }

  /** Returns the value of at most 15 digits, or a negative number if one is not hexadecimal. */
  private static long parseHex(String text, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      value = value << 4 | DIGIT_VALUES[Math.min(text.charAt(index), DIGIT_VALUES.length - 1)];
    }
    return value;
  }
}
