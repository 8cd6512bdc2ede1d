package io.epochsync.cluster.runtime;

import java.util.Arrays;
import java.util.List;

/** The latest latencies of one shard's live pushes. Not thread-safe. */
public final class LatencySamples {
  private static final int CAPACITY = 64;

  private final long[] latenciesMillis = new long[CAPACITY];
  private long count;

  public void addSample(long latencyMillis) {
    latenciesMillis[(int) (count++ % CAPACITY)] = latencyMillis;
  }

  /** Returns the latest samples since the previous call. */
  public List<Long> takeSamples() {
    int sampleCount = (int) Math.min(count, CAPACITY);
    count = 0;
    return Arrays.stream(latenciesMillis, 0, sampleCount).boxed().toList();
  }
}
