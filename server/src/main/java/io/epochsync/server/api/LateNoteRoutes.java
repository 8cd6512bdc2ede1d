package io.epochsync.server.api;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls on a team's setting for late notes. */
final class LateNoteRoutes {
  private static final String PATH = "/v1/admin/teams/{team}/late-notes";

  private final Supplier<AdminService> service;

  LateNoteRoutes(Supplier<AdminService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("GET " + PATH, this::readSetting, Permission.ACCESS, Permission.READ),
        Route.create("PUT " + PATH, request -> changeSetting(request, true), Permission.ACCESS),
        Route.create(
            "DELETE " + PATH, request -> changeSetting(request, false), Permission.ACCESS));
  }

  private CompletableFuture<Response> readSetting(Request request) {
    return service
        .get()
        .readLateNotes(request.getPathParameter("team"))
        .thenApply(isEnabled -> Response.createDocument(Map.of("isEnabled", isEnabled)));
  }

  private CompletableFuture<Response> changeSetting(Request request, boolean isEnabled) {
    request.parseBody();
    return service
        .get()
        .setLateNotes(request.getCall(), request.getPathParameter("team"), isEnabled)
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "already_set")));
  }
}
