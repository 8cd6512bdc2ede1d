package io.epochsync.cluster;

/** The consumers of a {@link MemoryPool}, with their default shares, which add up to 100%. */
public enum MemoryGrant {
  /** Built blocks and states. This cache also borrows what the other grants do not use. */
  BLOCKS(6),
  /** The pages of rosters, directories and other stored maps. */
  ROSTERS(20),
  /** The patient indexes with which leaders decide writes. */
  INDEXES(25),
  /** Decoded patients. */
  IMAGES(2),
  /** The teams' segments, and other applied changes that no checkpoint has stored yet. */
  CHECKPOINTS(14),
  /** Raft entries. */
  LOG(7),
  /** The chunks of patients that move between teams. */
  TRANSFERS(2),
  /** Pages that are being built, or that readers have not accepted yet. */
  PAGES(9),
  /** Parsed pushes without a response. */
  PUSHES(3),
  /** The bodies of requests without a response. */
  REQUESTS(7),
  /** Encoded responses that are not written yet. */
  RESPONSES(3),
  /** The JSON text of frames. */
  JSON(2);

  final int defaultPercent;

  MemoryGrant(int defaultPercent) {
    this.defaultPercent = defaultPercent;
  }
}
