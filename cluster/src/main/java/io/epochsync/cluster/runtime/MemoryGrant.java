package io.epochsync.cluster.runtime;

/**
 * The consumers of a {@link MemoryPool}, with their default shares of its heap, which add up to
 * 100%.
 */
public enum MemoryGrant {
  /** The only grant outside the heap: built blocks and states, and the tables of indexes. */
  CACHE(0),
  /**
   * The keys of built blocks and states, and the images of large states. It also borrows what the
   * other grants do not use.
   */
  BLOCKS(4),
  /** The pages of rosters, directories and other stored maps. */
  ROSTERS(24),
  /** The objects of the patient indexes with which leaders decide writes, also on followers. */
  INDEXES(7),
  /** Decoded patients. */
  IMAGES(3),
  /** The teams' segments, and other applied changes that no checkpoint has stored yet. */
  CHECKPOINTS(24),
  /** Raft entries. */
  LOG(8),
  /** The chunks of patients that move between teams. */
  TRANSFERS(2),
  /** Pages that are being built, or that readers have not accepted yet. */
  PAGES(10),
  /** Parsed pushes without a response. */
  PUSHES(4),
  /** The bodies of requests without a response. */
  REQUESTS(9),
  /** Encoded responses that are not written yet. */
  RESPONSES(3),
  /** The JSON text of frames. */
  JSON(2);

  final int defaultPercent;

  MemoryGrant(int defaultPercent) {
    this.defaultPercent = defaultPercent;
  }
}
