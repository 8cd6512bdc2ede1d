package io.epochsync.server.api;

import static io.epochsync.cluster.runtime.ClusterNodeConfig.MAX_NODE_ID;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls of operators. */
final class ClusterRoutes {
  private final Supplier<ClusterService> service;
  private final Supplier<AdminService> adminService;
  private final Services.OperatorCheck operatorCheck;

  private interface NodeCall {
    CompletableFuture<Boolean> changeNodes(ClusterService cluster, AdminCall call, int... nodes);
  }

  ClusterRoutes(
      Supplier<ClusterService> service,
      Supplier<AdminService> adminService,
      Services.OperatorCheck operatorCheck) {
    this.operatorCheck = operatorCheck;
    this.service = service;
    this.adminService = adminService;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /v1/admin/cluster",
            _ -> service.get().getStatus().thenApply(Response::createDocument),
            Permission.CLUSTER,
            Permission.READ),
        createNodeRoute("add", ClusterService::addNodes),
        createNodeRoute("drain", ClusterService::drainNodes),
        createNodeRoute("remove", ClusterService::removeNodes),
        Route.create(
            "POST /v1/admin/cluster/nodes/{node}/replace", this::replaceNode, Permission.CLUSTER),
        Route.create(
            "GET /v1/admin/cluster/nodes/{node}/loss-assessment",
            request ->
                service.get().assessLoss(getNode(request)).thenApply(Response::createDocument),
            Permission.CLUSTER),
        Route.create(
            "POST /v1/admin/cluster/nodes/{node}/declare-lost",
            this::declareLost,
            Permission.CLUSTER),
        Route.create(
            "POST /v1/admin/cluster/cursor-keys", this::rotateCursorKey, Permission.CLUSTER),
        Route.create(
            "POST /v1/admin/cluster/feature-level", this::commitFeatureLevel, Permission.CLUSTER),
        Route.create("POST /v1/admin/cluster/restores", this::declareRestore, Permission.CLUSTER),
        Route.create("POST /v1/admin/cluster/open", this::openCluster, Permission.CLUSTER));
  }

  private Route createNodeRoute(String action, NodeCall call) {
    return Route.create(
        "POST /v1/admin/cluster/nodes/{nodes}/" + action,
        request -> {
          request.parseBody();
          int[] nodes =
              Arrays.stream(request.getPathParameter("nodes").split(",", -1))
                  .mapToInt(ClusterRoutes::parseNode)
                  .toArray();
          return call.changeNodes(service.get(), request.getCall(), nodes)
              .thenApply(ClusterRoutes::describeModeChange);
        },
        Permission.CLUSTER);
  }

  private CompletableFuture<Response> replaceNode(Request request) {
    int replacement =
        (int) request.parseBody("replacement").getInteger("replacement", 0, MAX_NODE_ID);
    return service
        .get()
        .replaceNode(request.getCall(), getNode(request), replacement)
        .thenApply(ClusterRoutes::describeModeChange);
  }

  private CompletableFuture<Response> declareLost(Request request) {
    String confirmation = request.parseBody("confirmation").getString("confirmation");
    AdminCall call = request.getCall();
    return service
        .get()
        .declareLost(
            call,
            getNode(request),
            confirmation,
            () ->
                operatorCheck.authorizeOperator(
                    call.actor(), ApiRoutes.CLUSTER_READ_CHECK_MILLIS, false))
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "already_lost")));
  }

  private CompletableFuture<Response> rotateCursorKey(Request request) {
    request.parseBody();
    return service
        .get()
        .rotateCursorKey(request.getCall())
        .thenApply(
            rotation ->
                Response.createDocument(
                    Documents.describeChange(rotation.isChanged(), "rotation_in_progress")
                        .put("keyId", rotation.keyId())));
  }

  private static Response describeModeChange(boolean isChanged) {
    return Response.createDocument(Documents.describeChange(isChanged, "already_in_mode"));
  }

  private CompletableFuture<Response> commitFeatureLevel(Request request) {
    int level = (int) request.parseBody("level").getInteger("level", 1, Integer.MAX_VALUE);
    return service
        .get()
        .commitFeatureLevel(request.getCall(), level)
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "already_committed")));
  }

  private CompletableFuture<Response> declareRestore(Request request) {
    Parameters body = request.parseBody("name", "isMemoryResumed");
    boolean isMemoryResumed = body.getFlag("isMemoryResumed");
    AdminCall call = request.getCall();
    return service
        .get()
        .declareRestore(call, body.getIdentifier("name"))
        .thenCompose(
            isChanged ->
                isMemoryResumed
                    ? adminService.get().resetTimelines(call).thenApply(_ -> isChanged)
                    : CompletableFuture.completedFuture(isChanged))
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "already_declared")));
  }

  private CompletableFuture<Response> openCluster(Request request) {
    request.parseBody();
    return service
        .get()
        .openCluster(request.getCall())
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "already_open")));
  }

  private static int getNode(Request request) {
    return parseNode(request.getPathParameter("node"));
  }

  private static int parseNode(String text) {
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) > MAX_NODE_ID) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "node must be an integer from 0 to " + MAX_NODE_ID);
    }
    return Integer.parseInt(text);
  }
}
