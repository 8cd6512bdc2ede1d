package io.epochsync.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void callWithAnUnknownOutcomeStopsOnlyTheLaterCallsOfItsTarget() {
    List<String> users = new ArrayList<>();
    Route grant =
        Route.create(
            "PUT /members/{user}",
            request -> {
              String user = request.getPathParameter("user");
              users.add(user);
              return user.equals("a")
                  ? failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "no leader"))
                  : completedFuture(Response.createDocument(Map.of()));
            },
            Permission.ACCESS);
    // A batch asks the service only for the partitions of its targets.
    AdminService service =
        (AdminService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {AdminService.class}, (_, _, _) -> 0);
    Route batch = Batch.createRoute(List.of(grant), () -> service, Runnable::run);
    var calls =
        Stream.of("a", "b", "a", "b")
            .map(user -> Map.of("method", "PUT", "path", "/members/" + user))
            .toList();
    Request request =
        new Request(
            new Router(List.of(batch)).findRoute("POST", "/v1/admin/batch"),
            new Principal(
                new Caller("admin", "", false, Long.MAX_VALUE),
                Set.of(Permission.ACCESS),
                List.of(),
                0),
            "",
            "",
            null,
            Documents.encode(Map.of("requests", calls)),
            AdminCall.of("admin"),
            () -> false);

    Response response = ((Route.Handler) batch.action()).handleRequest(request).join();

    assertThat(users).containsExactlyInAnyOrder("a", "b", "b");
    assertThat(response.body().get())
        .asString(StandardCharsets.UTF_8)
        .containsOnlyOnce("the call was not run");
  }
}
