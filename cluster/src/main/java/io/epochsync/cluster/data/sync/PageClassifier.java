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

  private int consecutivePageCount;
  private PageClass current = PageClass.LIVE;

  PageClass getCurrentClass() {
    return current;
  }

  /** Updates the class for {@code plan}, which starts at {@code position}. */
  void recordPlan(Team team, StartPosition position, PagePlan plan) {
    if (plan.endsWithPriorityEvent()) {
      current = PageClass.LIVE;
    } else if (plan.isResync()) {
      current = PageClass.RESYNC;
    } else if (current == PageClass.RESYNC
        || consecutivePageCount >= MAX_LIVE_PAGES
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

  private static boolean isLongBacklog(long changeCount, long patientCount) {
    return changeCount
        > Math.clamp(
            LIVE_CHANGES_PER_PATIENT * patientCount, MIN_LIVE_CHANGE_LIMIT, MAX_LIVE_CHANGE_LIMIT);
  }
}
