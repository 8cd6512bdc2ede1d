package io.epochsync.server.api;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.HeldWriteService.Release;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MutationResult;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.HeldDocuments;
import io.epochsync.server.json.Parameters;
import io.epochsync.server.json.Push;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
            request -> releaseHeldWrite(request, false),
            Permission.WRITE),
        Route.create(
            "POST /v1/admin/patients/{patient}/held/{key}/copy",
            request -> releaseHeldWrite(request, true),
            Permission.WRITE),
        Route.create(
            "POST /v1/admin/patients/{patient}/held/release",
            this::releaseHeldWrites,
            Permission.WRITE),
        Route.create(
            "POST /v1/admin/patients/{patient}/held/{key}/discard",
            this::discardHeldWrite,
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

  private CompletableFuture<Response> releaseHeldWrite(Request request, boolean isCopy) {
    String key = request.getPathParameter("key");
    return executeRelease(
        request,
        parseRelease(request.parseBody("onConflict", "version"), List.of(key), isCopy),
        results -> Push.encodeResult(key, results.getFirst()));
  }

  private CompletableFuture<Response> releaseHeldWrites(Request request) {
    Parameters body = request.parseBody("keys", "onConflict", "version");
    List<String> keys = body.getIdentifiers("keys", Limits.MAX_MUTATIONS_PER_PUSH);
    if (keys.isEmpty()) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "keys must have at least one element");
    }
    return executeRelease(
        request,
        parseRelease(body, keys, false),
        results ->
            Push.encodeStatuses(
                keys, results.stream().map(result -> new WriteStatus(result, List.of())).toList()));
  }

  private CompletableFuture<Response> executeRelease(
      Request request, Release release, Function<List<MutationResult>, byte[]> encoder) {
    return service
        .get()
        .releaseHeldWrites(request.getCall(), request.getPathParameter("patient"), release)
        .thenApply(
            result ->
                switch (result) {
                  case ReleaseResult.Released released ->
                      Response.createJson(() -> encoder.apply(released.results()));
                  case ReleaseResult.Conflicting refusal ->
                      new Response(
                          ErrorCode.CONFLICT.getHttpStatus(),
                          Response.PROBLEM_JSON,
                          "",
                          () -> HeldDocuments.encodeConflicts(refusal));
                });
  }

  private CompletableFuture<Response> discardHeldWrite(Request request) {
    request.parseBody();
    String key = request.getPathParameter("key");
    return service
        .get()
        .discardHeldWrite(request.getCall(), request.getPathParameter("patient"), key)
        .thenApply(result -> Response.createJson(() -> Push.encodeResult(key, result)));
  }

  private static Release parseRelease(Parameters body, List<String> keys, boolean isCopy) {
    OnConflict onConflict =
        !body.hasMember("onConflict")
            ? OnConflict.REFUSE
            : switch (body.getString("onConflict")) {
              case "keep" -> OnConflict.KEEP;
              case "overwrite" -> OnConflict.OVERWRITE;
              default ->
                  throw new ApiException(
                      ErrorCode.INVALID_REQUEST, "onConflict must be keep or overwrite");
            };
    Long version =
        body.hasMember("version") || onConflict == OnConflict.OVERWRITE
            ? body.getInteger("version", 0, Long.MAX_VALUE)
            : null;
    return new Release(keys, onConflict, version, isCopy);
  }
}
