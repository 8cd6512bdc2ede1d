/**
 * Connects a partition's state machine to Raft and to its store, and does its leader's work. Start
 * at {@link PartitionReplica}.
 */
package io.epochsync.cluster.data.replica;
