package io.epochsync.bench.net;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** A monotonic clock in microseconds since 1970, which generator processes align. Thread-safe. */
public final class RunClock {
  private volatile long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  public long getMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  /** Moves the clock. It must not be called once evidence is recorded. */
  public synchronized void addOffset(long micros) {
    originMicros += micros;
  }

  public void sleepUntil(long micros) {
    for (long remaining = micros - getMicros(); remaining > 0; remaining = micros - getMicros()) {
      LockSupport.parkNanos(remaining * 1000);
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("the run was interrupted");
      }
    }
  }

  public void sleepMicros(long micros) {
    sleepUntil(getMicros() + micros);
  }

  public static long toMicros(double seconds) {
    return Math.round(seconds * 1e6);
  }
}
