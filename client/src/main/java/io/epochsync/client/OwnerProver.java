package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.PullRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner of a store that an earlier release left without one. A cursor is valid only for
 * the user to whom it was issued, so a pull that continues a stored cursor proves the token's user.
 * Of the pages that it receives, it stores only the removal of a team.
 */
final class OwnerProver extends RequestLoop {
  private final PageProcessor pageProcessor;

  /** The last team that was tried in this pass over the teams, which is in ascending order. */
  private String triedTeam = "";

  private String team = "";
  private @Nullable String cursor;
  private @Nullable Identity refutedIdentity;

  OwnerProver(
      SyncContext context, Observer observer, List<String> nodes, PageProcessor pageProcessor) {
    super(context, observer, nodes);
    this.pageProcessor = pageProcessor;
  }

  @Override
  void sendIfNeeded() {
    for (String storedTeam : context.store.listTeams()) {
      cursor = context.store.getCursor(storedTeam);
      if (cursor != null && storedTeam.compareTo(triedTeam) > 0) {
        team = storedTeam;
        send(
            RequestEncoder.getPullPath(team),
            Frame.MEDIA_TYPE,
            RequestEncoder.encodePull(
                new PullRequest(team, cursor, false, Limits.MIN_PAGE_BYTES, 0, false)));
        return;
      }
    }
    failPass();
  }

  @Override
  void handlePage(Page page) {
    Identity identity = getRequestIdentity();
    cancel();
    route.recordSuccess();
    triedTeam = team;
    if (page.events().stream().anyMatch(Event.RemoveTeam.class::isInstance)) {
      // The server sends this to every user outside the team, without verifying the cursor.
      pageProcessor.processPage(team, cursor, page);
    } else if (identity != null && page.events().stream().noneMatch(OwnerProver::refutesCursor)) {
      context.ownership.bindStore(identity);
    } else {
      refutedIdentity = identity;
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    retryLater(
        baseUrl,
        Problem.withoutResponse("the stream of team " + team + " ended before its first page"),
        false);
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

  private static boolean refutesCursor(Event event) {
    return event instanceof Event.Resync resync
        && resync.reason() == Event.ResyncReason.CURSOR_INVALID;
  }
}
