package io.epochsync.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.runtime.Readiness;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The routes of health and metrics, which need no token. */
final class PublicRoutes {
  private final Supplier<Readiness> readiness;
  private final Supplier<ClusterService> cluster;
  private final PrometheusMeterRegistry registry;

  PublicRoutes(
      Supplier<Readiness> readiness,
      Supplier<ClusterService> cluster,
      PrometheusMeterRegistry registry) {
    this.readiness = readiness;
    this.cluster = cluster;
    this.registry = registry;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /health/live",
            _ -> completedFuture(Response.createDocument(Map.of("status", "live")))),
        Route.create("GET /health/ready", _ -> checkReadiness()),
        Route.create("GET /health/peer?url", this::watchPeer),
        Route.create("GET /metrics", _ -> scrapeMetrics())
            .withOptions(Route.Option.RUNS_ON_WORKER, Route.Option.ALLOWS_ANY_ORIGIN));
  }

  private CompletableFuture<Response> checkReadiness() {
    Readiness current = readiness.get();
    if (!current.isReady()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, current.reason());
    }
    return completedFuture(Response.createDocument(Map.of("status", "ready")));
  }

  private CompletableFuture<Response> watchPeer(Request request) {
    String url = request.findQuery("url");
    if (url == null) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "url is required");
    }
    return cluster
        .get()
        .watchPeer(url)
        .thenApply(
            isUnreachable ->
                Response.createDocument(Map.of("status", isUnreachable ? "unreachable" : "live")));
  }

  private CompletableFuture<Response> scrapeMetrics() {
    byte[] text = registry.scrape().getBytes(StandardCharsets.UTF_8);
    return completedFuture(
        new Response(200, "text/plain; version=0.0.4; charset=utf-8", "", () -> text));
  }
}
