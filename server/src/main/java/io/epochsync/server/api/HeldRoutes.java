package io.epochsync.server.api;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.HeldDocuments;
import io.epochsync.server.json.Push;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls of administrators that review held writes. */
final class HeldRoutes {
  private final Supplier<HeldWriteService> service;

  HeldRoutes(Supplier<HeldWriteService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /v1/admin/held?team&patient&after&limit", this::listHeldWrites, Permission.READ),
        Route.createGated(
            "GET /v1/admin/patients/{patient}/held/{key}", this::readHeldWrite, Permission.READ),
        Route.create(
            "POST /v1/admin/patients/{patient}/held/{key}/release",
            request -> resolveHeldWrite(request, true),
            Permission.WRITE),
        Route.create(
            "POST /v1/admin/patients/{patient}/held/{key}/discard",
            request -> resolveHeldWrite(request, false),
            Permission.WRITE));
  }

  private void readHeldWrite(Request request, ResponseChannel channel) {
    service
        .get()
        .readHeldWrite(
            request.getPathParameter("patient"), request.getPathParameter("key"), channel);
  }

  private CompletableFuture<Response> listHeldWrites(Request request) {
    return service
        .get()
        .listHeldWrites(
            request.findQueryIdentifier("team"),
            request.findQueryIdentifier("patient"),
            request.findQuery("after"),
            request.getLimit())
        .thenApply(
            listing -> Response.createListing("held", listing, HeldDocuments::describeWrite));
  }

  private CompletableFuture<Response> resolveHeldWrite(Request request, boolean release) {
    request.parseBody();
    String key = request.getPathParameter("key");
    return service
        .get()
        .resolveHeldWrite(request.getActor(), request.getPathParameter("patient"), key, release)
        .thenApply(result -> Response.createJson(() -> Push.encodeResult(key, result)));
  }
}
