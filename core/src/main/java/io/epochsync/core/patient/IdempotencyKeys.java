package io.epochsync.core.patient;

/** The expiry rules of idempotency keys. */
public final class IdempotencyKeys {
  /** How long a key that carries a timestamp is remembered. */
  public static final long RETENTION_MILLIS = 14 * 86_400_000L;

  /** The timestamp of a key that has none, which no horizon passes. */
  public static final long NO_TIMESTAMP = Long.MAX_VALUE;

  private IdempotencyKeys() {}

  /** Returns the Unix milliseconds of a UUIDv7 {@code key}, or {@link #NO_TIMESTAMP}. */
  public static long getTimestamp(String key) {
    return PackedKey.of(key).getTimestamp();
  }

  /**
   * Returns the time before which an applied write lets keys expire. A horizon never goes back, so
   * it advances only as far as the clocks of the device and of the server agree.
   */
  public static long computeHorizon(long keyMillis, long commitMillis) {
    return keyMillis == NO_TIMESTAMP ? 0 : Math.min(keyMillis, commitMillis) - RETENTION_MILLIS;
  }
}
