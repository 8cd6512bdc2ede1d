/**
 * Erases purged data from every disk, and tracks the devices that may still hold it. Start at
 * {@link SweepCoordinator}.
 */
package io.epochsync.cluster.data.erasure;
