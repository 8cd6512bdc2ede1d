package io.epochsync.core.patient;

/**
 * The sizes at which a patient's content is folded and split into pages. All nodes of a cluster
 * must have the same, because a page's ID does not depend on them. Tests use small ones.
 */
public record ContentSizes(int recordPageBytes) {
  public static final ContentSizes DEFAULT = new ContentSizes(256 << 10);

  /** Returns the size below which a team's resyncs gain too little from replaying changes. */
  public int getMinPatientsToReplay() {
    return recordPageBytes / 1024;
  }

  int getKeyPageBytes() {
    return Math.ceilDiv(recordPageBytes, 32);
  }

  /** Returns the size above which a fold moves the older keys from the image row into pages. */
  int getMaxRecentKeyBytes() {
    return recordPageBytes / 2;
  }

  /** Returns the memory of an image's record pages above which lookups load only excerpts. */
  long getMaxLoadedPageBytes() {
    return 32L * recordPageBytes;
  }

  /** Returns the size of the writes and records that the plan of a release loads at once. */
  public long getMaxPlanBytes() {
    return 32L * recordPageBytes;
  }

  /** Returns the size up to which a log entry has the operations of a release. */
  public int getMaxLoggedReleaseBytes() {
    return recordPageBytes / 4;
  }

  /** Returns the size up to which the operations of a held write stay in the image row. */
  int getMaxInlineHeldBytes() {
    return recordPageBytes / 1024;
  }

  /** Returns the size up to which a journal is not folded. */
  int getMinFoldBytes() {
    return recordPageBytes / 8;
  }
}
