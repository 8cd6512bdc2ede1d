package io.epochsync.bench.net;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.workload.Workload;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * The network link that all connections of one pool share: bandwidth, delay and drops. Thread-safe.
 */
public final class Link {
  private static final double MIN_DROP_BYTES = 100;
  private static final double MAX_DROP_BYTES = 8e6;
  private static final int MAX_OUTAGE_MICROS = 1_000_000;

  /** A transfer may start this far in the past, so that late timers do not lower the bandwidth. */
  private static final int TIMER_SLACK_MICROS = 2000;

  private final Workload.LinkProfile profile;
  private final SplittableRandom random;
  private final LongAdder downloadBytes = new LongAdder();
  private final LongAdder uploadBytes = new LongAdder();
  private long downloadIdleMicros;
  private long uploadIdleMicros;
  private long bytesUntilDrop;
  private volatile long outageEndMicros;

  public Link(Workload.LinkProfile profile, SplittableRandom random) {
    this.profile = profile;
    this.random = random;
    bytesUntilDrop = drawBytesUntilDrop();
  }

  public static Link createUnconstrained() {
    return new Link(Workload.LinkProfile.UNCONSTRAINED, new SplittableRandom(0));
  }

  /** Returns the received TCP payload, which includes TLS and HTTP framing. */
  public long getDownloadBytes() {
    return downloadBytes.sum();
  }

  public long getUploadBytes() {
    return uploadBytes.sum();
  }

  Workload.LinkProfile getProfile() {
    return profile;
  }

  long getRoundTripMicros() {
    return Math.round(profile.roundTripMs() * 1000);
  }

  /** Returns the end of the outage after the latest drop, or 0 if there was no drop. */
  long getOutageEndMicros() {
    return outageEndMicros;
  }

  /** Counts received bytes, and returns whether the link drops before their end. */
  boolean countDownload(int byteCount, RunClock clock) {
    downloadBytes.add(byteCount);
    if (profile.dropProbability() == 0) {
      return false;
    }
    synchronized (this) {
      bytesUntilDrop -= byteCount;
      if (bytesUntilDrop >= 0) {
        return false;
      }
      bytesUntilDrop = drawBytesUntilDrop();
      outageEndMicros = clock.getMicros() + random.nextInt(MAX_OUTAGE_MICROS);
      return true;
    }
  }

  void countUpload(int byteCount) {
    uploadBytes.add(byteCount);
  }

  /** Queues bytes behind earlier ones, and returns when their last bit has been received. */
  synchronized long reserveDownload(int byteCount, long nowMicros) {
    return downloadIdleMicros =
        computeEndMicros(
            downloadIdleMicros,
            nowMicros,
            byteCount,
            requireNonNull(profile.downloadMbitPerSecond()));
  }

  /** Queues bytes behind earlier ones, and returns when their last bit has been sent. */
  synchronized long reserveUpload(int byteCount, long nowMicros) {
    return uploadIdleMicros =
        computeEndMicros(
            uploadIdleMicros, nowMicros, byteCount, requireNonNull(profile.uploadMbitPerSecond()));
  }

  private static long computeEndMicros(
      long idleMicros, long nowMicros, int byteCount, double mbitPerSecond) {
    return Math.max(idleMicros, nowMicros - TIMER_SLACK_MICROS)
        + Math.round(byteCount * 8.0 / mbitPerSecond);
  }

  private long drawBytesUntilDrop() {
    return random.nextDouble() < profile.dropProbability()
        ? (long) (MIN_DROP_BYTES * Math.pow(MAX_DROP_BYTES / MIN_DROP_BYTES, random.nextDouble()))
        : Long.MAX_VALUE;
  }
}
