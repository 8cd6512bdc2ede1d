package io.epochsync.server.api;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.Lists;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Limits;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Router;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Extends the order of a {@link Batch} to a caller that splits its calls into sequential requests.
 * Not thread-safe.
 */
public final class BatchOrder {
  /** It only matches paths, so its handlers have no service. */
  private final Router router =
      new Router(
          Lists.union(
              new AccessRoutes(Optional.<AdminService>empty()::orElseThrow).getRoutes(),
              new HeldRoutes(Optional.<HeldWriteService>empty()::orElseThrow).getDecisionRoutes()));

  private final Set<Target> stoppedTargets = new HashSet<>();
  private final Set<String> unfinishedTeams = new HashSet<>();

  /** {@code target} is null if the call creates the only element of {@code teams}. */
  private record Call(@Nullable Target target, List<String> teams, boolean placesLegalHold) {}

  /** Records that a call got the HTTP status {@code status}, which is not 200. */
  public void recordFailure(String method, String path, byte[] body, int status) {
    Call call = parseCall(method, path, body);
    if (call == null) {
      return;
    }
    if (call.target == null) {
      if (status >= HTTP_INTERNAL_ERROR) {
        unfinishedTeams.addAll(call.teams);
      }
    } else if (status >= HTTP_INTERNAL_ERROR
        || (call.placesLegalHold && !Batch.dependsOnState(status))) {
      stoppedTargets.add(call.target);
    }
  }

  /** Returns whether the next call may be sent. If not, no later call of its target may. */
  public boolean admitCall(String method, String path, byte[] body) {
    Call call =
        stoppedTargets.isEmpty() && unfinishedTeams.isEmpty()
            ? null
            : parseCall(method, path, body);
    if (call == null || call.target == null) {
      return true;
    }
    if (!Collections.disjoint(call.teams, unfinishedTeams)) {
      stoppedTargets.add(call.target);
    }
    return !stoppedTargets.contains(call.target);
  }

  /** Returns null for an invalid call, which the server refuses. */
  private @Nullable Call parseCall(String method, String path, byte[] body) {
    try {
      Request request =
          new Request(
              findRoute(method, path), null, "", "", null, body, null, () -> false, () -> null);
      return new Call(
          AccessRoutes.findTarget(request), listTeams(request), Batch.placesLegalHold(request));
    } catch (ApiException _) {
      return null;
    }
  }

  private Router.Match findRoute(String method, String path) {
    try {
      return router.findRoute(method, path);
    } catch (ApiException refusal) {
      return Batch.findLegalHoldRoute(router, path, refusal);
    }
  }

  private static List<String> listTeams(Request request) {
    List<String> segments = request.match().route().segments();
    if (segments.contains("{team}")) {
      return List.of(request.getPathParameter("team"));
    }
    return segments.getLast().equals("teams")
        ? request
            .parseBody("teams", "sourceVersion")
            .getIdentifiers("teams", Limits.MAX_TEAMS_PER_PATIENT)
        : List.of();
  }
}
