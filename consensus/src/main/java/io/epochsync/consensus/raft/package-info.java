/** Implements Raft groups with MicroRaft. Start at {@link MicroRaftHost}. */
package io.epochsync.consensus.raft;
