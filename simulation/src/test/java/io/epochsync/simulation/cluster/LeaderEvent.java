package io.epochsync.simulation.cluster;

/** The instants at which a fault is most likely to expose a bug in a leader. */
public enum LeaderEvent {
  /** The node has won an election, and has not sent its first entry yet. */
  ELECTION,
  /** The node has appended a membership change, and is sending it. */
  MEMBERSHIP_CHANGE,
  /** The node has applied an entry, which only a bare majority may have. */
  COMMIT
}
