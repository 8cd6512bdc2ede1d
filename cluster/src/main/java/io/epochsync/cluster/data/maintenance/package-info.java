/** Periodic work: checkpoints, feed retention, patient indexes and cache warming. */
package io.epochsync.cluster.data.maintenance;
