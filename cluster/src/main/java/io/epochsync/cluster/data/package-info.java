/**
 * The data plane. {@link ShardDataPlane} assembles the subpackages for one shard. Other modules
 * start at {@link DataPlanes}.
 */
package io.epochsync.cluster.data;
