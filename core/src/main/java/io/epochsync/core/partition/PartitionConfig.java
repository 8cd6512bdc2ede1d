package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ContentSizes;

/** The identity of a partition in its cluster. */
public record PartitionConfig(
    int partition, int partitionCount, Hashes hashes, ContentSizes contentSizes) {
  public PartitionConfig(int partition, int partitionCount, Hashes hashes) {
    this(partition, partitionCount, hashes, ContentSizes.DEFAULT);
  }
}
