package io.epochsync.cluster.data.admission;

/** The exponentially weighted rate at which a non-empty queue starts tasks. Not thread-safe. */
public final class DrainRate {
  private static final long MAX_ESTIMATE_MILLIS = 3_600_000;

  private final double timeConstantMillis;
  private long updatedMillis;
  private double weight;
  private double durationMillis;

  public DrainRate(double timeConstantMillis) {
    this.timeConstantMillis = timeConstantMillis;
  }

  public void restart(long nowMillis) {
    updatedMillis = nowMillis;
    weight = 0;
    durationMillis = 0;
  }

  public void recordStart(long nowMillis, long taskWeight) {
    advanceTo(nowMillis);
    weight += taskWeight;
  }

  /** Returns how long starting {@code queuedWeight} takes. It is at most an hour. */
  long estimateMillis(long nowMillis, long queuedWeight) {
    advanceTo(nowMillis);
    return (long)
        Math.min(MAX_ESTIMATE_MILLIS, queuedWeight * durationMillis / Math.max(1, weight));
  }

  public long estimateWeightPerSecond(long nowMillis) {
    advanceTo(nowMillis);
    return (long) (1_000 * weight / Math.max(1, durationMillis));
  }

  private void advanceTo(long nowMillis) {
    double decay = StrictMath.exp((updatedMillis - nowMillis) / timeConstantMillis);
    weight *= decay;
    durationMillis = durationMillis * decay + (1 - decay) * timeConstantMillis;
    updatedMillis = nowMillis;
  }
}
