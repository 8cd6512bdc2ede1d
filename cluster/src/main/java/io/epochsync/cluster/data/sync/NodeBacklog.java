package io.epochsync.cluster.data.sync;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The sums of the {@link ReaderBacklog}s of a node's shards, which share its cores, its HTTP
 * threads and its link. Thread-safe.
 */
public final class NodeBacklog {
  final AtomicLong changeMicros = new AtomicLong();
  final AtomicLong resyncMicros = new AtomicLong();
}
