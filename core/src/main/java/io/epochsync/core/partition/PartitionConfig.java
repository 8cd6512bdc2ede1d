package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ContentSizes;

/**
 * The identity of a partition in its cluster, and the sizes that this node uses for it.
 *
 * @param maxReviewBytes the limit of {@link ReleasePlan#countInputBytes}
 * @param maxPartBytes about the size of the writes in one part of a {@link PartialReview}
 */
public record PartitionConfig(
    int partition,
    int partitionCount,
    Hashes hashes,
    ContentSizes contentSizes,
    long maxReviewBytes,
    long maxPartBytes) {
  /** Covers the largest write to the largest record. */
  public static final long MIN_REVIEW_BYTES = 8 << 20;

  public PartitionConfig(int partition, int partitionCount, Hashes hashes) {
    this(partition, partitionCount, hashes, ContentSizes.DEFAULT, MIN_REVIEW_BYTES, 2 << 20);
  }
}
