package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ContentSizes;

/**
 * The identity of a partition in its cluster, and the sizes that this node uses for it.
 *
 * @param maxPartBytes about the size of the writes in one part of a {@link PartialReview}
 */
public record PartitionConfig(
    int partition,
    int partitionCount,
    Hashes hashes,
    ContentSizes contentSizes,
    long maxPartBytes) {
  public PartitionConfig(int partition, int partitionCount, Hashes hashes) {
    this(partition, partitionCount, hashes, ContentSizes.DEFAULT, 2 << 20);
  }
}
