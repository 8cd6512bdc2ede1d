package io.epochsync.server.http;

import java.util.concurrent.TimeUnit;

/**
 * The size of an {@link EgressWindow}: the bytes that it has recently passed in {@link
 * #TARGET_DELAY_NANOS}. It grows until bytes spend that time in the network, so the delay of live
 * requests does not depend on the link's speed. See journal/request-classes.md. Not thread-safe.
 */
final class EgressLimit {
  static final long MIN_BYTES = 1 << 20;
  static final long MAX_BYTES = 16 << 20;

  /** On busy machines, a round trip with its waits for cores can take 25 ms without any queue. */
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private long limitBytes = MIN_BYTES;
  private long intervalStartNanos;
  private long intervalBytes;

  EgressLimit(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  long getBytes() {
    return limitBytes;
  }

  /** Records that {@code byteCount} bytes have entered the window since the previous call. */
  void recordBytes(long byteCount, long nowNanos) {
    intervalBytes += byteCount;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      limitBytes =
          Math.clamp(
              (long) ((double) intervalBytes * TARGET_DELAY_NANOS / elapsedNanos),
              MIN_BYTES,
              MAX_BYTES);
      intervalStartNanos = nowNanos;
      intervalBytes = 0;
    }
  }
}
