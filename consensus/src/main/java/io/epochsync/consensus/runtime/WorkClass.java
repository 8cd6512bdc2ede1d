package io.epochsync.consensus.runtime;

/**
 * The classes of a node's work, highest first. Each has a guaranteed share of a thread's or a
 * pool's time, and the highest class with waiting work gets the rest. Work that has started ranks
 * above the start of more, so a backlog waits for admission and not ahead of live requests. See
 * journal/scheduler.md.
 */
public enum WorkClass {
  /** Messages of peers and other shards, syncs of the log, and entries that a write waits for. */
  CONSENSUS(30),

  /**
   * The start of a call that revokes, suspends or purges, whose later steps are messages, and the
   * metrics and pages with which operators watch a node.
   */
  REMOVAL(5),

  /** Live writes, polls, other short requests, and the later steps of admitted bulk writes. */
  LIVE(30),

  /** Queued writes and imports. They precede pulls, which can move to another replica. */
  BULK_PUSH(10),

  /** The pages of catch-ups. */
  BULK_PULL(15),

  /** The pages of resyncs, and long reads of administrators. */
  RESYNC(5),

  /** Work that no request waits for. */
  BACKGROUND(3);

  final int sharePercent;

  WorkClass(int sharePercent) {
    this.sharePercent = sharePercent;
  }

  public boolean isBulk() {
    return compareTo(LIVE) > 0;
  }
}
