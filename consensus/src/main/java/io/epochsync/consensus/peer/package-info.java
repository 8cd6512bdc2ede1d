/** Encodes and batches the messages between nodes. */
package io.epochsync.consensus.peer;
