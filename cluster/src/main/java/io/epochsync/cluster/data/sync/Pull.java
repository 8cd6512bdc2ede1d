package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.fence.GatedTransmission;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.PullRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The parameters of one pull, and the answers that need no replica. */
record Pull(
    Caller caller,
    PullRequest request,
    SyncService.PageEncoding encoding,
    ResponseChannel channel,
    Directories directories) {
  private static final Pattern OUTDATED_LIBRARY = Pattern.compile("(java|typescript)/0\\.[0-3]\\.");

  /** How long the removal of a team waits for the partition of its user. */
  private static final long DEVICE_LOOKUP_TIMEOUT_MILLIS = 2000;

  private static final GatedTransmission.Sender NO_CONTINUATION =
      new GatedTransmission.Sender() {
        @Override
        public void onWritten() {}

        @Override
        public void onWithdrawn() {}
      };

  void fail(Throwable failure) {
    channel.fail(ApiCalls.toApiException(failure));
  }

  boolean isStream() {
    return encoding != SyncService.PageEncoding.JSON;
  }

  /** Every release of both client libraries accepts one, which another decoder may refuse. */
  boolean acceptsLeaseEnd() {
    String client = caller.client();
    return isStream()
        && client != null
        && (client.startsWith("java/") || client.startsWith("typescript/"));
  }

  /** Returns whether the client is older than 0.4.0. It still gets removals. */
  boolean isOutdated() {
    String client = caller.client();
    return encoding == SyncService.PageEncoding.OUTDATED
        || (isStream() && client != null && OUTDATED_LIBRARY.matcher(client).lookingAt());
  }

  /** A client retries after a 503, so it keeps its writes and gets later removals. */
  void refuseOutdatedClient() {
    channel.fail(
        new ApiException(
            ErrorCode.UNAVAILABLE,
            "this client library is older than 0.4.0, so it can push and gets removals, but gets no"
                + " records; upgrade the library"));
  }

  boolean hasExpired(EventLoop loop) {
    return loop.getWallMillis() >= caller.expiresAtMillis();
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
  void deny(EventLoop loop, Event.RemoveReason reason, StartPosition position) {
    if (reason == Event.RemoveReason.MEMBERSHIP_REVOKED && hasExpired(loop)) {
      // A team forgets the devices of a former member. Without a valid token, a tablet erases its
      // applied writes only for DEVICE_REVOKED, and this is its last pull of the team.
      CompletableFuture<Event.RemoveReason> finalReason =
          Futures.completeAfter(loop, DEVICE_LOOKUP_TIMEOUT_MILLIS, reason);
      Futures.onComplete(
          loop,
          directories.readUser(caller),
          user ->
              finalReason.complete(
                  user.revokedDevices().contains(caller.device())
                      ? Event.RemoveReason.DEVICE_REVOKED
                      : reason),
          _ -> finalReason.complete(reason));
      Futures.onComplete(loop, finalReason, found -> sendDenial(loop, found, position), this::fail);
    } else {
      sendDenial(loop, reason, position);
    }
  }

  private void sendDenial(EventLoop loop, Event.RemoveReason reason, StartPosition position) {
    if (position.hasCursor()) {
      List<PageFrame> frames =
          List.of(
              PageFrame.of(FrameCodec.encodeNotices(List.of(new Event.RemoveTeam(reason)))),
              PageFrame.of(FrameCodec.encodePageEnd(null, false)));
      new GatedTransmission(
              loop, new GatedResponse.Frames(frames, true), null, channel, NO_CONTINUATION)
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
}
