package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.HeldWriteService.Reviewer;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells an administrator or a reviewer what the token permits, and where to fail over. */
final class SessionRoute {
  private static final long DIRECTORY_TIMEOUT_MILLIS = 1_000;

  private SessionRoute() {}

  record Session(
      String user, List<String> scopes, List<String> reviewTeams, List<String> nodeUrls) {}

  static Route createRoute(Services services) {
    return Route.create(
        "GET /v1/admin/session",
        request -> {
          Principal principal = requireNonNull(request.principal());
          return listReviewTeams(principal, services)
              .thenApply(
                  teams ->
                      Response.createDocument(
                          describeSession(principal, teams, services.nodeUrls().get())));
        },
        EnumSet.complementOf(EnumSet.of(Permission.DEVICE)).toArray(Permission[]::new));
  }

  /**
   * Returns all teams of the token if the user's directory is down. Each review checks them again.
   */
  private static CompletableFuture<List<String>> listReviewTeams(
      Principal principal, Services services) {
    List<String> teams = principal.reviewTeams();
    return teams.isEmpty()
        ? completedFuture(teams)
        : completedFuture(new Reviewer(principal.caller().user(), teams))
            .thenCompose(reviewer -> services.heldWrites().get().listPermittedTeams(reviewer))
            .orTimeout(DIRECTORY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> teams);
  }

  private static Session describeSession(
      Principal principal, List<String> reviewTeams, List<String> nodeUrls) {
    List<String> scopes =
        principal.permissions().stream()
            .filter(permission -> permission != Permission.REVIEW)
            .map(Permission::getRequirement)
            .toList();
    return new Session(principal.caller().user(), scopes, reviewTeams, nodeUrls);
  }
}
