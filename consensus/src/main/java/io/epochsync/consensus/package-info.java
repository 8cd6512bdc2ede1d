/**
 * The interface to Raft: a {@link RaftHost} runs many groups, each of which drives a {@link
 * ReplicatedStateMachine}.
 */
package io.epochsync.consensus;
