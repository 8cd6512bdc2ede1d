package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one team. It pulls until it has reached the head of the feed with a request of the current
 * generation, and keeps the stream open if the client is following.
 *
 * <p>After a purge it erases the files and pulls once more, because presenting the new cursor is
 * what confirms the purge to the server.
 */
final class TeamPuller extends RequestLoop {
  /** How long a followed stream may be silent before it is reopened in case the peer is gone. */
  private static final long FOLLOW_TIMEOUT_MILLIS = 60_000;

  /** The generation of the latest request that reached the head of the feed. */
  long currentGeneration;

  /** Whether access to the team is lost, after which this puller is discarded. */
  boolean isTeamRemoved;

  private final String team;
  private final PageProcessor pageProcessor;
  private @Nullable String answeredCursor;
  private boolean isFollowStream;
  private boolean hasReceivedPage;
  private boolean isAtHead;
  private boolean hasUnconfirmedPurge;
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
  }

  @Override
  void poll() {
    if (isFollowStream
        && isAtHead
        && (requestGeneration < context.generation
            || !context.isFollowing
            || hasUnconfirmedPurge)) {
      // An open stream cannot prove that it has everything acknowledged before now; a new one can.
      isAtHead = false;
      cancel();
    }
    super.poll();
  }

  @Override
  void sendIfNeeded() {
    if (context.isFollowing || settledGeneration < context.generation) {
      if (hasUnconfirmedPurge) {
        context.storage.completeErasure();
      }
      isConfirmingPurge = hasUnconfirmedPurge;
      hasUnconfirmedPurge = false;
      answeredCursor = context.store.getCursor(team);
      isFollowStream = context.isFollowing;
      hasReceivedPage = false;
      isAtHead = false;
      PullRequest request =
          new PullRequest(
              team, answeredCursor, false, context.config.maxPageBytes(), 0, isFollowStream);
      send(RequestEncoder.getPullPath(team), Frame.MEDIA_TYPE, RequestEncoder.encodePull(request));
    }
  }

  @Override
  long getTimeoutMillis() {
    return isFollowStream && isAtHead
        ? Math.max(FOLLOW_TIMEOUT_MILLIS, super.getTimeoutMillis())
        : super.getTimeoutMillis();
  }

  @Override
  void handlePage(Page page) {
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
    if (!hasReceivedPage) {
      retryLater(
          baseUrl,
          Problem.withoutResponse("the stream of team " + team + " ended before its first page"),
          false);
    } else if (isAtHead && isFollowStream) {
      // The token expired or the node is stopping. The jitter spreads the reconnections.
      isAtHead = false;
      pause((long) (context.runtime.random().nextDouble() * 1000));
    } else if (isAtHead && (!hasUnconfirmedPurge || isConfirmingPurge)) {
      markCurrent();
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

  @Override
  void handleTimeout(String baseUrl, long timeoutMillis) {
    if (isFollowStream && isAtHead) {
      cancel();
    } else {
      super.handleTimeout(baseUrl, timeoutMillis);
    }
  }

  private void recordProgress(Page page) {
    route.recordSuccess();
    answeredCursor = page.cursor();
    hasReceivedPage = true;
    hasUnconfirmedPurge |= page.events().stream().anyMatch(TeamPuller::isPurge);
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

  private static boolean isPurge(Event event) {
    return event instanceof Event.RemoveRecord
        || (event instanceof Event.RemovePatient removal
            && removal.reason() == Event.RemoveReason.PURGED);
  }

  private void markCurrent() {
    consecutiveGapCount = 0;
    settledGeneration = requestGeneration;
    currentGeneration = requestGeneration;
  }
}
