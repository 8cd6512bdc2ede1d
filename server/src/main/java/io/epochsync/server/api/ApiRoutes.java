package io.epochsync.server.api;

import io.epochsync.core.model.Lists;
import io.epochsync.server.http.Route;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** The route table. Every route except the console's is also described in {@code openapi.yaml}. */
public final class ApiRoutes {
  /** How long a cluster call waits for the caller's directory, if it only reads. */
  static final long CLUSTER_READ_CHECK_MILLIS = 1_000;

  /** The same for a change. It outlasts an election. */
  private static final long CLUSTER_CHANGE_CHECK_MILLIS = 4_000;

  private ApiRoutes() {}

  public static List<Route> createRoutes(
      Services services, PrometheusMeterRegistry registry, Executor workers) {
    List<Route> accessRoutes = new AccessRoutes(services.admin()).getRoutes();
    HeldRoutes heldRoutes = new HeldRoutes(services.heldWrites());
    return Stream.of(
            new SyncRoutes(services.sync(), services.policy(), registry, workers).getRoutes(),
            accessRoutes,
            List.of(
                Batch.createRoute(
                    Lists.union(accessRoutes, heldRoutes.getDecisionRoutes()),
                    services.admin(),
                    workers)),
            new PatientRoutes(services.admin()).getRoutes(),
            heldRoutes.getRoutes(),
            new LateNoteRoutes(services.admin()).getRoutes(),
            new ErasureRoutes(services).getRoutes(),
            new ExportRoutes(services.export()).getRoutes(),
            new BackupRoutes(services).getRoutes(),
            new ReferenceRoutes(services.files()).getRoutes(),
            new AttachmentRoutes(services.attachments(), services.files()).getRoutes(),
            new ReportRoutes(services).getRoutes(),
            new ClusterRoutes(services.cluster(), services.admin(), services.operatorCheck())
                .getRoutes(),
            List.of(SessionRoute.createRoute(services)),
            FileRoutes.createRoutes(),
            new PublicRoutes(services.readiness(), services.cluster(), registry).getRoutes())
        .flatMap(List::stream)
        .map(route -> addKeyReservation(route, services, workers))
        .map(route -> addSuspensionCheck(route, services))
        .toList();
  }

  /** An operator must be able to inspect and repair a cluster whose user directory is down. */
  private static Route addSuspensionCheck(Route route, Services services) {
    if (!route.segments().contains("cluster") && !route.segments().contains("session")) {
      return route.withUserCheck(user -> services.admin().get().authorizeUser(user));
    }
    long timeoutMillis =
        route.isAdminChange() ? CLUSTER_CHANGE_CHECK_MILLIS : CLUSTER_READ_CHECK_MILLIS;
    boolean needsController = route.isAdminChange() && !route.segments().contains("declare-lost");
    return route.withUserCheck(
        user -> services.operatorCheck().authorizeOperator(user, timeoutMillis, needsController));
  }

  /** The controller stores the keys of cluster calls, which must work without the partitions. */
  private static Route addKeyReservation(Route route, Services services, Executor workers) {
    if (!route.isAdminChange()
        || route.segments().contains("cluster")
        || route.options().contains(Route.Option.RESERVES_KEY)) {
      return route;
    }
    Route.Handler handler = (Route.Handler) route.action();
    boolean isRemoval = route.options().contains(Route.Option.IS_REMOVAL);
    return route.withHandler(
        request ->
            request.getCall().key() == null
                ? handler.handleRequest(request)
                : services
                    .admin()
                    .get()
                    .reserveKey(isRemoval ? request.getCall().markRemoval() : request.getCall())
                    .thenComposeAsync(
                        _ -> handler.handleRequest(request),
                        request.hasSmallBody() ? Runnable::run : workers));
  }
}
