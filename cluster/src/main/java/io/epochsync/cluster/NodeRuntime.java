package io.epochsync.cluster;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.core.store.StoreProvider;

/**
 * The thread, clocks, files and sockets of one node. Their creator closes them after {@link
 * ClusterNode#stop}.
 *
 * @param disk the directory of the write-ahead log and of the cached cluster view
 * @param network listening, but not started
 * @param heapBytes the size of the heap, from which cache sizes are derived
 */
public record NodeRuntime(
    EventLoop loop, Disk disk, Network network, StoreProvider stores, long heapBytes) {}
