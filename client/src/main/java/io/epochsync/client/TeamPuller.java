package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one team. It pulls until it has reached the head of the feed with a request of the current
 * generation. If the client is following, it then keeps the stream open or polls.
 *
 * <p>After a purge it erases the files and pulls once more, because presenting the new cursor is
 * what confirms the purge to the server.
 *
 * <p>If the storage fails, it reads on to the end of the removals, and only hides their data.
 */
final class TeamPuller extends RequestLoop {
  /** The server sends a page at least every 15 s on a followed stream. */
  private static final long MIN_STREAM_TIMEOUT_MILLIS = 20_000;

  /**
   * Pages shrink below this size only if a response breaks off, not while the device is offline.
   */
  private static final int MIN_OFFLINE_PAGE_BYTES = 64 << 10;

  /**
   * A purge that is stored but not confirmed.
   *
   * @param cursor the last cursor before it
   * @param appliedRemovals the removals of patients that were applied since that cursor
   */
  private record UnconfirmedPurge(@Nullable String cursor, Set<Event> appliedRemovals) {}

  /** The generation of the latest request that reached the head of the feed. */
  long currentGeneration;

  /** Whether access to the team is lost, after which this puller is discarded. */
  boolean isTeamRemoved;

  private final String team;
  private final PageProcessor pageProcessor;
  private final SizeLimit pageLimit;
  private boolean isStreamPermitted;
  private long pollIntervalMillis;
  private boolean isWaitingForPoll;
  private @Nullable String answeredCursor;
  private @Nullable StorageException storageFailure;
  private boolean isFollowStream;
  private boolean hasReceivedPage;
  private boolean isAtHead;
  private boolean hasBacklog;
  private @Nullable UnconfirmedPurge unconfirmedPurge;
  private boolean isConfirmingPurge;
  private int consecutiveGapCount;
  private long eventCount;

  TeamPuller(
      SyncContext context,
      Observer observer,
      String team,
      List<String> replicas,
      PageProcessor pageProcessor) {
    super(context, observer, replicas);
    this.team = team;
    this.pageProcessor = pageProcessor;
    int maxPageBytes = context.config.maxPageBytes();
    pageLimit = new SizeLimit(Limits.MIN_PAGE_BYTES, maxPageBytes, maxPageBytes);
  }

  /** Sets how the team is followed, and ends a stream or a wait that is outdated. */
  void configureFollowing(boolean newIsStreamPermitted, long newPollIntervalMillis) {
    isStreamPermitted = newIsStreamPermitted;
    pollIntervalMillis = newPollIntervalMillis;
    // Only a new request can prove that the team has everything acknowledged before now.
    boolean needsNewRequest = requestGeneration < context.generation;
    boolean isStreamOutdated =
        isFollowStream
            && hasOpenRequest()
            && (!isStreamPermitted
                || (isAtHead
                    && (needsNewRequest || unconfirmedPurge != null || canReturnToLeader())));
    if (isStreamOutdated || (isWaitingForPoll && (needsNewRequest || isStreamPermitted))) {
      cancel();
    }
  }

  /** Returns whether a pull is due that may bring removals, but has no connection yet. */
  boolean isWaitingForRemovals() {
    return isIdle()
        && isPullDue()
        && (!hasBacklog || context.getMonotonicMillis() - requestMillis >= pollIntervalMillis);
  }

  /** Returns whether the open request has delivered its removals, and more data is to come. */
  boolean isDownloadingBacklog() {
    return hasOpenRequest() && hasBacklog;
  }

  @Override
  void sendIfNeeded() {
    if (!isPullDue()) {
      return;
    }
    isWaitingForPoll = false;
    storageFailure = null;
    answeredCursor = context.store.getCursor(team);
    isConfirmingPurge = unconfirmedPurge != null;
    if (unconfirmedPurge != null) {
      erasePurgedData(unconfirmedPurge);
    }
    isFollowStream = isStreamPermitted;
    hasReceivedPage = false;
    isAtHead = false;
    hasBacklog = false;
    PullRequest request =
        new PullRequest(team, answeredCursor, false, pageLimit.getBytes(), 0, isFollowStream);
    send(RequestEncoder.getPullPath(team), Frame.MEDIA_TYPE, RequestEncoder.encodePull(request));
  }

  @Override
  long getTimeoutMillis() {
    return isFollowStream && isAtHead
        ? Math.max(MIN_STREAM_TIMEOUT_MILLIS, super.getTimeoutMillis())
        : super.getTimeoutMillis();
  }

  @Override
  void reduceSize() {
    boolean wasPageTooLarge = hasResponseBegun() && !hasReceivedPage && storageFailure == null;
    if (wasPageTooLarge || pageLimit.getBytes() > MIN_OFFLINE_PAGE_BYTES) {
      pageLimit.shrinkBelow(pageLimit.getBytes());
    }
  }

  @Override
  void handlePage(Page page) {
    if (storageFailure == null) {
      try {
        storePage(page);
      } catch (StorageException e) {
        storageFailure = e;
      }
    } else {
      List<Event> events = new ArrayList<>(page.events());
      if (isConfirmingPurge && unconfirmedPurge != null) {
        // The older cursor brings these again, although their patients may have returned.
        events.removeAll(unconfirmedPurge.appliedRemovals());
      }
      pageProcessor.hideRemovals(team, new Page(events, page.cursor(), page.hasMore()));
    }
    if (storageFailure != null && PageProcessor.completesRemovals(page)) {
      throw storageFailure;
    }
  }

  private boolean isPullDue() {
    return context.isFollowing || settledGeneration < context.generation;
  }

  /** If the erasure fails, the next request asks for removals without confirming {@code purge}. */
  private void erasePurgedData(UnconfirmedPurge purge) {
    try {
      context.storage.completeErasure();
      unconfirmedPurge = null;
    } catch (StorageException e) {
      storageFailure = e;
      answeredCursor = purge.cursor();
    }
  }

  private void storePage(Page page) {
    PageOutcome outcome = pageProcessor.processPage(team, answeredCursor, page);
    if (outcome instanceof PageOutcome.Applied) {
      recordProgress(page);
    } else if (outcome instanceof PageOutcome.TeamRemoved) {
      recordTeamRemoval();
      cancel();
    } else {
      isAtHead = false;
      // A server that repeats the gap must not make the client download the team in a busy loop.
      pause(Math.min(consecutiveGapCount++ * 1000L, context.config.backoff().maxDelayMillis()));
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    if (storageFailure != null) {
      throw storageFailure;
    } else if (!hasReceivedPage) {
      retryLater(
          baseUrl,
          Problem.withoutResponse("the stream of team " + team + " ended before its first page"),
          false);
    } else if (isAtHead && isFollowStream) {
      // The token expired or the node is stopping. The jitter spreads the reconnections.
      isAtHead = false;
      pause((long) (context.runtime.random().nextDouble() * 1000));
    } else if (isAtHead && (unconfirmedPurge == null || isConfirmingPurge)) {
      markCurrent();
      if (context.isFollowing) {
        pause(pollIntervalMillis);
        isWaitingForPoll = true;
      }
    }
  }

  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (answeredCursor == null && problem.hasCode(ErrorCode.FORBIDDEN)) {
      if (context.store.listTeams().contains(team)) {
        handlePage(
            new Page(
                Collections.singletonList(
                    new Event.RemoveTeam(Event.RemoveReason.MEMBERSHIP_REVOKED)),
                null,
                false));
      }
      recordTeamRemoval();
    } else {
      super.handleRefusal(baseUrl, problem);
    }
  }

  private void recordProgress(Page page) {
    route.recordSuccess();
    trackPurges(page);
    answeredCursor = page.cursor();
    hasReceivedPage = true;
    hasBacklog = page.hasMore() && PageProcessor.completesRemovals(page);
    isAtHead = !page.hasMore();
    long totalEventCount = eventCount + page.events().size();
    eventCount = isAtHead ? 0 : totalEventCount;
    context.notifyListeners(
        listener -> listener.onProgress(team, totalEventCount, !page.hasMore()));
    // Another stream is complete only at its end, so that its connection can be used again.
    if (isAtHead && isFollowStream) {
      markCurrent();
    }
  }

  /**
   * Access may have been granted again since a request of an earlier generation, so that repeats.
   */
  private void recordTeamRemoval() {
    isTeamRemoved = requestGeneration == context.generation;
    isAtHead = false;
  }

  private void trackPurges(Page page) {
    if (unconfirmedPurge == null && page.events().stream().anyMatch(TeamPuller::isPurge)) {
      unconfirmedPurge = new UnconfirmedPurge(answeredCursor, new HashSet<>());
    }
    if (unconfirmedPurge != null) {
      page.events().stream()
          .filter(Event.RemovePatient.class::isInstance)
          .forEach(unconfirmedPurge.appliedRemovals()::add);
    }
  }

  private static boolean isPurge(Event event) {
    return event instanceof Event.RemoveRecord
        || (event instanceof Event.RemovePatient removal
            && removal.reason() == Event.RemoveReason.PURGED);
  }

  private void markCurrent() {
    consecutiveGapCount = 0;
    pageLimit.doubleLimit();
    settledGeneration = requestGeneration;
    currentGeneration = requestGeneration;
  }
}
