package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.PageClass;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.team.Team;

/**
 * Decides the {@link PageClass} of one pull's pages. A pull that has been a catch-up stays one
 * until it is current. Owned by the event loop.
 */
final class PageClassifier {
  /** Writes follow a team's size. See journal/request-classes.md. */
  private static final int LIVE_CHANGES_PER_PATIENT = 4;

  private static final int MIN_LIVE_CHANGE_LIMIT = 1_000;
  private static final int MAX_LIVE_CHANGE_LIMIT = 32_768;

  /** A pull with few changes can still have large ones, or many gained patients. */
  private static final int MAX_LIVE_PAGES = 4;

  /** An online tablet's poll can need more, because it has the writes of a storm. */
  private static final int MAX_OVERTAKING_PAGES = 16;

  private final boolean overtakesCatchUps;
  private int consecutivePageCount;
  private PageClass current = PageClass.LIVE;

  /** With {@code overtakesCatchUps}, the pull has the highest limits whatever its team's size. */
  PageClassifier(boolean overtakesCatchUps) {
    this.overtakesCatchUps = overtakesCatchUps;
  }

  PageClass getCurrentClass() {
    return current;
  }

  /** Updates the class for {@code plan}, which starts at {@code position}. */
  void recordPlan(Team team, StartPosition position, PagePlan plan) {
    if (plan.endsWithPriorityEvent()) {
      current = PageClass.PRIORITY;
    } else if (plan.isResync()) {
      current = PageClass.RESYNC;
    } else if (current == PageClass.RESYNC
        || consecutivePageCount >= (overtakesCatchUps ? MAX_OVERTAKING_PAGES : MAX_LIVE_PAGES)
        || (position instanceof StartPosition.At at
            && isLongBacklog(
                team.getFeed().getHeadOffset() - at.cursor().offset(), team.getPatientCount()))) {
      current = PageClass.CATCH_UP;
    }
  }

  void recordWrittenPage(boolean hasMore) {
    consecutivePageCount = hasMore ? consecutivePageCount + 1 : 0;
    if (!hasMore) {
      current = PageClass.LIVE;
    }
  }

  private boolean isLongBacklog(long changeCount, long patientCount) {
    int minLimit = overtakesCatchUps ? MAX_LIVE_CHANGE_LIMIT : MIN_LIVE_CHANGE_LIMIT;
    return changeCount
        > Math.clamp(LIVE_CHANGES_PER_PATIENT * patientCount, minLimit, MAX_LIVE_CHANGE_LIMIT);
  }
}
