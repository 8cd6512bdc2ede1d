package io.epochsync.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.directory.Purge;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that show the progress of purges. */
final class ErasureRoutes {
  private final Supplier<AdminService> service;

  ErasureRoutes(Supplier<AdminService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /v1/admin/purges/{purge}", this::getPurge, Permission.PURGE, Permission.READ),
        Route.create("POST /v1/admin/erasure-sweeps", this::startSweep, Permission.PURGE));
  }

  private CompletableFuture<Response> getPurge(Request request) {
    return service
        .get()
        .getPurge(request.getPathParameter("purge"))
        .thenApply(status -> Response.createJson(() -> Documents.encode(describePurge(status))));
  }

  private CompletableFuture<Response> startSweep(Request request) {
    request.parseBody();
    return service
        .get()
        .startErasureSweep()
        .thenApply(count -> Response.createDocument(Map.of("pendingPurges", count)));
  }

  private static ObjectNode describePurge(AdminService.PurgeStatus status) {
    Purge purge = status.purge();
    return Documents.createObject()
        .put("purge", purge.id())
        .put("status", purge.erasedAtMillis() == 0 ? "fenced" : "erased")
        .put("actor", purge.actor())
        .put("reference", purge.reference())
        .put("fencedAt", formatOptionalTime(purge.fencedAtMillis()))
        .put("erasedAt", formatOptionalTime(purge.erasedAtMillis()))
        .putPOJO("pendingReplicas", status.pendingReplicas())
        .putPOJO(
            "pendingDevices",
            status.pendingDevices().stream().map(ErasureRoutes::describeDevice).toList());
  }

  private static ObjectNode describeDevice(AdminService.PendingDevice device) {
    return Documents.createObject()
        .put("team", device.team())
        .put("user", device.user())
        .put("device", device.device())
        .put("lastSyncAt", formatOptionalTime(device.lastSyncMillis()));
  }

  private static @Nullable String formatOptionalTime(long epochMillis) {
    return epochMillis == 0 ? null : Documents.formatTime(epochMillis);
  }
}
