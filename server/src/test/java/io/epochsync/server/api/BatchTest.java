package io.epochsync.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.DeviceRoles;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.auth.Principal;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.http.Router;
import io.epochsync.server.json.Documents;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchTest {
  private static final String TEAM_CREATION = "/v1/admin/teams/down";

  private final List<String> paths = new ArrayList<>();
  private int authorizedCallCount = Integer.MAX_VALUE;

  @Test
  void callWithAnUnknownOutcomeStopsOnlyTheLaterCallsOfItsTarget() {
    String down = formatGrant("down", "a");
    String other = formatGrant("north", "b");

    assertThat(runBatch(down, other, down, other)).containsOnlyOnce("the call was not run");
    assertThat(paths).containsExactlyInAnyOrder(down, other, other);
  }

  @Test
  void callThatMayNeedAnUnfinishedTeamStopsTheLaterCallsOfItsTarget() {
    String unknown = formatGrant("unknown", "a");

    assertThat(runBatch(TEAM_CREATION, unknown, formatGrant("north", "a")))
        .doesNotContain("\"status\":404", "\"status\":200");
    assertThat(paths).containsExactly(TEAM_CREATION, unknown);
  }

  @Test
  void noCallStartsAfterTheSuspensionOfTheCaller() {
    String grant = formatGrant("north", "a");
    authorizedCallCount = 1;

    assertThat(runBatch(grant, grant, formatGrant("north", "b"))).contains("is suspended");
    assertThat(paths).hasSize(1);
  }

  @Test
  void refusalsLoseTheirListsOnceTheResponseIsLarge() {
    String[] calls = new String[100];
    Arrays.fill(calls, formatGrant("grouped", "a"));

    String response = runBatch(calls);

    assertThat(response.length()).isLessThan(5 << 20);
    assertThat(response.split("incomplete_group", -1)).hasSize(calls.length + 1);
    assertThat(response.contains("missingKeys")).isTrue();
  }

  private static String formatGrant(String team, String user) {
    return "/v1/admin/teams/" + team + "/members/" + user;
  }

  private CompletableFuture<Response> handleCall(Request request) {
    paths.add(String.join("/", request.match().segments()));
    return switch (request.getPathParameter("team")) {
      case "down" -> failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "no leader"));
      case "unknown" -> failedFuture(new ApiException(ErrorCode.NOT_FOUND, "no team"));
      case "grouped" -> {
        var problem = Map.of("code", "incomplete_group", "missingKeys", "k".repeat(100_000));
        yield completedFuture(
            new Response(409, Response.PROBLEM_JSON, "", () -> Documents.encode(problem)));
      }
      default -> completedFuture(Response.createDocument(Map.of()));
    };
  }

  private CompletableFuture<Void> authorizeUser() {
    return authorizedCallCount-- > 0
        ? CompletableFuture.allOf()
        : failedFuture(new ApiException(ErrorCode.FORBIDDEN, "admin is suspended"));
  }

  /** Returns the response to a batch without a key that has a PUT of each of {@code callPaths}. */
  private String runBatch(String... callPaths) {
    List<Route> routes =
        Stream.of("PUT /v1/admin/teams/{team}", "PUT /v1/admin/teams/{team}/members/{user}")
            .map(signature -> Route.create(signature, this::handleCall, Permission.ACCESS))
            .toList();
    // Besides that, such a batch asks the service only for the partitions of its targets.
    AdminService service =
        (AdminService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AdminService.class},
                (_, method, _) -> method.getName().equals("authorizeUser") ? authorizeUser() : 0);
    Route batch = Batch.createRoute(routes, () -> service, Runnable::run);
    var calls = Stream.of(callPaths).map(path -> Map.of("method", "PUT", "path", path)).toList();
    Request request =
        new Request(
            new Router(List.of(batch)).findRoute("POST", "/v1/admin/batch"),
            new Principal(
                new Caller("admin", "", false, Long.MAX_VALUE),
                Set.of(Permission.ACCESS),
                List.of(),
                DeviceRoles.NONE,
                0),
            "",
            "",
            null,
            Documents.encode(Map.of("requests", calls)),
            AdminCall.of("admin"),
            () -> false,
            () -> null);

    Response response = ((Route.Handler) batch.action()).handleRequest(request).join();

    return new String(response.body().get(), StandardCharsets.UTF_8);
  }
}
