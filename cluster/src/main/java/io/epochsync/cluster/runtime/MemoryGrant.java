package io.epochsync.cluster.runtime;

/**
 * The consumers of a {@link MemoryPool}, with their default shares of the heap in thousandths,
 * which add up to its budget. {@link #BLOCKS} borrows from those before {@link #WORK}.
 */
public enum MemoryGrant {
  /** The only grant outside the heap: built blocks and states, and the tables of indexes. */
  CACHE(0),
  /**
   * The keys of built blocks and states, and the images of large states. It also borrows what the
   * other grants do not use.
   */
  BLOCKS(24),
  /** The pages of rosters, directories and other stored maps. */
  ROSTERS(144),
  /** The objects of the patient indexes with which leaders decide writes, also on followers. */
  INDEXES(42),
  /** Decoded patients. */
  IMAGES(18),
  /** The teams' segments, and other applied changes that no checkpoint has stored yet. */
  CHECKPOINTS(144),
  /** Raft entries. */
  LOG(48),
  /** The chunks of small patients that move between teams, and batches of messages. */
  TRANSFERS(12),
  /** Pages that are being built, or that readers have not accepted yet. */
  PAGES(60),
  /** Parsed pushes without a response. */
  PUSHES(24),
  /** The bodies of requests without a response. */
  REQUESTS(54),
  /** Encoded responses that are not written yet. */
  RESPONSES(18),
  /** The JSON text of frames. */
  JSON(12),
  /** The patient content that jobs decode. */
  WORK(78),
  /** Administrators' idempotency keys. */
  KEYS(78),
  /** The arrays that threads reuse. */
  BUFFERS(31),
  /** The keys of the rows that change while snapshots are sent. */
  SNAPSHOTS(63);

  final int defaultThousandths;

  MemoryGrant(int defaultThousandths) {
    this.defaultThousandths = defaultThousandths;
  }

  /** Returns whether the grant is on the heap, and {@link #BLOCKS} may use its free part. */
  public boolean isShared() {
    return this != CACHE && compareTo(WORK) < 0;
  }
}
