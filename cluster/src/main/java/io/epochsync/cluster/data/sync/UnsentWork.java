package io.epochsync.cluster.data.sync;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.team.Team;
import java.util.concurrent.CompletableFuture;

/**
 * One pull's part of the two {@link ReaderBacklog}s: its states during a scan, and otherwise its
 * changes and gains. Owned by the event loop.
 */
final class UnsentWork {
  /** Sending a state, which both kinds need, takes about this part of the time of a built one. */
  private static final int STORED_STATES_PER_BUILT_STATE = 4;

  private final ReaderBacklog.Entry changes;
  private final ReaderBacklog.Entry states;

  /** A cursor does not count patients, so a pull that resumes a scan overestimates its rest. */
  private long sentStateCount;

  UnsentWork(ReaderBacklog.Entry changes, ReaderBacklog.Entry states) {
    this.changes = changes;
    this.states = states;
  }

  void clear() {
    changes.setUnsentEventCount(0);
    states.setUnsentEventCount(0);
  }

  /** Records that {@code plan}, which starts at {@code position}, is the next page. */
  void recordPlan(Team team, StartPosition position, PagePlan plan) {
    if (plan.isResync()) {
      states.setUnsentEventCount(estimateUnsentStates(team, plan.cursor()));
    } else {
      changes.setUnsentEventCount(countUnsentChanges(team, position));
    }
  }

  /** Records that the planned page waits for {@code build}. */
  void recordBuild(CompletableFuture<?> build) {
    changes.trackBuild(build);
    states.trackBuild(build);
  }

  /** Records a written page with {@code stateCount} states, after which the reader continues. */
  void recordPage(Team team, StartPosition.At position, int stateCount) {
    sentStateCount = position.cursor().scan() == null ? 0 : sentStateCount + stateCount;
    changes.recordPage(countUnsentChanges(team, position));
    states.recordPage(
        position.cursor().scan() == null ? 0 : estimateUnsentStates(team, position.cursor()));
  }

  void recordLastPage() {
    changes.recordPage(0);
    states.recordPage(0);
  }

  /** Returns the number of built states that would take as long. */
  private long estimateUnsentStates(Team team, Cursor cursor) {
    long stateCount = team.getPatientCount() - sentStateCount;
    return Math.max(
        1,
        team.getBundles().hasBundlesFor(cursor.offset())
            ? stateCount / STORED_STATES_PER_BUILT_STATE
            : stateCount);
  }

  /** Returns the changes and gains after {@code position}, or 0 during a resync. */
  private static long countUnsentChanges(Team team, StartPosition position) {
    return position instanceof StartPosition.At at && at.cursor().scan() == null
        ? Math.max(0, team.getFeed().getHeadOffset() - at.cursor().offset())
            + Math.max(0, team.getAccessEpoch() - at.cursor().gainEpoch())
        : 0;
  }
}
