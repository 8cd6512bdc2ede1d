package io.epochsync.cluster.runtime;

import io.epochsync.protocol.WireName;

/** A shard's decision about background work, which metrics count. */
public enum SchedulingDecision implements WireName {
  /** A checkpoint starts in order to release memory or to bound the replay of the log. */
  CHECKPOINT,
  /** Such a checkpoint also flushes segments. */
  FLUSH,
  /** A pass starts that stores the states of a team for resyncs. */
  STORE_BUNDLES,
  /** A checkpoint or flush that is due waits for the end of bulk load. */
  POSTPONE_CHECKPOINT,
  /** A follower's committed entries may wait for the shard's catch-ups. */
  POSTPONE_ENTRIES,
  /** Stored blocks of a feed are merged into a span. */
  MERGE_BLOCKS
}
