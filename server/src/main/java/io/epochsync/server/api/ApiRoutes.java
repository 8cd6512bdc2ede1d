package io.epochsync.server.api;

import io.epochsync.server.http.Route;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** The route table. Every route except the console's is also described in {@code openapi.yaml}. */
public final class ApiRoutes {
  private ApiRoutes() {}

  public static List<Route> createRoutes(
      Services services, PrometheusMeterRegistry registry, Executor workers) {
    List<Route> accessRoutes = new AccessRoutes(services.admin()).getRoutes();
    return Stream.of(
            new SyncRoutes(services.sync(), registry, workers).getRoutes(),
            accessRoutes,
            List.of(Batch.createRoute(accessRoutes, services.admin(), workers)),
            new PatientRoutes(services.admin()).getRoutes(),
            new HeldRoutes(services.heldWrites()).getRoutes(),
            new ErasureRoutes(services).getRoutes(),
            new ReportRoutes(services).getRoutes(),
            new ClusterRoutes(services.cluster()).getRoutes(),
            FileRoutes.createRoutes(),
            new PublicRoutes(services.readiness(), registry).getRoutes())
        .flatMap(List::stream)
        .toList();
  }
}
