package io.epochsync.client;

import io.epochsync.client.replica.PageOutcome;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Backlog;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one team. It pulls until it has reached the head of the feed with a request of the current
 * generation. If the client is following, it then keeps the stream open or polls.
 *
 * <p>After a purge it erases the files and pulls once more, because presenting the new cursor is
 * what confirms the purge to the server. A pull without a cursor confirms the removal of the team.
 * While an erasure fails, its pulls confirm nothing.
 *
 * <p>If it gets no valid token, it pulls only the removals, for which the cursor is enough.
 *
 * <p>If the storage fails, it reads on to the end of the removals, in further requests if
 * necessary, and only hides their data.
 *
 * <p>The requests of a {@link PriorityRound} precede the others.
 *
 * <p>A {@link LatePage} ends its response, and the next request is for the removals after it.
 */
final class TeamPuller extends RequestLoop {
  /** The server sends a page at least every 15 s on a followed stream. */
  private static final long MIN_STREAM_TIMEOUT_MILLIS = 20_000;

  /**
   * Pages shrink below this size only if a response breaks off, not while the device is offline.
   */
  private static final int MIN_OFFLINE_PAGE_BYTES = 64 << 10;

  private static final long CONFIRMATION_RETRY_MILLIS = 60_000;

  /** The generation of the latest request that reached the head of the feed. */
  long currentGeneration;

  /** Whether the team's removal is confirmed, after which this puller is discarded. */
  boolean isTeamRemoved;

  final String team;
  private final PullScheduler scheduler;
  private final PriorityRound priorityRound = new PriorityRound();
  private final PageProcessor pageProcessor;
  private final SizeLimit pageLimit;
  private boolean isStreamPermitted;
  private long pollIntervalMillis;
  private boolean isWaitingForPoll;
  private @Nullable String answeredCursor;
  private @Nullable StorageException storageFailure;

  /** The cursor after the last page that was only hidden, while further removals can follow. */
  private @Nullable String unsavedCursor;

  private boolean hasUnsavedPage;

  /** The time of the latest request, except one that confirms a late page. */
  private RequestTime requestTime = new RequestTime(0, 0);

  private boolean isPriorityRequest;

  /** Whether the open stream has sent a page after the first one that reached the head. */
  private boolean hasFollowedHead;

  private @Nullable LatePage latePage;

  /** From a late page to the head, pages are pulled singly, so that none is downloaded twice. */
  private boolean needsSinglePages;

  private boolean isFollowStream;
  private boolean hasReceivedPage;
  private boolean isAtHead;
  private boolean hasBacklog;
  private boolean hasUnconfirmedPurge;

  /** Whether the latest request has left a removal unconfirmed, for an erasure or an upload. */
  private boolean isErasurePending;

  /** Whether the latest request had no token, and whether the next one must have none. */
  private boolean isTokenless;

  private boolean needsTokenlessPull;

  /** Why a request of {@link #tokenProblemGeneration} failed. It is reported after the removals. */
  private @Nullable Problem tokenProblem;

  private long tokenProblemGeneration;
  private int consecutiveGapCount;
  private long eventCount;

  TeamPuller(
      SyncContext context,
      Observer observer,
      String team,
      List<String> replicas,
      PageProcessor pageProcessor,
      PullScheduler scheduler) {
    super(context, observer, replicas);
    this.scheduler = scheduler;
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
                    && (needsNewRequest
                        || hasUnconfirmedPurge
                        || isConfirmationDue()
                        || (hasFollowedHead
                            && context.offlineClock.isStreamRenewalDue(requestTime.offlineMillis()))
                        || canReturnToLeader())));
    if (isStreamOutdated || (isWaitingForPoll && (needsNewRequest || isStreamPermitted))) {
      cancel();
    }
  }

  /** Replaces the priority patients. A new one interrupts the download of a backlog. */
  void setPriorityPatients(List<String> patients) {
    if (priorityRound.setPatients(patients)
        && hasOpenRequest()
        && !(isPriorityRequest || isAtHead || isTokenless)
        && latePage == null
        && storageFailure == null) {
      cancel();
    }
  }

  /** Makes the next request ask for all priority patients, unless the open one does. */
  void restartPriorityRound() {
    if (!(isPriorityRequest && hasOpenRequest())) {
      priorityRound.restart();
    }
  }

  void recordFailure() {
    context.progress.recordFailure(team);
    priorityRound.recordFailure(context.getMonotonicMillis());
  }

  /** Returns whether the latest request has delivered its removals, and more data is to come. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns whether a pull is due, but has no connection yet. */
  boolean isWaitingForConnection() {
    return isIdle() && isPullDue();
  }

  /** Returns whether a pull is due that may bring removals, but has no connection yet. */
  boolean isWaitingForRemovals(long intervalMillis) {
    return isWaitingForConnection()
        && (!hasBacklog || context.getMonotonicMillis() - requestMillis >= intervalMillis);
  }

  /** Returns whether the open request has delivered its removals, and more data is to come. */
  boolean isDownloadingBacklog() {
    return hasOpenRequest() && hasBacklog;
  }

  boolean hasWaitingLatePage() {
    return latePage != null && !hasOpenRequest();
  }

  /**
   * Makes the next request pull the late page again. It requires {@link #hasWaitingLatePage},
   * because the pages of an open request follow that page and not the stored cursor.
   */
  void discardWaitingLatePage() {
    latePage = null;
    handleStateChange();
  }

  @Override
  void handleStateChange() {
    scheduler.markChanged(this);
  }

  @Override
  void handleBacklog(Backlog backlog) {
    context.progress.recordBacklog(team, backlog);
  }

  @Override
  void sendIfNeeded() {
    if (!isPullDue()) {
      return;
    }
    isWaitingForPoll = false;
    if (tryConfirmLatePage()) {
      return;
    }
    // A new generation finds out whether the storage works again.
    if (unsavedCursor == null || requestGeneration != context.generation) {
      unsavedCursor = null;
      storageFailure = null;
    }
    hasUnsavedPage = false;
    hasUnconfirmedPurge = false;
    boolean isErased = pageProcessor.tryEraseRemovedData();
    answeredCursor = unsavedCursor != null ? unsavedCursor : context.store.getCursor(team);
    // After a gap, the store has a copy but no cursor.
    isErasurePending =
        !isErased || unsavedCursor != null || (answeredCursor == null && isTeamStored());
    List<String> uploadPatients =
        isErasurePending
            ? Collections.emptyList()
            : new PendingUploads(context).listUncheckedPatients();
    isErasurePending |= !uploadPatients.isEmpty();
    boolean namesUploads =
        context.acceptsUploadPatients
            && !uploadPatients.isEmpty()
            && uploadPatients.size() <= Limits.MAX_UPLOAD_PATIENTS;
    // While the supplier fails, the removals do not wait for its timeout.
    Identity tokenlessOwner =
        needsTokenlessPull || (!isTokenless && context.tokenSource.getProblem() != null)
            ? findTokenlessOwner()
            : null;
    isTokenless = tokenlessOwner != null;
    needsTokenlessPull = false;
    if (!isTokenless) {
      tokenProblem = null;
    }
    List<String> priorityPatients =
        isTokenless || unsavedCursor != null
            ? Collections.emptyList()
            : priorityRound.startRequest();
    isPriorityRequest = !priorityPatients.isEmpty();
    isFollowStream = isStreamPermitted && !isTokenless && !needsSinglePages && !isPriorityRequest;
    hasReceivedPage = false;
    isAtHead = false;
    hasBacklog = false;
    hasFollowedHead = false;
    requestTime = context.readRequestTime();
    String storeId = context.store.getMetadata().storeId();
    sendPull(
        new PullRequest(
            team,
            answeredCursor,
            false,
            pageLimit.getBytes(),
            0,
            isFollowStream,
            storeId,
            isErasurePending && !namesUploads,
            needsSinglePages,
            priorityPatients,
            namesUploads ? uploadPatients : Collections.emptyList()),
        tokenlessOwner);
  }

  @Override
  boolean isWaitingForEvents() {
    return isFollowStream && isAtHead;
  }

  @Override
  long getTimeoutMillis() {
    return isWaitingForEvents()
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

  /** Requests smaller pages at once, because the end of a sync discards an incomplete one. */
  @Override
  void handleSlowPage() {
    if (pageLimit.getBytes() > MIN_OFFLINE_PAGE_BYTES) {
      pageLimit.shrinkBelow(2 * MIN_OFFLINE_PAGE_BYTES);
      cancel();
    }
  }

  @Override
  void handleLatePage(Page page) {
    if (latePage != null || storageFailure != null || findOwnerWithDevice() == null) {
      handlePage(page);
      return;
    }
    if (tryRepairLostRemoval(page)) {
      return;
    }
    latePage = new LatePage(page, requestGeneration, receivedHistory);
    needsSinglePages = true;
    growSinglePages(page);
    hasReceivedPage = true;
    isAtHead = false;
    hasBacklog = false;
    replaceRequestAfter(LatePage.DRAIN_MILLIS);
    storeOnlyRemovals(page);
  }

  @Override
  void handlePage(Page receivedPage) {
    if (latePage != null) {
      latePage.recordRemovals(receivedPage);
      storeOnlyRemovals(receivedPage);
    } else if (!tryRepairLostRemoval(receivedPage)) {
      acceptPage(receivedPage);
    }
  }

  /**
   * Clears the cursor, as a gap does, if {@code page} completes the removals and the server has not
   * repeated an early one. A restore has then lost it, and no page would bring its patient back.
   */
  private boolean tryRepairLostRemoval(Page page) {
    Set<String> patients = context.store.listEarlyRemovals(team);
    patients.addAll(context.unsavedRemovals.listLostCopies(team));
    if (patients.isEmpty()
        || answeredCursor == null
        || isTokenless
        || storageFailure != null
        || !PageProcessor.completesRemovals(page)
        || page.events().stream().anyMatch(UnsavedRemovals::clearsTeam)) {
      return false;
    }
    for (Event event : page.events()) {
      if (event instanceof Event.RemovePatient removal) {
        patients.remove(removal.patient());
        patients.remove(LocalStore.hashPatientId(removal.patient()));
      }
    }
    if (patients.isEmpty()) {
      return false;
    }
    try {
      storeOnlyRemovals(page);
      context.store.runUpdate(() -> context.store.setCursor(team, null));
    } catch (StorageException e) {
      // The page has completed the removals, so a hidden team is shown again.
      pageProcessor.hideRemovals(team, page);
      throw e;
    }
    String patient = Collections.min(patients);
    context.notifyListeners(
        listener -> listener.onGap(team, patient, "the server has not repeated its removal"));
    pauseAfterGap();
    return true;
  }

  private void acceptPage(Page receivedPage) {
    growSinglePages(receivedPage);
    // Removals without a token do not make the team current.
    Page page =
        isTokenless && receivedPage.cursor() != null
            ? new Page(receivedPage.events(), receivedPage.cursor(), true)
            : receivedPage;
    if (storageFailure == null) {
      try {
        storePage(page);
      } catch (StorageException e) {
        storageFailure = e;
      }
    } else {
      pageProcessor.hideRemovals(team, page);
    }
    if (storageFailure != null) {
      hasUnsavedPage = true;
      unsavedCursor = PageProcessor.completesRemovals(page) ? null : page.cursor();
      if (unsavedCursor == null) {
        throw storageFailure;
      }
    }
  }

  /** Each single page costs round trips, so their size does not wait for the head to recover. */
  private void growSinglePages(Page page) {
    if (needsSinglePages
        && hasOpenRequest()
        && page.hasMore()
        && PageProcessor.completesRemovals(page)
        && context.getMonotonicMillis() - requestMillis < getTimeoutMillis() / 4) {
      pageLimit.doubleLimit();
    }
  }

  /** Requests the removals after the late page, or else discards it and returns false. */
  private boolean tryConfirmLatePage() {
    Identity owner = findOwnerWithDevice();
    if (latePage == null
        || owner == null
        || !Objects.equals(answeredCursor, context.store.getCursor(team))
        || !latePage.tryStartRequest()) {
      latePage = null;
      return false;
    }
    isFollowStream = false;
    String cursor = latePage.page.cursor();
    sendPull(new PullRequest(team, cursor, false, LatePage.REMOVAL_PAGE_BYTES, 0, false), owner);
    return true;
  }

  /** Stores {@code confirmedPage} unless a removal affects it, and finishes its request. */
  private void finishLatePage(String baseUrl, LatePage confirmedPage) {
    latePage = null;
    if (!confirmedPage.isInvalid() && Objects.equals(confirmedPage.history, receivedHistory)) {
      // The page makes the team current only as of its own request.
      requestGeneration = confirmedPage.generation;
      acceptPage(confirmedPage.page);
      handleSuccess(baseUrl, new byte[0]);
    }
  }

  /** Keeps the stored cursor, so a later page repeats the removals of {@code page}. */
  private void storeOnlyRemovals(Page page) {
    List<Event> removals =
        page.events().stream().filter(TeamPuller::isRemoval).collect(Collectors.toList());
    try {
      if (page.cursor() == null) {
        storePage(page);
      } else if (answeredCursor != null && !removals.isEmpty()) {
        storePage(
            new Page(removals, answeredCursor, true),
            () -> removals.forEach(this::recordEarlyRemoval));
      }
    } catch (StorageException e) {
      latePage = null;
      throw e;
    }
  }

  private void recordEarlyRemoval(Event event) {
    if (event instanceof Event.RemovePatient removal
        && !context.store.isPatientPurged(removal.patient())) {
      context.store.addEarlyRemoval(team, removal.patient());
    }
  }

  /** Returns whether a stream that confirmed nothing is old enough to try the erasure again. */
  private boolean isConfirmationDue() {
    return isErasurePending
        && context.getMonotonicMillis() - requestMillis >= CONFIRMATION_RETRY_MILLIS;
  }

  private boolean isPullDue() {
    return context.isFollowing || settledGeneration < context.generation;
  }

  /** Returns the owner that a pull without a token names, or null if no such pull is possible. */
  private @Nullable Identity findTokenlessOwner() {
    return context.store.getCursor(team) != null ? findOwnerWithDevice() : null;
  }

  private @Nullable Identity findOwnerWithDevice() {
    Identity owner = context.ownership.getOwner();
    return owner != null && owner.device() != null ? owner : null;
  }

  private void storePage(Page page) {
    storePage(page, () -> {});
  }

  private void storePage(Page page, Runnable appliedAction) {
    PageOutcome outcome =
        pageProcessor.processPage(team, answeredCursor, page, requestTime, appliedAction);
    if (outcome instanceof PageOutcome.Applied) {
      recordProgress(page);
    } else if (outcome instanceof PageOutcome.TeamRemoved) {
      if (isTokenless) {
        pageProcessor.finishTokenlessPage(page);
      }
      isAtHead = false;
      cancel();
    } else {
      pauseAfterGap();
    }
  }

  /** A server that repeats the gap must not make the client download the team in a busy loop. */
  private void pauseAfterGap() {
    isAtHead = false;
    context.progress.recordFailure(team);
    pause(Math.min(consecutiveGapCount++ * 1000L, context.config.backoff().maxDelayMillis()));
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    if (latePage != null && latePage.hasReceivedRemovals) {
      finishLatePage(baseUrl, latePage);
    } else if (latePage != null) {
      // The request for its removals does not wait for another connection.
      poll();
    } else if (hasUnsavedPage && !Objects.equals(unsavedCursor, answeredCursor)) {
      // The next request gets the further removals.
      needsTokenlessPull = isTokenless;
    } else if (storageFailure != null) {
      unsavedCursor = null;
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
    } else if (isAtHead && !hasUnconfirmedPurge) {
      finishPoll();
    }
  }

  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (latePage != null && !problem.isTransient()) {
      // There is no removal, or a proxy lets no pull without a token through.
      finishLatePage(baseUrl, latePage);
    } else if (latePage != null) {
      super.handleRefusal(baseUrl, problem);
    } else if (answeredCursor == null && problem.hasCode(ErrorCode.FORBIDDEN)) {
      handleDenial();
    } else if (problem.hasCode(ErrorCode.UNAUTHENTICATED)
        || (!isTokenless && !problem.isTransient())) {
      // The token can be the cause of any refusal, for example by its size.
      context.tokenSource.isTokenRefused |= !isTokenless;
      handleMissingToken(baseUrl, problem);
    } else {
      super.handleRefusal(baseUrl, problem);
    }
  }

  @Override
  void handleMissingToken(String baseUrl, Problem problem) {
    if (isTokenless) {
      // There are no more removals. Unless a token has just failed, the next request tries one.
      unsavedCursor = null;
      if (tokenProblem != null && tokenProblemGeneration == requestGeneration) {
        super.handleMissingToken(baseUrl, tokenProblem);
      }
    } else if (findTokenlessOwner() != null) {
      needsTokenlessPull = true;
      tokenProblem = problem;
      tokenProblemGeneration = requestGeneration;
    } else {
      super.handleMissingToken(baseUrl, problem);
    }
  }

  private void recordProgress(Page page) {
    route.recordSuccess();
    priorityRound.recordPage(page, context.getMonotonicMillis());
    hasUnconfirmedPurge |= page.events().stream().anyMatch(TeamPuller::isPurge);
    answeredCursor = page.cursor();
    hasReceivedPage = true;
    needsTokenlessPull = isTokenless;
    hasBacklog = page.hasMore() && PageProcessor.completesRemovals(page);
    hasFollowedHead |= isAtHead;
    isAtHead = !page.hasMore();
    needsSinglePages &= page.hasMore();
    long totalEventCount = eventCount + page.events().size();
    eventCount = isAtHead ? 0 : totalEventCount;
    context.notifyListeners(
        listener -> listener.onProgress(team, totalEventCount, !page.hasMore()));
    // Another stream is complete only at its end, so that its connection can be used again.
    if (isAtHead && isFollowStream) {
      markCurrent();
    }
  }

  private void handleDenial() {
    if (isTeamStored()) {
      handlePage(
          new Page(
              Collections.singletonList(
                  new Event.RemoveTeam(Event.RemoveReason.MEMBERSHIP_REVOKED)),
              null,
              false));
    } else if (isErasurePending) {
      finishPoll();
    } else {
      // Access may have been granted again since a request of an earlier generation, which repeats.
      isTeamRemoved = requestGeneration == context.generation;
    }
  }

  private boolean isTeamStored() {
    return context.store.hasTeam(team);
  }

  private void finishPoll() {
    markCurrent();
    if (context.isFollowing) {
      pause(pollIntervalMillis);
      isWaitingForPoll = true;
    }
  }

  private static boolean isRemoval(Event event) {
    return event instanceof Event.RemovePatient || event instanceof Event.RemoveRecord;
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
