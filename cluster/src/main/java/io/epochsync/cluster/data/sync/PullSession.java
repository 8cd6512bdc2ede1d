package io.epochsync.cluster.data.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.AdmissionQueue;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.PagePlan;
import io.epochsync.core.cursor.PagePlanner;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pages of one pull, one at a time.
 *
 * <p>A session synchronizes with the leader and then repeats {@link #advance}: it checks access,
 * plans a page from the current state, reserves its memory, builds it, and offers it to the send
 * gate. Whatever interrupts these steps leads back to {@code advance} at the same position. The
 * position moves only when a page has been written. Owned by the event loop.
 */
final class PullSession implements GatedTransmission.Sender {
  /** An idle stream gets an empty page this often, which proves that its replica is current. */
  private static final long HEARTBEAT_MILLIS = 15_000;

  private static final long RESYNC_GROUPING_MILLIS = 120_000;
  private static final long MAX_RESYNC_DEFERRAL_MILLIS = 60_000;

  /** A deferred resync continues after this time, so that its client does not time out. */
  private static final long MAX_PAGE_DEFERRAL_MILLIS = 10_000;

  private static final long RESYNC_DEFERRAL_STEP_MILLIS = 200;
  private static final long SMALL_BUILD_ADVANTAGE_MILLIS = 5_000;
  private static final int MAX_STREAM_PAGE_BYTES = 512 << 10;

  final PartitionReplica replica;
  final ReaderBalancer.ReaderKey readerKey;
  private final DataContext context;
  private final ReaderBalancer balancer;
  private final StreamKeepalive keepalive;
  private final ReaderBacklog.Entry backlogEntry;
  private final Partition state;
  private final Pull pull;
  private final Author reader;
  private final String teamName;
  private final long startMillis;
  private final boolean isFollowing;
  private final Runnable waiter = this::advance;
  private StartPosition position;

  /** Whether the token had expired, or was absent, when the current page was planned. */
  private boolean hasExpired;

  private @Nullable SentPage sentPage;

  /** The memory of the next page, until the send gate takes it over. */
  private PageMemory.@Nullable Reservation memory;

  /** Until this time, a page without events is not worth sending. */
  private long quietUntilMillis;

  private EventLoop.@Nullable Timer quietTimer;

  private ReaderBalancer.@Nullable Move pendingMove;

  /** Whether the next page waits in its queue, so that its build has not started. */
  private boolean isQueued;

  private boolean hasMoved;

  private record SentPage(Cursor cursor, boolean hasMore, boolean isLast) {}

  PullSession(
      DataContext context,
      ReaderBalancer balancer,
      PartitionReplica replica,
      Pull pull,
      StartPosition position) {
    this.context = context;
    this.replica = replica;
    this.pull = pull;
    this.position = position;
    state = replica.getState();
    reader = new Author(pull.caller().user(), pull.caller().device());
    teamName = pull.request().team();
    this.balancer = balancer;
    readerKey = new ReaderBalancer.ReaderKey(teamName, reader.user(), reader.device());
    backlogEntry = balancer.backlog.new Entry(this);
    isFollowing = pull.request().follow() && pull.isStream();
    startMillis = context.loop.getMonotonicMillis();
    keepalive = new StreamKeepalive(context, pull);
    quietUntilMillis = startMillis + pull.request().waitSeconds() * 1000L;
  }

  /** Records the pull and sends its first page, once the replica is current. */
  void start() {
    ApiException redirection = pull.isStream() ? balancer.takeRedirection(readerKey) : null;
    if (redirection != null) {
      pull.fail(redirection);
      return;
    }
    Futures.onComplete(
        context.loop,
        replica.leases.acquire(),
        _ -> {
          // Without a token, the device is only a claim.
          if (pull.caller().hasToken()) {
            var sender =
                new DeviceSync.Sender(
                    reader,
                    pull.request().store(),
                    pull.caller().client(),
                    pull.request().isErasurePending());
            context.devices.recordPull(replica, teamName, sender, position);
          }
          context.loop.executeBulk(waiter);
        },
        pull::fail);
  }

  boolean isOpen() {
    return pull.channel().isOpen();
  }

  /** Returns whether this is a stream at the leader that a follower could continue. */
  boolean isMovable() {
    return pull.isStream() && replica.isLeader() && pendingMove == null;
  }

  /** Ends the response now if its page waits in a queue, and otherwise after that page. */
  void startMove(ReaderBalancer.Move move) {
    pendingMove = move;
    backlogEntry.setUnsentEventCount(0);
    if (isQueued) {
      finishMove();
    }
  }

  /** Ends the response if a move is pending and not outdated. Returns whether it has moved. */
  private boolean finishMove() {
    ApiException redirection =
        pendingMove == null
            ? null
            : balancer.commitMove(readerKey, pendingMove, keepalive.hasSentPage());
    pendingMove = null;
    if (redirection != null) {
      hasMoved = true;
      failPage(redirection);
    }
    return hasMoved;
  }

  /** Returns the changes and gains after the position, or 0 during a resync. */
  private long countUnsentEvents(Team team) {
    return position instanceof StartPosition.At at && at.cursor().scan() == null
        ? Math.max(0, team.getFeed().getHeadOffset() - at.cursor().offset())
            + Math.max(0, team.getAccessEpoch() - at.cursor().gainEpoch())
        : 0;
  }

  /** Continues when the replica has everything that is committed now, and a lease. */
  private void synchronize() {
    Futures.onComplete(context.loop, replica.leases.acquire(), _ -> advance(), pull::fail);
  }

  @Override
  public void onWritten() {
    SentPage page = requireNonNull(sentPage);
    position = new StartPosition.At(page.cursor);
    long nowMillis = context.loop.getMonotonicMillis();
    keepalive.recordPage();
    backlogEntry.recordPage(
        page.isLast || !page.hasMore
            ? 0
            : countUnsentEvents(requireNonNull(state.findTeam(teamName))));
    quietUntilMillis = nowMillis + (page.hasMore ? 0 : HEARTBEAT_MILLIS);
    if (!page.isLast) {
      continueStream(
          Math.min(startMillis + MAX_RESYNC_DEFERRAL_MILLIS, nowMillis + MAX_PAGE_DEFERRAL_MILLIS));
    } else if (quietTimer != null) {
      quietTimer.cancel();
    }
  }

  @Override
  public void onWithdrawn() {
    advance();
  }

  /** A resync costs as much as dozens of catch-ups, so after its first page it lets them pass. */
  private void continueStream(long deadlineMillis) {
    if (requireNonNull(sentPage).cursor.scan() != null
        && context.hasWaitingCatchUps()
        && context.loop.getMonotonicMillis() < deadlineMillis
        && !hasUnsentRemovals()) {
      context.loop.schedule(RESYNC_DEFERRAL_STEP_MILLIS, () -> continueStream(deadlineMillis));
    } else {
      context.loop.executeBulk(waiter);
    }
  }

  private boolean hasUnsentRemovals() {
    Team team = requireNonNull(state.findTeam(teamName));
    return team.findDenial(reader) != null
        || team.getAccessLog().getLastEpoch() > requireNonNull(sentPage).cursor.accessEpoch();
  }

  private void advance() {
    releaseMemory();
    backlogEntry.setUnsentEventCount(0);
    if (hasMoved || !keepalive.tryStop(waiter)) {
      return;
    }
    Team team = checkAccess();
    if (team == null || finishMove()) {
      return;
    }
    PagePlan plan = state.store.findLoaded(() -> planNextPage(team));
    if (plan == null) {
      startKeepalive();
      Futures.onComplete(
          context.loop,
          replica.loader.runQuery(
              _ -> team.findDenial(reader) != null || planNextPage(team).hasMore()),
          _ -> advance(),
          this::failPage);
      return;
    }
    if (plan.isEmpty() && hasExpired) {
      pull.refuseExpiredToken();
      return;
    }
    if (plan.isEmpty() && context.loop.getMonotonicMillis() < quietUntilMillis) {
      position = new StartPosition.At(plan.cursor());
      waitForNews();
      return;
    }
    if (!plan.isResync() && !hasExpired) {
      backlogEntry.setUnsentEventCount(countUnsentEvents(team));
    }
    PageBuilder builder = new PageBuilder(context, replica, plan);
    if (!isMemoryAvailable(plan)) {
      startKeepalive();
      Futures.onComplete(
          context.loop,
          context.pageMemory.reserve(estimateMemory(plan)),
          reservation -> {
            memory = reservation;
            enqueueBuild(team, plan, builder);
          },
          this::failPage);
      return;
    }
    PageBuilder.BuiltPage cached = builder.buildFromCache();
    AdmissionQueue queue = selectQueue(plan);
    if (cached != null) {
      reserveMemory(plan);
      sendPage(cached);
      return;
    }
    startKeepalive();
    if (queue.isBusy()) {
      enqueueBuild(team, plan, builder);
    } else {
      reserveMemory(plan);
      sendWhenBuilt(queue.submit(1, builder::build));
    }
  }

  private void startKeepalive() {
    if (pull.isStream() && position instanceof StartPosition.At at) {
      keepalive.start(at.cursor());
    }
  }

  private void enqueueBuild(Team team, PagePlan plan, PageBuilder builder) {
    if (finishMove()) {
      return;
    }
    isQueued = true;
    sendWhenBuilt(
        selectQueue(plan).submit(1, selectQueueTime(plan, builder), () -> buildPage(team)));
  }

  private void sendWhenBuilt(CompletableFuture<Optional<PageBuilder.BuiltPage>> build) {
    Futures.onComplete(
        context.loop,
        build,
        page -> page.ifPresentOrElse(this::sendPage, this::advance),
        this::failPage);
  }

  private void failPage(Throwable failure) {
    isQueued = false;
    keepalive.tryStop(() -> {});
    releaseMemory();
    backlogEntry.setUnsentEventCount(0);
    pull.fail(failure);
  }

  /** The raw size bounds the payloads, whatever their compression. */
  private PageMemory.Demand estimateMemory(PagePlan plan) {
    return new PageMemory.Demand(
        Math.max(0, getEstimator().estimateRawBytes(plan.estimatedBytes())),
        pull.isStream() ? 0 : plan.estimatedBytes());
  }

  private boolean isMemoryAvailable(PagePlan plan) {
    return !plan.scope().hasRecordData() || context.pageMemory.isAvailable(estimateMemory(plan));
  }

  private void reserveMemory(PagePlan plan) {
    releaseMemory();
    memory = context.pageMemory.reserveNow(estimateMemory(plan));
  }

  private void releaseMemory() {
    if (memory != null) {
      memory.release();
      memory = null;
    }
  }

  /** A tablet applies only whole pages, so removals get a page that waits for no data. */
  private PagePlan planNextPage(Team team) {
    if (hasExpired) {
      return createPlanner(team).planWithoutData(position);
    }
    PagePlan removals = createPlanner(team).planRemovalsOnly(position);
    if (removals != null && pull.isStream() && isBehindHead(team)) {
      return removals;
    }
    PagePlan plan = planDataPage(team);
    boolean delaysRemovals =
        plan.scope().hasRecordData()
            && (pull.isStream() || selectQueue(plan).isBusy() || !isMemoryAvailable(plan));
    return removals != null && delaysRemovals ? removals : plan;
  }

  private AdmissionQueue selectQueue(PagePlan plan) {
    return plan.isResync() ? context.resyncPages : context.changePages;
  }

  private boolean isScanning() {
    return position instanceof StartPosition.At at && at.cursor().scan() != null;
  }

  private boolean isBehindHead(Team team) {
    return position instanceof StartPosition.At at
        && at.cursor().offset() < team.getFeed().getHeadOffset();
  }

  /**
   * Returns the time by which a page is ordered in its queue. The first page of a resync goes
   * ahead, because it makes the tablet drop outdated data. After it, the resyncs of one team run
   * together, so that its states are built once even if the cache cannot hold every team. A page
   * that lacks only the feed's tail overtakes pages that need whole blocks.
   */
  private long selectQueueTime(PagePlan plan, PageBuilder builder) {
    long nowMillis = context.loop.getMonotonicMillis();
    if (plan.isResync() && !isScanning()) {
      return nowMillis - 2 * RESYNC_GROUPING_MILLIS;
    }
    if (plan.isResync()) {
      return startMillis
          - Math.floorMod(startMillis - context.hashes.hashText(teamName), RESYNC_GROUPING_MILLIS);
    }
    return builder.lacksOnlySlices() ? nowMillis - SMALL_BUILD_ADVANTAGE_MILLIS : nowMillis;
  }

  /** Returns the team if the pull can continue, and otherwise ends the pull. */
  private @Nullable Team checkAccess() {
    if (!pull.channel().isOpen()) {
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
      pull.deny(context, denial, position);
      return null;
    }
    hasExpired |= pull.hasExpired(context);
    return team;
  }

  private PagePlan planDataPage(Team team) {
    return pull.encoding() == SyncService.PageEncoding.BINARY_STATES
        ? createPlanner(team).planPageOfStates(position)
        : createPlanner(team).planPage(position);
  }

  /** Plans again, because the team can change while the page waits for its turn. */
  private CompletableFuture<Optional<PageBuilder.BuiltPage>> buildPage(Team team) {
    isQueued = false;
    if (hasMoved || !isOpen() || !replica.isServing(state) || team.findDenial(reader) != null) {
      return completedFuture(Optional.empty());
    }
    PagePlan plan =
        state.store.findLoaded(() -> hasExpired ? planNextPage(team) : planDataPage(team));
    if (plan == null || (memory == null && !isMemoryAvailable(plan))) {
      return completedFuture(Optional.empty());
    }
    reserveMemory(plan);
    return new PageBuilder(context, replica, plan).build();
  }

  private PagePlanner createPlanner(Team team) {
    int maxBytes = pull.request().maxBytes();
    int targetBytes =
        context.pageMemory.getTargetPageBytes(pull.isStream() ? MAX_STREAM_PAGE_BYTES : maxBytes);
    return new PagePlanner(
        state,
        team,
        reader,
        new PagePlanner.Budget(Math.min(maxBytes, targetBytes), maxBytes, getEstimator()));
  }

  private SizeEstimator getEstimator() {
    return pull.isStream() ? SizeEstimator.BINARY : SizeEstimator.JSON;
  }

  private void sendPage(PageBuilder.BuiltPage page) {
    if (!keepalive.tryStop(waiter)) {
      releaseMemory();
      return;
    }
    PagePlan plan = page.plan();
    boolean isLast = !pull.isStream() || hasExpired || !(plan.hasMore() || isFollowing);
    List<Frame> frames = new ArrayList<>(page.frames().size() + 1);
    frames.addAll(page.frames());
    frames.add(
        FrameCodec.encodePageEnd(
            context.cursors.encode(page.cursor(), teamName, reader.user()), plan.hasMore()));
    GatedResponse response = new GatedResponse.Frames(frames, isLast);
    sentPage = new SentPage(page.cursor(), plan.hasMore(), isLast);
    replica.addLoad(frames.size());
    if (!plan.scope().hasRecordData()) {
      releaseMemory();
      new GatedTransmission(context, response, null, pull.channel(), this).start();
    } else if (!replica.isServing(state)) {
      advance();
    } else if (!replica.gate.isOpen()) {
      // The page is kept, because a second build can outlast the next lease as well.
      Futures.onComplete(
          context.loop, replica.leases.acquire(), _ -> sendPage(page), this::failPage);
    } else if (replica.gate.trySend(
        response, plan.scope(), requireNonNull(memory), pull.channel(), this)) {
      memory = null;
    } else {
      advance();
    }
  }

  private void waitForNews() {
    replica.watchers.add(teamName, waiter);
    if (quietTimer == null) {
      long delayMillis =
          Math.min(
              quietUntilMillis - context.loop.getMonotonicMillis(),
              pull.caller().expiresAtMillis() - context.loop.getWallMillis());
      quietTimer =
          context.loop.schedule(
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
