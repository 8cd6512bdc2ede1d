package io.epochsync.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;

/** Tells an administrator or a reviewer what the token permits, and where to fail over. */
final class SessionRoute {
  private SessionRoute() {}

  record Session(
      String user, List<String> scopes, List<String> reviewTeams, List<String> nodeUrls) {}

  static Route createRoute(Supplier<List<String>> nodeUrls) {
    return Route.create(
        "GET /v1/admin/session",
        request ->
            completedFuture(
                Response.createDocument(
                    describeSession(requireNonNull(request.principal()), nodeUrls.get()))),
        EnumSet.complementOf(EnumSet.of(Permission.DEVICE)).toArray(Permission[]::new));
  }

  private static Session describeSession(Principal principal, List<String> nodeUrls) {
    List<String> scopes =
        principal.permissions().stream()
            .filter(permission -> permission != Permission.REVIEW)
            .map(Permission::getRequirement)
            .toList();
    return new Session(principal.caller().user(), scopes, principal.reviewTeams(), nodeUrls);
  }
}
