package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterMode;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Route;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

final class RouteModeTest {
  /** Returns the routes with services that fail the test, and a check that refuses every mode. */
  static List<Route> createRefusingRoutes() {
    Services services =
        new Services(
            Assertions::fail,
            Assertions::fail,
            Assertions::fail,
            Assertions::fail,
            Assertions::fail,
            Assertions::fail,
            null,
            Assertions::fail,
            Assertions::fail,
            (_, _, _) -> Assertions.fail(),
            firstMode -> {
              throw new ApiException(ErrorCode.UNAVAILABLE, firstMode.name());
            },
            Assertions::fail,
            Assertions::fail);
    return ApiRoutes.createRoutes(
        services, new PrometheusMeterRegistry(PrometheusConfig.DEFAULT), Runnable::run);
  }

  @Test
  void everyRouteChecksItsFirstModeBeforeItUsesAService() {
    Request request =
        new Request(
            null, null, "", "", null, new byte[0], AdminCall.of("admin"), () -> false, () -> null);

    assertThat(createRefusingRoutes())
        .isNotEmpty()
        .allSatisfy(
            route ->
                assertThat(
                        catchThrowableOfType(ApiException.class, () -> runAction(route, request)))
                    .as(route.getName())
                    .hasMessage(getExpectedMode(String.join("/", route.segments())).name()));
  }

  private static void runAction(Route route, Request request) {
    switch (route.action()) {
      case Route.Handler handler -> handler.handleRequest(request).join();
      case Route.GatedHandler handler -> handler.handleRequest(request, null);
    }
  }

  private static ClusterMode getExpectedMode(String path) {
    if (!path.startsWith("/v1/") || path.matches("/v1/(policy|(admin/)?reference.*)")) {
      return ClusterMode.JOINING;
    } else if (path.matches("/v1/admin/(cluster.*|session|export/backups)")) {
      return ClusterMode.DECLARING_RESTORE;
    }
    return !path.startsWith("/v1/admin/") || path.matches(".*/(held|attachment).*")
        ? ClusterMode.CLOSED
        : ClusterMode.INCONSISTENT;
  }
}
