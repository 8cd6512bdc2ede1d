package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.PullRequest;
import java.util.List;

/** The parameters of one pull, and the answers that need no replica. */
record Pull(
    Caller caller,
    PullRequest request,
    SyncService.PageEncoding encoding,
    ResponseChannel channel) {
  private static final GatedTransmission.Sender NO_CONTINUATION =
      new GatedTransmission.Sender() {
        @Override
        public void onWritten() {}

        @Override
        public void onWithdrawn() {}
      };

  /** Finds the team's replica and starts a session on it. */
  void start(DataContext context, ReaderBalancer balancer) {
    if (context.view.getHistory().isClosed()) {
      fail(HistoryRecord.createClosedError());
      return;
    }
    StartPosition position = decodePosition(context.cursors);
    String text = request.cursor();
    if (position instanceof StartPosition.Invalid
        && text != null
        && !hasExpired(context)
        && context.cursors.namesNewerKey(text)) {
      Futures.onComplete(
          context.loop,
          context.view.synchronize(),
          _ -> startAt(context, balancer, decodePosition(context.cursors)),
          this::fail);
    } else {
      startAt(context, balancer, position);
    }
  }

  private void startAt(DataContext context, ReaderBalancer balancer, StartPosition position) {
    if (hasExpired(context) && !(position instanceof StartPosition.At)) {
      refuseExpiredToken();
      return;
    }
    Futures.onComplete(
        context.loop,
        context.view.resolveTeam(request.team()),
        team ->
            team.ifPresentOrElse(
                found -> startSession(context, balancer, found.partition(), position),
                () -> deny(context, Event.RemoveReason.MEMBERSHIP_REVOKED, position)),
        this::fail);
  }

  private void startSession(
      DataContext context, ReaderBalancer balancer, int partition, StartPosition position) {
    if (!context.shard.ownsGroup(partition)) {
      // The team was not cached when the pull arrived.
      context.dataPlanes.syncService.pull(caller, request, encoding, channel);
      return;
    }
    Futures.onComplete(
        context.loop,
        completedFuture(partition).thenApply(context::getReadableReplica),
        replica -> new PullSession(context, balancer, replica, this, position).start(),
        this::fail);
  }

  void fail(Throwable failure) {
    channel.fail(ApiCalls.toApiException(failure));
  }

  boolean isStream() {
    return encoding != SyncService.PageEncoding.JSON;
  }

  boolean hasExpired(DataContext context) {
    return context.loop.getWallMillis() >= caller.expiresAtMillis();
  }

  void refuseExpiredToken() {
    channel.fail(
        new ApiException(
            ErrorCode.UNAUTHENTICATED,
            caller.hasToken()
                ? "the token's exp has passed"
                : "a pull without a token gets only the removals after a valid cursor"));
  }

  /** Removes the team from a tablet that has a cursor, and refuses any other. */
  void deny(DataContext context, Event.RemoveReason reason, StartPosition position) {
    if (position.hasCursor()) {
      List<PageFrame> frames =
          List.of(
              PageFrame.of(FrameCodec.encodeNotices(List.of(new Event.RemoveTeam(reason)))),
              PageFrame.of(FrameCodec.encodePageEnd(null, false)));
      new GatedTransmission(
              context, new GatedResponse.Frames(frames, true), null, channel, NO_CONTINUATION)
          .start();
    } else {
      channel.fail(
          new ApiException(
              ErrorCode.FORBIDDEN,
              reason == Event.RemoveReason.DEVICE_REVOKED
                  ? "device " + caller.device() + " of user " + caller.user() + " is revoked"
                  : "user " + caller.user() + " is not a member of team " + request.team()));
    }
  }

  private StartPosition decodePosition(CursorCodec cursors) {
    String text = request.cursor();
    if (text == null) {
      return request.fromHead() ? new StartPosition.Head() : new StartPosition.Beginning();
    }
    Cursor cursor = cursors.decode(text, request.team(), caller.user());
    return cursor == null ? new StartPosition.Invalid() : new StartPosition.At(cursor);
  }
}
