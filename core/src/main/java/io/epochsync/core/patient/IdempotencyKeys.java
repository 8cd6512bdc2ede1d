package io.epochsync.core.patient;

import java.util.HexFormat;

/** The expiry rules of idempotency keys. */
public final class IdempotencyKeys {
  /** How long a key that carries a timestamp is remembered. */
  public static final long RETENTION_MILLIS = 14 * 86_400_000L;

  /** The timestamp of a key that has none, which no horizon passes. */
  public static final long NO_TIMESTAMP = Long.MAX_VALUE;

  private static final int UUID_LENGTH = 36;

  private IdempotencyKeys() {}

  /** Returns the Unix milliseconds of a UUIDv7 {@code key}, or {@link #NO_TIMESTAMP}. */
  public static long getTimestamp(String key) {
    if (key.length() != UUID_LENGTH || key.charAt(14) != '7') {
      return NO_TIMESTAMP;
    }
    for (int index = 0; index < UUID_LENGTH; index++) {
      boolean isSeparator = index == 8 || index == 13 || index == 18 || index == 23;
      if (isSeparator ? key.charAt(index) != '-' : !HexFormat.isHexDigit(key.charAt(index))) {
        return NO_TIMESTAMP;
      }
    }
    return HexFormat.fromHexDigitsToLong(key, 0, 8) << 16 | HexFormat.fromHexDigits(key, 9, 13);
  }
}
