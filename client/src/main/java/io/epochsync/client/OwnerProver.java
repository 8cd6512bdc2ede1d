package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner of a store that an earlier release left without one. A cursor is valid only for
 * the user to whom it was issued, so a pull that continues a stored cursor proves the token's user.
 *
 * <p>Any user outside a team gets its removal, whatever the cursor, and any member gets {@code
 * history_changed} for a cursor whose key a restore has lost. Such a pull is therefore repeated
 * without the token, which the server answers only for a valid cursor.
 */
final class OwnerProver extends RequestLoop {
  /** The last team that was tried in this pass over the teams, which is in ascending order. */
  private String triedTeam = "";

  private String team = "";
  private @Nullable Identity refutedIdentity;

  /** The identity that got such a page, and that the next pull names without a token. */
  private @Nullable Identity removedIdentity;

  OwnerProver(SyncContext context, Observer observer, List<String> nodes) {
    super(context, observer, nodes);
  }

  @Override
  void sendIfNeeded() {
    for (String storedTeam : context.store.listTeams()) {
      String cursor = context.store.getCursor(storedTeam);
      if (cursor != null && storedTeam.compareTo(triedTeam) > 0) {
        team = storedTeam;
        // The files have the data of an earlier release, so this pull must confirm no erasure.
        sendPull(
            new PullRequest(
                team,
                cursor,
                false,
                Limits.MIN_PAGE_BYTES,
                0,
                false,
                context.store.getMetadata().storeId(),
                true,
                /* isSinglePage= */ false),
            removedIdentity);
        return;
      }
    }
    failPass();
  }

  @Override
  void handlePage(Page page) {
    Identity identity = removedIdentity != null ? removedIdentity : getRequestIdentity();
    cancel();
    route.recordSuccess();
    if (identity == null || page.events().stream().anyMatch(OwnerProver::refutesCursor)) {
      refuteIdentity(identity);
    } else if (removedIdentity == null
        && page.events().stream().anyMatch(OwnerProver::needsTokenlessPull)) {
      removedIdentity = identity;
    } else {
      context.ownership.bindStore(identity);
    }
  }

  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (removedIdentity != null && problem.hasCode(ErrorCode.UNAUTHENTICATED)) {
      refuteIdentity(removedIdentity);
    } else {
      super.handleRefusal(baseUrl, problem);
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    retryLater(
        baseUrl,
        Problem.withoutResponse("the stream of team " + team + " ended before its first page"),
        false);
  }

  private void refuteIdentity(@Nullable Identity identity) {
    refutedIdentity = identity;
    removedIdentity = null;
    triedTeam = team;
  }

  private void failPass() {
    Problem problem =
        refutedIdentity == null
            ? Problem.ofLocalFailure(
                Problem.OWNER_UNKNOWN,
                "no cursor proves who owns the store; name the user with ClientConfig.withUser")
            : Problem.ofLocalFailure(
                Problem.IDENTITY_MISMATCH,
                "the store's cursors are not valid for " + refutedIdentity);
    if (refutedIdentity != null) {
      context.ownership.setMismatch(problem);
    }
    triedTeam = "";
    refutedIdentity = null;
    requestGeneration = context.generation;
    retryLater(route.getBaseUrl(), problem, true);
  }

  private static boolean needsTokenlessPull(Event event) {
    return event instanceof Event.RemoveTeam
        || (event instanceof Event.Resync resync
            && resync.reason() == Event.ResyncReason.HISTORY_CHANGED);
  }

  private static boolean refutesCursor(Event event) {
    return event instanceof Event.Resync resync
        && resync.reason() == Event.ResyncReason.CURSOR_INVALID;
  }
}
