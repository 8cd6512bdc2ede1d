package io.epochsync.cluster.data;

import java.time.Duration;

/**
 * The timing and memory budgets of the data plane.
 *
 * @param leaseMillis the length of a serving lease, which must be the same on every node
 * @param requestTimeoutMillis how long a request is retried inside the cluster
 * @param retentionMillis how long feeds keep their changes
 * @param cacheBytes the budget for built blocks and states
 * @param pageBytes the budget for pages that readers have not accepted yet
 * @param rosterBytes the budget for the pages of rosters and directories
 * @param indexBytes the budget for patient indexes
 * @param imageBytes the budget for decoded patients
 * @param checkpointBytes the buffered changes of all partitions above which checkpoints start
 * @param pushBytes the unanswered pushes above which further ones are refused
 */
public record DataPlaneConfig(
    long leaseMillis,
    long requestTimeoutMillis,
    long retentionMillis,
    long cacheBytes,
    long pageBytes,
    long rosterBytes,
    long indexBytes,
    long imageBytes,
    long checkpointBytes,
    long pushBytes) {
  /** Returns the settings for production on a heap of {@code heapBytes}. */
  public static DataPlaneConfig createDefault(long heapBytes) {
    return new DataPlaneConfig(
        1_500,
        8_000,
        Duration.ofDays(14).toMillis(),
        heapBytes / 5,
        heapBytes / 8,
        heapBytes / 7,
        heapBytes / 5,
        heapBytes / 64,
        heapBytes / 12,
        heapBytes / 16);
  }

  public DataPlaneConfig withRetentionMillis(long millis) {
    return new DataPlaneConfig(
        leaseMillis,
        requestTimeoutMillis,
        millis,
        cacheBytes,
        pageBytes,
        rosterBytes,
        indexBytes,
        imageBytes,
        checkpointBytes,
        pushBytes);
  }
}
