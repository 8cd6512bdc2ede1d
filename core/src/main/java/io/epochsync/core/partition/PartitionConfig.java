package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;

/** The identity of a partition in its cluster. */
public record PartitionConfig(int partition, int partitionCount, Hashes hashes) {}
