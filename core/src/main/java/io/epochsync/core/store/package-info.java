/** The interface to a partition's key-value store, and the checkpoints that write to it. */
package io.epochsync.core.store;
