package io.epochsync.client.store;

/** The state of a {@link LocalWrite}, which only the {@link WriteStateMachine} changes. */
public enum WriteState {
  /**
   * It replaces a held write whose withdrawal is unanswered. Neither it nor a later write to its
   * patient is pushed.
   */
  REPLACING,

  /** It is pushed until the server answers it. */
  QUEUED,

  /** The server has applied it, and no copy includes it yet. */
  APPLIED,

  /** The server has applied it, and the store keeps it only for a replay after a restore. */
  RETAINED,

  /** The server keeps it for a review. */
  HELD,

  /** A reviewer or its author has discarded it. Its result has the status {@code REJECTED}. */
  DISCARDED,

  /** It will not be applied, and the server does not have it. */
  REJECTED
}
