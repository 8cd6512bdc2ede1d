package io.epochsync.server.api;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.HeldWriteService.Release;
import io.epochsync.cluster.api.HeldWriteService.ReleaseResult;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.HeldDocuments;
import io.epochsync.server.json.Parameters;
import io.epochsync.server.json.Push;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls on held writes, of reviewers and of tablets. */
final class HeldRoutes {
  private final Supplier<HeldWriteService> service;

  HeldRoutes(Supplier<HeldWriteService> service) {
    this.service = service;
  }

  /** The keys of a call, and the encoder of their results. */
  private record Selection(
      List<String> keys, Parameters body, Function<List<MutationResult>, byte[]> encoder) {}

  List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>(getDecisionRoutes());
    routes.add(
        Route.create(
            "GET /v1/admin/held?team&patient&search&status&reason&user&after&limit&allowPartial",
            this::listHeldWrites,
            Permission.READ,
            Permission.REVIEW));
    routes.add(
        Route.create(
            "GET /v1/admin/held/teams", this::countHeldWrites, Permission.READ, Permission.REVIEW));
    routes.add(
        Route.createGated(
            "GET /v1/admin/patients/{patient}/held/{key}",
            this::readHeldWrite,
            Permission.READ,
            Permission.REVIEW));
    routes.add(
        Route.create(
            "GET /v1/patients/{patient}/held", this::listAwaitingWrites, Permission.DEVICE));
    routes.add(
        Route.create(
            "POST /v1/patients/{patient}/held/withdraw", this::withdrawWrites, Permission.DEVICE));
    return routes;
  }

  /** Returns the routes that a batch can contain. */
  List<Route> getDecisionRoutes() {
    Permission[] permissions = {Permission.WRITE, Permission.REVIEW};
    List<Route> routes = new ArrayList<>();
    for (boolean hasKey : List.of(true, false)) {
      String prefix = "POST /v1/admin/patients/{patient}/held/" + (hasKey ? "{key}/" : "");
      routes.add(
          Route.create(
              prefix + "release", request -> releaseWrites(request, hasKey, false), permissions));
      routes.add(
          Route.create(
              prefix + "copy", request -> releaseWrites(request, hasKey, true), permissions));
      routes.add(
          Route.create(prefix + "discard", request -> discardWrites(request, hasKey), permissions));
    }
    return routes;
  }

  private static HeldWriteService.@Nullable Reviewer findReviewer(
      Request request, Permission permission) {
    return Objects.requireNonNull(request.principal()).findReviewer(permission);
  }

  private void readHeldWrite(Request request, ResponseChannel channel) {
    service
        .get()
        .readHeldWrite(
            request.getPathParameter("patient"),
            request.getPathParameter("key"),
            findReviewer(request, Permission.READ),
            channel);
  }

  private CompletableFuture<Response> listHeldWrites(Request request) {
    String status = Objects.requireNonNullElse(request.findQuery("status"), "held");
    if (!status.equals("held") && !status.equals("discarded")) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "status must be held or discarded");
    }
    var filter =
        new HeldWriteService.Filter(
            request.findQueryIdentifier("team"),
            request.findQueryIdentifier("patient"),
            request.findQuery("search"),
            status.equals("discarded"),
            parseReason(request.findQuery("reason")),
            request.findQueryIdentity("user"));
    return service
        .get()
        .listHeldWrites(
            filter,
            findReviewer(request, Permission.READ),
            request.findQuery("after"),
            request.getLimit(),
            request.allowsPartial())
        .thenApply(
            listing -> Response.createListing("held", listing, HeldDocuments::describeWrite));
  }

  private static @Nullable Reason parseReason(@Nullable String name) {
    if (name == null) {
      return null;
    }
    List<Reason> reasons =
        Stream.of(Reason.values())
            .filter(reason -> reason.getStatus() == MutationResult.Status.HELD)
            .toList();
    return reasons.stream()
        .filter(reason -> reason.getWireName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "reason must be one of "
                        + String.join(", ", reasons.stream().map(Reason::getWireName).toList())));
  }

  private CompletableFuture<Response> countHeldWrites(Request request) {
    return service
        .get()
        .countHeldWrites(findReviewer(request, Permission.READ))
        .thenApply(queues -> Response.createJson(() -> HeldDocuments.encodeQueues(queues)));
  }

  private CompletableFuture<Response> listAwaitingWrites(Request request) {
    return service
        .get()
        .listAwaitingWrites(request.getCaller(), request.getPathParameter("patient"))
        .thenApply(list -> Response.createJson(() -> HeldDocuments.encodeAwaitingWrites(list)));
  }

  private CompletableFuture<Response> withdrawWrites(Request request) {
    Selection selection = parseSelection(request, false);
    return service
        .get()
        .withdrawWrites(request.getCaller(), request.getPathParameter("patient"), selection.keys)
        .thenApply(results -> Response.createJson(() -> selection.encoder.apply(results)));
  }

  private CompletableFuture<Response> releaseWrites(
      Request request, boolean hasKey, boolean isCopy) {
    Selection selection = parseSelection(request, hasKey, "onConflict", "version", "history");
    boolean overwritesConflicts = parseOnConflict(selection.body);
    Release release =
        new Release(
            selection.keys,
            findReviewedVersion(selection.body, overwritesConflicts),
            overwritesConflicts,
            selection.body.findString("history"),
            isCopy);
    return service
        .get()
        .releaseHeldWrites(
            request.getCall(),
            request.getPathParameter("patient"),
            release,
            findReviewer(request, Permission.WRITE))
        .thenApply(
            result ->
                switch (result) {
                  case ReleaseResult.Released released ->
                      Response.createJson(() -> selection.encoder.apply(released.results()));
                  case ReleaseResult.Conflicting refusal ->
                      createRefusal(() -> HeldDocuments.encodeConflicts(refusal));
                  case ReleaseResult.Incomplete refusal ->
                      createRefusal(() -> HeldDocuments.encodeMissingKeys(refusal));
                });
  }

  private CompletableFuture<Response> discardWrites(Request request, boolean hasKey) {
    Selection selection = parseSelection(request, hasKey);
    return service
        .get()
        .discardHeldWrites(
            request.getCall(),
            request.getPathParameter("patient"),
            selection.keys,
            findReviewer(request, Permission.WRITE))
        .thenApply(results -> Response.createJson(() -> selection.encoder.apply(results)));
  }

  /** Takes the key from the path if it {@code hasKey}, and otherwise the keys from the body. */
  private static Selection parseSelection(Request request, boolean hasKey, String... members) {
    if (hasKey) {
      String key = request.getPathParameter("key");
      return new Selection(
          List.of(key),
          request.parseBody(members),
          results -> Push.encodeResult(key, results.getFirst()));
    }
    Parameters body =
        request.parseBody(
            Stream.concat(Stream.of("keys"), Stream.of(members)).toArray(String[]::new));
    List<String> keys = body.getIdentifiers("keys", Limits.MAX_HELD_WRITES_PER_PATIENT);
    if (keys.isEmpty()) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "keys must have at least one element");
    }
    return new Selection(
        keys,
        body,
        results ->
            Push.encodeStatuses(
                keys, results.stream().map(result -> new WriteStatus(result, List.of())).toList()));
  }

  private static @Nullable Long findReviewedVersion(Parameters body, boolean isRequired) {
    return isRequired || body.hasMember("version")
        ? body.getInteger("version", 0, Long.MAX_VALUE)
        : null;
  }

  /** Returns whether {@code body} asks to overwrite conflicts. */
  private static boolean parseOnConflict(Parameters body) {
    if (!body.hasMember("onConflict")) {
      return false;
    }
    if (!body.getString("onConflict").equals("overwrite")) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "onConflict must be overwrite; a write is released whole, or discarded");
    }
    return true;
  }

  private static Response createRefusal(Supplier<byte[]> body) {
    return new Response(ErrorCode.CONFLICT.getHttpStatus(), Response.PROBLEM_JSON, "", body);
  }
}
