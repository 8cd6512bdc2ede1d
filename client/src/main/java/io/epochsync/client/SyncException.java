package io.epochsync.client;

import io.epochsync.client.wire.Problem;
import org.jspecify.annotations.Nullable;

/**
 * The failure of {@link SyncClient#sync}, or a call that the client refuses. Queued writes and
 * applied pages are kept.
 */
public final class SyncException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable Problem problem;

  SyncException(String message, @Nullable Problem problem) {
    super(problem == null ? message : message + ": " + problem);
    this.problem = problem;
  }

  /** Returns the refusal that ended the sync, or the last problem before its timeout, if any. */
  public @Nullable Problem getProblem() {
    return problem;
  }
}
