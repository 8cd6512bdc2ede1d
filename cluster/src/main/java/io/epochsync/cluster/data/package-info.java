/**
 * The data plane. {@link ShardDataPlane} assembles the subpackages for one shard. Other packages
 * use only {@link DataPlanes} and {@link DataPlaneConfig}.
 */
package io.epochsync.cluster.data;
