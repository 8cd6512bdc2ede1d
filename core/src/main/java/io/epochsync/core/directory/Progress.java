package io.epochsync.core.directory;

import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.model.TeamRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated progress of the operation that a directory entry is running. The operation awaits
 * reports, then the report of {@code pendingHome} after activating it, and then the fences.
 */
record Progress(
    AccessOutcome outcome,
    int awaitedReports,
    @Nullable TeamRef pendingHome,
    List<Integer> fencePartitions) {
  /** Returns the progress of an operation that has nothing to do. */
  static Progress finish(AccessOutcome outcome) {
    return new Progress(outcome, 0, null, List.of());
  }

  /** Returns the progress of an operation that awaits reports and then fences {@code fenced}. */
  static Progress await(
      AccessOutcome outcome,
      int awaitedReports,
      @Nullable TeamRef pendingHome,
      List<TeamRef> fenced) {
    return new Progress(
        outcome,
        awaitedReports,
        pendingHome,
        fenced.stream().map(TeamRef::partition).distinct().toList());
  }
}
