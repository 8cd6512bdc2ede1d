package io.epochsync.core.partition;

import io.epochsync.core.model.Author;

/**
 * Limits the writes that a leader holds. It is not replicated, because the log has the decisions.
 */
public interface HoldQuota {
  /**
   * Returns whether {@code author} may add a held write of {@code byteCount}, and counts it if so.
   */
  boolean tryAcquire(Author author, int byteCount);

  /** Reverts an acquisition whose write was not stored. */
  void release(Author author, int byteCount);
}
