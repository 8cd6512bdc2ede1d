/**
 * The interfaces through which time, randomness, threads, the network and the disk reach a node, so
 * that a simulation can replace them.
 */
package io.epochsync.consensus.runtime;
