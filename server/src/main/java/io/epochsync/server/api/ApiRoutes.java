package io.epochsync.server.api;

import static io.epochsync.cluster.api.ClusterMode.CLOSED;
import static io.epochsync.cluster.api.ClusterMode.DECLARING_RESTORE;
import static io.epochsync.cluster.api.ClusterMode.INCONSISTENT;
import static io.epochsync.cluster.api.ClusterMode.JOINING;

import io.epochsync.cluster.api.ClusterMode;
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

  /** Routes that a node refuses while its mode precedes {@code firstMode}. */
  private record RouteGroup(ClusterMode firstMode, List<Route> routes) {
    List<Route> addModeCheck(Services services) {
      return routes.stream()
          .map(route -> route.withPrecondition(() -> services.modeCheck().accept(firstMode)))
          .toList();
    }
  }

  public static List<Route> createRoutes(
      Services services, PrometheusMeterRegistry registry, Executor workers) {
    SyncRoutes syncRoutes = new SyncRoutes(services.sync(), services.policy(), registry, workers);
    HeldRoutes heldRoutes = new HeldRoutes(services.heldWrites());
    RouteGroup access =
        new RouteGroup(INCONSISTENT, new AccessRoutes(services.admin()).getRoutes());
    RouteGroup decisions = new RouteGroup(CLOSED, heldRoutes.getDecisionRoutes());
    Route batchRoute =
        Batch.createRoute(
            Lists.union(access.addModeCheck(services), decisions.addModeCheck(services)),
            services.admin(),
            workers);
    return Stream.of(
            new RouteGroup(CLOSED, syncRoutes.getRoutes()),
            new RouteGroup(JOINING, List.of(syncRoutes.createPolicyRoute())),
            access,
            new RouteGroup(INCONSISTENT, List.of(batchRoute)),
            new RouteGroup(INCONSISTENT, new PatientRoutes(services.admin()).getRoutes()),
            new RouteGroup(CLOSED, heldRoutes.getRoutes()),
            new RouteGroup(INCONSISTENT, new LateNoteRoutes(services.admin()).getRoutes()),
            new RouteGroup(INCONSISTENT, new ErasureRoutes(services).getRoutes()),
            new RouteGroup(INCONSISTENT, new ExportRoutes(services.export()).getRoutes()),
            new RouteGroup(DECLARING_RESTORE, new BackupRoutes(services).getRoutes()),
            new RouteGroup(JOINING, new ReferenceRoutes(services.files()).getRoutes()),
            new RouteGroup(
                CLOSED, new AttachmentRoutes(services.attachments(), services.files()).getRoutes()),
            new RouteGroup(INCONSISTENT, new ReportRoutes(services).getRoutes()),
            new RouteGroup(
                DECLARING_RESTORE,
                new ClusterRoutes(services.cluster(), services.admin(), services.operatorCheck())
                    .getRoutes()),
            new RouteGroup(DECLARING_RESTORE, List.of(SessionRoute.createRoute(services))),
            new RouteGroup(JOINING, FileRoutes.createRoutes()),
            new RouteGroup(
                JOINING,
                new PublicRoutes(services.readiness(), services.cluster(), registry).getRoutes()))
        .flatMap(group -> group.addModeCheck(services).stream())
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
