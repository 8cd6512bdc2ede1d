package io.epochsync.cluster.data.sync;

import static io.epochsync.protocol.FrameCodec.NO_LEASE_END;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.AdmissionQueues;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pages of one pull, one at a time.
 *
 * <p>A session synchronizes with the leader and then repeats {@link #serveNextPage}: it checks
 * access, plans a page from the current state, reserves its memory, builds it, and offers it to the
 * send gate. Whatever interrupts these steps leads back to {@code advance} at the same position.
 * The position moves only when a page has been written, or by the removals of a keepalive. Owned by
 * the event loop.
 */
final class PullSession implements GatedTransmission.Sender {
  /** With the registry's resolution of 4 minutes, {@code lastSyncAt} is at most 5 minutes old. */
  private static final long RECORD_INTERVAL_MILLIS = 60_000;

  /** An idle stream gets an empty page this often, which proves that its replica is current. */
  private static final long HEARTBEAT_MILLIS = 15_000;

  /** A tablet whose cursor is younger than this has not been offline. */
  private static final long ONLINE_MILLIS = 180_000;

  final PartitionReplica replica;
  final ReaderBalancer.ReaderKey readerKey;
  private final EventLoop loop;
  private final ClusterView view;
  private final CursorCodec cursors;
  private final SharedBuilds builds;
  private final PageMemory pageMemory;
  private final DeviceConfirmations devices;
  private final LostCursorCheck lostCursors;
  private final ReaderBalancer balancer;
  private final PullPlanner planner;
  private final PageClassifier classifier;
  private final StreamKeepalive keepalive;
  private final UnsentWork unsentWork;
  private final Partition state;
  private final Pull pull;
  private final Author reader;
  private final String teamName;

  /** The device that the token names, or else the cursor. Null if neither does. */
  private final @Nullable String authenticatedDevice;

  /** The session ends when a restore replaces it. */
  private final HistoryRecord history;

  private final StartPosition requestPosition;

  private final long startMillis;
  private final boolean isFollowing;
  private final Runnable waiter = this::serveNextPage;
  private StartPosition position;

  /** Whether the token had expired, or was absent, when the current page was planned. */
  private boolean hasExpired;

  private @Nullable SentPage sentPage;

  /** The memory of the next page, until the send gate takes it over. */
  private PageMemory.@Nullable Reservation memory;

  /** Until this time, a page without events is not worth sending. */
  private long quietUntilMillis;

  private long lastRecordedMillis;

  private EventLoop.@Nullable Timer quietTimer;

  private ReaderBalancer.@Nullable Move pendingMove;

  /** Whether the next page waits in its queue, so that its build has not started. */
  private boolean isQueued;

  /** Whether the response has ended while a page was pending. */
  private boolean hasEnded;

  /** Whether the pull has passed {@link #refuseLongPull}. */
  private boolean mayTakeLong;

  private record SentPage(Cursor cursor, int stateCount, boolean hasMore, boolean isLast) {}

  PullSession(
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      CursorCodec cursors,
      SharedBuilds builds,
      PageMemory pageMemory,
      AdmissionQueues queues,
      DeviceConfirmations devices,
      LostCursorCheck lostCursors,
      ReaderBalancer balancer,
      PartitionReplica replica,
      Pull pull,
      StartPosition position) {
    this.loop = loop;
    this.view = view;
    this.cursors = cursors;
    this.builds = builds;
    this.pageMemory = pageMemory;
    this.devices = devices;
    this.lostCursors = lostCursors;
    this.replica = replica;
    this.pull = pull;
    this.position = position;
    requestPosition = position;
    state = replica.getState();
    // A reader at a follower can have been moved there in the middle of its catch-up.
    classifier =
        new PageClassifier(
            replica.isLeader() && isOnline() && pull.channel().mayOvertakeCatchUps());
    reader = new Author(pull.caller().user(), pull.caller().device());
    authenticatedDevice =
        !pull.caller().hasToken() && position instanceof StartPosition.At(Cursor cursor)
            ? cursor.device()
            : reader.device();
    teamName = pull.request().team();
    history = view.getHistory();
    this.balancer = balancer;
    readerKey = new ReaderBalancer.ReaderKey(teamName, reader.user(), reader.device());
    unsentWork = balancer.registerPull(this);
    isFollowing = pull.request().follow() && pull.isStream();
    planner = new PullPlanner(loop, hashes, pageMemory, queues, state, pull, reader);
    keepalive = new StreamKeepalive(loop, pull, this::createKeepalivePage);
    long waitMillis = pull.request().waitSeconds() * 1000L;
    startMillis = loop.getMonotonicMillis();
    lastRecordedMillis = startMillis;
    quietUntilMillis =
        startMillis + (isFollowing ? Math.min(waitMillis, HEARTBEAT_MILLIS) : waitMillis);
  }

  /** Records the pull and sends its first page, once the replica is current. */
  void start() {
    ApiException redirection =
        pull.isStream() ? balancer.takeRedirection(readerKey, replica.partition) : null;
    if (redirection != null) {
      pull.fail(redirection);
      return;
    }
    Futures.onComplete(
        loop,
        replica
            .leases
            .acquire()
            .thenCompose(_ -> lostCursors.checkPosition(replica, teamName, position))
            .thenCompose(_ -> recordPull()),
        _ -> loop.execute(classifier.getCurrentClass().workClass, waiter),
        pull::fail);
  }

  private CompletableFuture<Void> recordPull() {
    // Without a token, the device is only a claim.
    if (!pull.caller().hasToken()) {
      return completedFuture(null);
    }
    return devices.recordPull(replica, teamName, createSender(), position);
  }

  private DeviceSync.Sender createSender() {
    return new DeviceSync.Sender(
        reader,
        pull.request().store(),
        pull.caller().client(),
        pull.request().isErasurePending(),
        pull.request().uploadPatients());
  }

  boolean isOpen() {
    return pull.channel().isOpen();
  }

  /**
   * Returns whether this is a stream that waits for the backlog, and that another replica could
   * continue.
   */
  boolean isMovable() {
    return pull.isStream() && classifier.getCurrentClass().isBulk() && pendingMove == null;
  }

  /**
   * Ends the response now if its page waits for a build or for the link, and otherwise after that
   * page.
   */
  void startMove(ReaderBalancer.Move move) {
    pendingMove = move;
    unsentWork.clear();
    if (isQueued) {
      finishMove();
    } else {
      pull.channel().withdraw();
    }
  }

  /** Ends the response if a move is pending and not outdated. Returns whether it has ended. */
  private boolean finishMove() {
    ApiException redirection =
        pendingMove == null
            ? null
            : balancer.commitMove(readerKey, pendingMove, keepalive.hasSentPage());
    pendingMove = null;
    if (redirection != null) {
      hasEnded = true;
      failPage(redirection);
    }
    return hasEnded;
  }

  /** Continues when the replica has everything that is committed now, and a lease. */
  private void synchronize() {
    Futures.onComplete(loop, replica.leases.acquire(), _ -> serveNextPage(), pull::fail);
  }

  @Override
  public void onWritten() {
    SentPage page = requireNonNull(sentPage);
    StartPosition.At next = new StartPosition.At(page.cursor);
    position = next;
    long nowMillis = loop.getMonotonicMillis();
    keepalive.recordPage();
    classifier.recordWrittenPage(page.hasMore);
    if (isFollowing && !page.hasMore) {
      pull.channel().finishCatchUp();
    }
    if (page.isLast || !page.hasMore) {
      unsentWork.recordLastPage();
    } else {
      unsentWork.recordPage(requireNonNull(state.findTeam(teamName)), next, page.stateCount);
    }
    quietUntilMillis = nowMillis + (page.hasMore ? 0 : HEARTBEAT_MILLIS);
    if (!page.isLast) {
      loop.execute(classifier.getCurrentClass().workClass, waiter);
    } else if (quietTimer != null) {
      quietTimer.cancel();
    }
  }

  @Override
  public void onWithdrawn() {
    keepalive.sendOverduePage();
    serveNextPage();
  }

  private void serveNextPage() {
    releaseMemory();
    unsentWork.clear();
    if (hasEnded || !keepalive.tryStop(waiter)) {
      return;
    }
    Team team = checkAccess();
    if (team == null || finishMove()) {
      return;
    }
    if (!hasExpired && loop.getMonotonicMillis() - lastRecordedMillis >= RECORD_INTERVAL_MILLIS) {
      lastRecordedMillis = loop.getMonotonicMillis();
      devices.recordOpenStream(replica, team, createSender(), position);
    }
    PagePlan plan = state.store.findLoaded(() -> planner.planNextPage(team, position, hasExpired));
    if (plan == null) {
      startKeepalive();
      Futures.onComplete(
          loop,
          replica.loader.runQuery(
              _ ->
                  team.findDenial(reader) != null
                      || planner.planNextPage(team, position, hasExpired).hasMore()),
          _ -> serveNextPage(),
          this::failPage);
      return;
    }
    if (plan.isEmpty() && hasExpired) {
      pull.refuseExpiredToken();
      return;
    }
    if (plan.isEmpty() && pull.isOutdated()) {
      pull.refuseOutdatedClient();
      return;
    }
    if (plan.isEmpty()
        && (isFollowing || pull.request().waitSeconds() > 0)
        && refuseLongPull(false)) {
      return;
    }
    if (plan.isEmpty() && loop.getMonotonicMillis() < quietUntilMillis) {
      position = new StartPosition.At(plan.cursor());
      awaitEvents();
      return;
    }
    if (sentPage == null && !hasExpired) {
      pull.channel().setBacklog(PullPlanner.measureBacklog(team, plan));
    }
    classifier.recordPlan(team, position, plan);
    if (!mayTakeLong
        && classifier.getCurrentClass().isBulk()
        && plan.scope().hasRecordData()
        && state.store.findLoaded(() -> planner.planRemovals(team, position)) == null
        && refuseLongPull(true)) {
      return;
    }
    if (!hasExpired && !pull.request().hasPriorityPatients()) {
      unsentWork.recordPlan(team, position, plan);
    }
    PageBuilder builder = new PageBuilder(builds, replica, plan);
    if (!planner.isMemoryAvailable(plan)) {
      startKeepalive();
      Futures.onComplete(
          loop,
          pageMemory.reserve(planner.estimateMemory(plan)),
          reservation -> {
            memory = reservation;
            enqueueBuild(team, plan);
          },
          this::failPage);
      return;
    }
    PageBuilder.BuiltPage cached = builder.buildFromCache();
    AdmissionQueue queue = planner.selectQueue(plan);
    if (cached != null) {
      reserveMemory(plan, builder);
      sendPage(cached);
      return;
    }
    startKeepalive();
    if (queue.isBusy()) {
      enqueueBuild(team, plan);
    } else {
      reserveMemory(plan, builder);
      sendWhenBuilt(queue.submit(1, () -> builder.build(classifier.getCurrentClass())));
    }
  }

  /** Ends a pull that has got its removals if the node has no room, and returns whether it did. */
  private boolean refuseLongPull(boolean isCatchUp) {
    if (mayTakeLong) {
      return false;
    }
    ApiException refusal =
        isCatchUp
            ? pull.channel().findCatchUpRefusal(!replica.isLeader() || isOnline())
            : pull.channel().findWaitRefusal();
    mayTakeLong = refusal == null;
    if (refusal != null) {
      hasEnded = true;
      failPage(refusal);
    }
    return hasEnded;
  }

  /** A storm's writes can make a catch-up of the poll of an online tablet, which must not queue. */
  private boolean isOnline() {
    Long nowMillis = state.findClockReading();
    return requestPosition instanceof StartPosition.At(Cursor cursor)
        && nowMillis != null
        && cursor.clockMillis() != null
        && nowMillis - cursor.clockMillis() < ONLINE_MILLIS;
  }

  private void startKeepalive() {
    if (canSendKeepalive()) {
      keepalive.start();
    }
  }

  private boolean canSendKeepalive() {
    return pull.isStream() && position instanceof StartPosition.At;
  }

  /** A queued page is planned at its turn, so the removals that arrive meanwhile can precede it. */
  private @Nullable List<PageFrame> createKeepalivePage() {
    Team team = hasEnded ? null : checkAccess();
    if (team == null) {
      hasEnded = true;
      unsentWork.clear();
      return null;
    }
    // A busy follower applies its entries only for a lease.
    replica.leases.checkAndRenew();
    PagePlan removals =
        isQueued ? state.store.findLoaded(() -> planner.planRemovals(team, position)) : null;
    if (removals == null) {
      Cursor cursor = ((StartPosition.At) position).cursor();
      // With the current history's ID, a lost cursor of the request would prove another restore.
      return position.equals(requestPosition)
          ? appendPageEnd(List.of(), cursor, true, NO_LEASE_END)
          : endPage(List.of(), cursor, true, NO_LEASE_END);
    }
    position = new StartPosition.At(removals.cursor());
    PageBuilder.BuiltPage page = new PageBuilder(builds, replica, removals).buildFromCache();
    return endPage(requireNonNull(page).frames(), removals.cursor(), true, NO_LEASE_END);
  }

  private List<PageFrame> endPage(
      List<PageFrame> frames, Cursor cursor, boolean hasMore, long leaseEndMillis) {
    return appendPageEnd(
        frames,
        cursor.withIssuer(history.getId(), history.findPreviousId(), authenticatedDevice),
        hasMore,
        leaseEndMillis);
  }

  private List<PageFrame> appendPageEnd(
      List<PageFrame> frames, Cursor cursor, boolean hasMore, long leaseEndMillis) {
    return Lists.append(
        frames,
        PageFrame.of(
            FrameCodec.encodePageEnd(
                cursors.encode(cursor, teamName, reader.user()), hasMore, leaseEndMillis)));
  }

  /** No revoke is acknowledged before this time unless this node has cleared its gate. */
  private long getLeaseEndMillis() {
    return Math.max(
        0, loop.getMonotonicMillis() - startMillis + replica.gate.getRemainingLeaseMillis());
  }

  private void enqueueBuild(Team team, PagePlan plan) {
    if (finishMove()) {
      // A keepalive can end the session while it waits for its reservation.
      releaseMemory();
      return;
    }
    isQueued = true;
    sendWhenBuilt(
        planner
            .selectQueue(plan)
            .submit(
                1,
                planner.selectQueueTime(plan, classifier.getCurrentClass(), position),
                () -> buildPage(team)));
  }

  private void sendWhenBuilt(CompletableFuture<Optional<PageBuilder.BuiltPage>> build) {
    unsentWork.recordBuild(build);
    Futures.onComplete(
        loop,
        build,
        page -> page.ifPresentOrElse(this::sendPage, this::serveNextPage),
        this::failPage);
  }

  private void failPage(Throwable failure) {
    isQueued = false;
    keepalive.tryStop(() -> {});
    releaseMemory();
    unsentWork.clear();
    pull.fail(failure);
  }

  private void reserveMemory(PagePlan plan, PageBuilder builder) {
    releaseMemory();
    memory = pageMemory.reserveNow(planner.estimateMemory(plan));
    builder.pinPayloads(memory);
  }

  private void releaseMemory() {
    if (memory != null) {
      memory.release();
      memory = null;
    }
  }

  /** Returns the team if the pull can continue, and otherwise ends the pull. */
  private @Nullable Team checkAccess() {
    if (!pull.channel().isOpen()) {
      return null;
    }
    if (history.isClosed() || !history.equals(view.getHistory())) {
      pull.fail(HistoryRecord.createClosedError());
      return null;
    }
    if (!replica.isServing(state)) {
      pull.fail(
          new UnavailableException(
              "this replica of partition " + replica.partition + " has stopped serving"));
      return null;
    }
    Team team = state.findTeam(teamName);
    Event.RemoveReason denial =
        team == null ? Event.RemoveReason.MEMBERSHIP_REVOKED : team.findDenial(reader);
    if (denial != null) {
      hasEnded = true;
      pull.deny(loop, denial, position);
      return null;
    }
    if (!isDeviceAuthenticated(requireNonNull(team))) {
      pull.fail(
          new ApiException(
              ErrorCode.UNAUTHENTICATED,
              "a pull without a token needs a cursor that names device " + reader.device()));
      return null;
    }
    hasExpired |= pull.hasExpired(loop);
    return team;
  }

  /** A cursor that names no device can be that of any revoked device of its user. */
  private boolean isDeviceAuthenticated(Team team) {
    return authenticatedDevice == null
        ? !team.hasRevokedDevice(reader.user())
        : authenticatedDevice.equals(reader.device());
  }

  /** Plans again, because the team can change while the page waits for its turn. */
  private CompletableFuture<Optional<PageBuilder.BuiltPage>> buildPage(Team team) {
    isQueued = false;
    if (hasEnded || !isOpen() || !replica.isServing(state) || team.findDenial(reader) != null) {
      return completedFuture(Optional.empty());
    }
    PagePlan plan =
        state.store.findLoaded(
            () ->
                hasExpired
                    ? planner.planNextPage(team, position, hasExpired)
                    : planner.planDataPage(team, position));
    if (plan == null || (memory == null && !planner.isMemoryAvailable(plan))) {
      return completedFuture(Optional.empty());
    }
    PageBuilder builder = new PageBuilder(builds, replica, plan);
    reserveMemory(plan, builder);
    return builder.build(classifier.getCurrentClass());
  }

  private void sendPage(PageBuilder.BuiltPage page) {
    if (hasEnded || !keepalive.tryStop(waiter)) {
      releaseMemory();
      return;
    }
    PagePlan plan = page.plan();
    boolean isLast =
        !pull.isStream()
            || pull.request().isSinglePage()
            || plan.endsWithPriorityEvent()
            || hasExpired
            || pull.isOutdated()
            || !(plan.hasMore() || isFollowing);
    long leaseEndMillis =
        plan.scope().hasRecordData() && pull.acceptsLeaseEnd() ? getLeaseEndMillis() : NO_LEASE_END;
    List<PageFrame> frames = endPage(page.frames(), page.cursor(), plan.hasMore(), leaseEndMillis);
    GatedResponse response = new GatedResponse.Frames(frames, isLast, classifier.getCurrentClass());
    sentPage = new SentPage(page.cursor(), plan.scope().patients().size(), plan.hasMore(), isLast);
    replica.addLoad(frames.size());
    if (!plan.scope().hasRecordData()) {
      releaseMemory();
      new GatedTransmission(loop, response, null, pull.channel(), this).start();
    } else if (!replica.isServing(state)) {
      serveNextPage();
    } else if (!replica.gate.isOpen()) {
      // The page is kept, because a second build can outlast the next lease as well.
      Futures.onComplete(loop, replica.leases.acquire(), _ -> sendPage(page), this::failPage);
    } else if (replica.gate.trySend(
        response, plan.scope(), requireNonNull(memory), pull.channel(), this)) {
      memory = null;
      if (canSendKeepalive() && classifier.getCurrentClass().isBulk()) {
        keepalive.scheduleWithdrawal();
      }
    } else {
      serveNextPage();
    }
  }

  private void awaitEvents() {
    replica.watchers.add(teamName, waiter);
    if (quietTimer == null) {
      long delayMillis =
          Math.min(
              quietUntilMillis - loop.getMonotonicMillis(),
              pull.caller().expiresAtMillis() - loop.getWallMillis());
      quietTimer =
          loop.schedule(
              Math.clamp(delayMillis, 0, HEARTBEAT_MILLIS),
              () -> {
                quietTimer = null;
                if (replica.watchers.remove(teamName, waiter) && pull.channel().isOpen()) {
                  synchronize();
                }
              });
    }
  }
}
