package io.epochsync.cluster.data.admission;

/** The exponentially weighted rate at which a non-empty queue starts tasks. Not thread-safe. */
final class DrainRate {
  private static final long MAX_ESTIMATE_MILLIS = 3_600_000;

  private final double timeConstantMillis;
  private long updatedMillis;
  private double weight;
  private double durationMillis;

  DrainRate(double timeConstantMillis) {
    this.timeConstantMillis = timeConstantMillis;
  }

  void restart(long nowMillis) {
    updatedMillis = nowMillis;
    weight = 0;
    durationMillis = 0;
  }

  void recordStart(long nowMillis, long taskWeight) {
    advanceTo(nowMillis);
    weight += taskWeight;
  }

  /** Returns how long starting {@code queuedWeight} takes. It is at most an hour. */
  long estimateMillis(long nowMillis, long queuedWeight) {
    advanceTo(nowMillis);
    return (long)
        Math.min(MAX_ESTIMATE_MILLIS, queuedWeight * durationMillis / Math.max(1, weight));
  }

  private void advanceTo(long nowMillis) {
    double decay = StrictMath.exp((updatedMillis - nowMillis) / timeConstantMillis);
    weight *= decay;
    durationMillis = durationMillis * decay + (1 - decay) * timeConstantMillis;
    updatedMillis = nowMillis;
  }
}
