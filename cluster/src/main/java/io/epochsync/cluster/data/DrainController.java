package io.epochsync.cluster.data;

/**
 * Computes the factor by which the bulk write window must grow so that waiting pushes are admitted
 * before their clients time out. It is 1 while they will be. See journal/scale-out.md. Owned by the
 * event loop.
 */
final class DrainController {
  /** Well below the 20 s after which the client libraries repeat a request. */
  private static final long TARGET_WAIT_MILLIS = 12_000;

  /** TLS handshakes dominate the start of a storm, so its admission rate predicts nothing. */
  private static final long MIN_WAIT_MILLIS = 2_000;

  private static final long INTERVAL_MILLIS = 1_000;
  private static final double MAX_STEP = 2;

  /** A larger window only lengthens commits, because the CPU is then the limit. */
  private static final double MAX_FACTOR = 6;

  private long intervalStartMillis = Long.MIN_VALUE / 2;
  private long admittedBytes;
  private double factor = 1;

  /** Records a push of {@code bodyBytes} that waited, and left {@code queuedBytes} behind it. */
  void recordAdmission(long nowMillis, long waitMillis, int bodyBytes, long queuedBytes) {
    admittedBytes += bodyBytes;
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (waitMillis < MIN_WAIT_MILLIS) {
      factor = 1;
    } else if (elapsedMillis >= INTERVAL_MILLIS) {
      double drainMillis = (double) queuedBytes * elapsedMillis / Math.max(1, admittedBytes);
      long remainingMillis = Math.max(INTERVAL_MILLIS, TARGET_WAIT_MILLIS - waitMillis);
      double step = Math.clamp(drainMillis / remainingMillis, 1 / MAX_STEP, MAX_STEP);
      factor = Math.clamp(factor * step, 1, MAX_FACTOR);
    } else {
      return;
    }
    intervalStartMillis = nowMillis;
    admittedBytes = 0;
  }

  /** Returns the factor, which expires when no push has been admitted for a few intervals. */
  double getFactor(long nowMillis) {
    return nowMillis - intervalStartMillis < 3 * INTERVAL_MILLIS ? factor : 1;
  }
}
