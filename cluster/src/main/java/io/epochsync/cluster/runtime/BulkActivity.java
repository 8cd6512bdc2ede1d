package io.epochsync.cluster.runtime;

/** The bulk work of a shard or a node, in ascending order of urgency. */
public enum BulkActivity {
  NONE,
  /** A wave of reassignments is running. */
  REASSIGNMENTS,
  /** Catch-ups or imports wait. */
  BACKLOG;

  public BulkActivity combineWith(BulkActivity other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
