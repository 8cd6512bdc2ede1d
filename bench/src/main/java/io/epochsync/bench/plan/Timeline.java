package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;

/**
 * Divides the backlog into equal slices of at most 10 simulated minutes. Cursors are taken, and
 * history is released, at the start of a slice; slice {@code sliceCount} is the backlog's end.
 *
 * @param horizonSlice the first slice whose history the cluster must keep
 */
public record Timeline(int sliceCount, double sliceHours, int horizonSlice) {
  private static final int MIN_SLICES_PER_HOUR = 6;

  public static Timeline of(Workload workload) {
    double hours = workload.getBacklogHours();
    int sliceCount = Math.max(1, (int) Math.ceil(hours * MIN_SLICES_PER_HOUR));
    double releasedHours = Math.max(0, hours - workload.retentionHours());
    return new Timeline(
        sliceCount,
        hours / sliceCount,
        releasedHours == 0 ? 0 : (int) (releasedHours * sliceCount / hours));
  }

  /** Returns the slice that contains the simulated time {@code hours}. */
  int findSlice(double hours) {
    return Math.min(sliceCount - 1, (int) (hours / sliceHours));
  }

  /** Returns the slice whose start is nearest to {@code offlineHours} before the backlog's end. */
  int findOfflineSlice(double offlineHours) {
    return sliceCount - (int) Math.round(offlineHours / sliceHours);
  }
}
