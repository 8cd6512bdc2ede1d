package io.epochsync.consensus.simulated;

/** The monotonic and wall clocks of one machine. Both keep running while its process is paused. */
public final class SimulatedClock {
  /** The true wall time at the start of every simulation: 2027-01-01T00:00:00Z. */
  public static final long START_WALL_MILLIS = 1_798_761_600_000L;

  private final Scheduler scheduler;
  private long monotonicOffsetMillis;
  private long wallOffsetMillis;
  private double rate = 1;
  private long rateChangeTimeMicros;
  private long elapsedMicrosAtRateChange;

  SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getMonotonicMillis() {
    return monotonicOffsetMillis + getElapsedMicros() / 1000;
  }

  public long getWallMillis() {
    return START_WALL_MILLIS + wallOffsetMillis + getElapsedMicros() / 1000;
  }

  /** Makes both clocks advance by {@code rate} seconds per true second. */
  public void setRate(double rate) {
    elapsedMicrosAtRateChange = getElapsedMicros();
    rateChangeTimeMicros = scheduler.getTimeMicros();
    this.rate = rate;
  }

  /** Makes the wall clock jump to {@code offsetMillis} ahead of its undisturbed value. */
  public void setWallOffset(long offsetMillis) {
    wallOffsetMillis = offsetMillis;
  }

  /** Changes the arbitrary origin of the monotonic clock, which a new process cannot rely on. */
  void setMonotonicOffset(long offsetMillis) {
    monotonicOffsetMillis = offsetMillis;
  }

  /** Returns a true duration in which this clock advances by at least {@code durationMillis}. */
  long convertToTrueMicros(long durationMillis) {
    return (long) Math.ceil(Math.min(durationMillis, 1L << 40) * 1000 / rate) + 1;
  }

  private long getElapsedMicros() {
    return elapsedMicrosAtRateChange
        + (long) ((scheduler.getTimeMicros() - rateChangeTimeMicros) * rate);
  }
}
