package io.epochsync.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.Readiness;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The routes that need no token: health, metrics, the API's description and the console's files.
 */
final class PublicRoutes {
  private static final String RESOURCE_DIRECTORY = "/io/epochsync/server/";
  private static final String RESOURCE_HEADERS =
      """
      content-security-policy: default-src 'self'; connect-src *; img-src data:; frame-ancestors 'none'\r
      x-content-type-options: nosniff\r
      """;
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "yaml",
          "application/yaml");

  private final Supplier<Readiness> readiness;
  private final PrometheusMeterRegistry registry;

  PublicRoutes(Supplier<Readiness> readiness, PrometheusMeterRegistry registry) {
    this.readiness = readiness;
    this.registry = registry;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /health/live",
            _ -> completedFuture(Response.createDocument(Map.of("status", "live")))),
        Route.create("GET /health/ready", _ -> checkReadiness()),
        Route.create("GET /metrics", _ -> scrapeMetrics())
            .withOptions(Route.Option.RUNS_ON_WORKER, Route.Option.ALLOWS_ANY_ORIGIN),
        Route.create("GET /openapi.yaml", _ -> readResource("openapi.yaml"))
            .withOptions(Route.Option.RUNS_ON_WORKER),
        Route.create(
            "GET /console",
            _ ->
                completedFuture(
                    new Response(308, "text/plain", "location: /console/\r\n", () -> new byte[0]))),
        Route.create("GET /console/", _ -> readResource("console/index.html"))
            .withOptions(Route.Option.RUNS_ON_WORKER),
        // A path parameter is an identifier, which has no slash and does not start with a dot.
        Route.create(
                "GET /console/{file}",
                request -> readResource("console/" + request.getPathParameter("file")))
            .withOptions(Route.Option.RUNS_ON_WORKER));
  }

  private CompletableFuture<Response> checkReadiness() {
    Readiness current = readiness.get();
    if (!current.isReady()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, current.reason());
    }
    return completedFuture(Response.createDocument(Map.of("status", "ready")));
  }

  private CompletableFuture<Response> scrapeMetrics() {
    byte[] text = registry.scrape().getBytes(StandardCharsets.UTF_8);
    return completedFuture(
        new Response(200, "text/plain; version=0.0.4; charset=utf-8", "", () -> text));
  }

  private static CompletableFuture<Response> readResource(String name) {
    String contentType = CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    try (InputStream input = PublicRoutes.class.getResourceAsStream(RESOURCE_DIRECTORY + name)) {
      if (input == null || contentType == null) {
        throw new ApiException(ErrorCode.NOT_FOUND, name + " does not exist");
      }
      byte[] content = input.readAllBytes();
      return completedFuture(new Response(200, contentType, RESOURCE_HEADERS, () -> content));
    } catch (IOException error) {
      return failedFuture(error);
    }
  }
}
