package io.epochsync.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that change who may see what. They can also be part of a {@link Batch}. */
final class AccessRoutes {
  private static final int MAX_PURGED_RECORDS = 10_000;
  private static final int MAX_REFERENCE_LENGTH = 256;

  private final Supplier<AdminService> service;

  AccessRoutes(Supplier<AdminService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("PUT /v1/admin/teams/{team}", this::createTeam, Permission.ACCESS),
        Route.create(
            "PUT /v1/admin/teams/{team}/members/{user}",
            request -> setMembership(request, true),
            Permission.ACCESS),
        Route.create(
                "DELETE /v1/admin/teams/{team}/members/{user}",
                request -> setMembership(request, false),
                Permission.ACCESS)
            .withOptions(Route.Option.IS_REMOVAL),
        Route.create(
                "DELETE /v1/admin/users/{user}/devices/{device}",
                request -> revokeDevice(request, request.getPathParameter("user")),
                Permission.ACCESS)
            .withOptions(Route.Option.IS_REMOVAL),
        Route.create(
                "DELETE /v1/admin/devices/{device}",
                request -> revokeDevice(request, null),
                Permission.ACCESS)
            .withOptions(Route.Option.IS_REMOVAL),
        Route.create(
                "PUT /v1/admin/users/{user}/suspension",
                request -> setSuspension(request, true),
                Permission.ACCESS)
            .withOptions(Route.Option.IS_REMOVAL),
        Route.create(
            "DELETE /v1/admin/users/{user}/suspension",
            request -> setSuspension(request, false),
            Permission.ACCESS),
        Route.create(
            "PUT /v1/admin/patients/{patient}/legal-hold",
            request -> setLegalHold(request, true),
            Permission.LEGAL_HOLD),
        Route.create(
            "DELETE /v1/admin/patients/{patient}/legal-hold",
            request -> setLegalHold(request, false),
            Permission.LEGAL_HOLD),
        Route.create(
            "PUT /v1/admin/patients/{patient}/teams", this::assignPatient, Permission.ACCESS),
        Route.create("POST /v1/admin/purges", this::purgeData, Permission.PURGE)
            .withOptions(Route.Option.IS_REMOVAL),
        Route.create("POST /v1/admin/purges/dry-run", this::previewPurge, Permission.PURGE)
            .withOptions(Route.Option.IS_READ_ONLY));
  }

  /** Returns the target that {@code request} changes, or null if it creates a team. */
  static @Nullable Target findTarget(Request request) {
    List<String> segments = request.match().route().segments();
    if (segments.contains("{user}")) {
      return Target.ofUser(request.getPathParameter("user"));
    }
    if (segments.contains("{device}")) {
      return Target.ofDevice(request.getPathParameter("device"));
    }
    if (segments.contains("{patient}")) {
      return Target.ofPatient(request.getPathParameter("patient"));
    }
    return segments.contains("{team}") ? null : Target.ofPatient(parsePurge(request).patient());
  }

  private CompletableFuture<Response> createTeam(Request request) {
    request.parseBody();
    return service
        .get()
        .createTeam(request.getCall(), request.getPathParameter("team"))
        .thenApply(
            isNew -> Response.createDocument(Documents.describeChange(isNew, "already_exists")));
  }

  private CompletableFuture<Response> setMembership(Request request, boolean isMember) {
    Long sourceVersion = findSourceVersion(request.parseBody("sourceVersion"));
    return service
        .get()
        .setMembership(
            request.getCall(),
            request.getPathParameter("team"),
            request.getPathParameter("user"),
            isMember,
            sourceVersion)
        .thenApply(result -> Response.createDocument(describeMembership(result, isMember)));
  }

  private CompletableFuture<Response> setSuspension(Request request, boolean isSuspended) {
    request.parseBody();
    return service
        .get()
        .setSuspension(request.getCall(), request.getPathParameter("user"), isSuspended)
        .thenApply(
            result ->
                Response.createDocument(
                    describeResult(result, "already_set")
                        .putPOJO("affectedTeams", TeamRef.listNames(result.teams()))));
  }

  private CompletableFuture<Response> setLegalHold(Request request, boolean isActive) {
    Parameters body = request.parseBody(isActive ? "reference" : "placedAt");
    String patient = request.getPathParameter("patient");
    String placedAt = body.findString("placedAt");
    return (placedAt == null
            ? service.get().setLegalHold(request.getCall(), patient, isActive, findReference(body))
            : service
                .get()
                .releaseLegalHold(
                    request.getCall(), patient, Parameters.parseTime("placedAt", placedAt)))
        .thenApply(result -> Response.createDocument(describeResult(result, "already_set")));
  }

  private CompletableFuture<Response> revokeDevice(Request request, @Nullable String user) {
    request.parseBody();
    return service
        .get()
        .revokeDevice(request.getCall().markRemoval(), user, request.getPathParameter("device"))
        .thenApply(
            result ->
                Response.createDocument(
                    Documents.describeChange(result.isChanged(), "already_revoked")
                        .put("wasSeen", result.wasSeen())));
  }

  private CompletableFuture<Response> assignPatient(Request request) {
    Parameters body = request.parseBody("teams", "sourceVersion");
    return service
        .get()
        .assignPatient(
            request.getCall(),
            request.getPathParameter("patient"),
            body.getIdentifiers("teams", Limits.MAX_TEAMS_PER_PATIENT),
            findSourceVersion(body))
        .thenApply(result -> Response.createDocument(describeAssignment(result)));
  }

  private CompletableFuture<Response> purgeData(Request request) {
    AdminService.PurgeRequest purge = parsePurge(request);
    return service
        .get()
        .purge(request.getCall(), purge)
        .thenApply(
            result ->
                Response.createDocument(
                    describeResult(result, "already_purged")
                        .put("purge", result.outcome().purge())
                        .put("status", "fenced")
                        .putPOJO("missingRecords", result.missingRecords())));
  }

  private CompletableFuture<Response> previewPurge(Request request) {
    return service
        .get()
        .previewPurge(parsePurge(request))
        .thenApply(
            result ->
                Response.createDocument(
                    describeResult(result, "already_purged")
                        .putPOJO("missingRecords", result.missingRecords())));
  }

  /** Only a suspension keeps a grant that is not outdated from making the user a member. */
  private static ObjectNode describeMembership(AccessResult result, boolean isGrant) {
    boolean isMember = !result.teams().isEmpty();
    ObjectNode description =
        describeResult(result, isGrant ? "already_member" : "not_a_member")
            .put("isMember", isMember);
    AccessOutcome.Status status = result.outcome().status();
    boolean becomesMember =
        isGrant
            ? !isMember && status != AccessOutcome.Status.OUTDATED
            : status == AccessOutcome.Status.OUTDATED_WHILE_SUSPENDED;
    return becomesMember ? description.put("isSuspended", true) : description;
  }

  private static ObjectNode describeAssignment(AccessResult result) {
    long epoch = result.outcome().assignmentEpoch();
    return describeResult(result, "already_assigned")
        .put("created", epoch == 1 && result.outcome().status() == AccessOutcome.Status.CHANGED)
        .put("assignmentEpoch", epoch)
        .putPOJO("teams", TeamRef.listNames(result.teams()));
  }

  /** {@code unchangedReason} describes a target that already had the requested state. */
  private static ObjectNode describeResult(AccessResult result, String unchangedReason) {
    AccessOutcome.Status status = result.outcome().status();
    return Documents.describeChange(
        // A purge of unknown records blocks their IDs.
        status == AccessOutcome.Status.CHANGED || status == AccessOutcome.Status.NO_SUCH_RECORDS,
        switch (status) {
          case OUTDATED, OUTDATED_WHILE_SUSPENDED -> "outdated_source_version";
          default -> unchangedReason;
        });
  }

  private static AdminService.PurgeRequest parsePurge(Request request) {
    Parameters body = request.parseBody("scope", "patient", "records", "key", "reference");
    List<String> records =
        body.hasMember("records") ? body.getIdentifiers("records", MAX_PURGED_RECORDS) : List.of();
    boolean isScopeValid =
        switch (body.getString("scope")) {
          case "patient" -> !body.hasMember("records") && !body.hasMember("key");
          case "records" -> !records.isEmpty() && !body.hasMember("key");
          case "write" -> !body.hasMember("records") && body.hasMember("key");
          default -> false;
        };
    if (!isScopeValid) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "scope must be patient, records with at least one element in records, or write with key");
    }
    return new AdminService.PurgeRequest(
        body.getIdentifier("patient"),
        body.hasMember("key")
            ? List.of(HeldWrite.createPurgeId(body.getIdentifier("key")))
            : records,
        findReference(body));
  }

  private static @Nullable String findReference(Parameters body) {
    String reference = body.findString("reference");
    if (reference != null && reference.length() > MAX_REFERENCE_LENGTH) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "reference must have at most " + MAX_REFERENCE_LENGTH + " characters");
    }
    return reference;
  }

  private static @Nullable Long findSourceVersion(Parameters body) {
    OptionalLong version = body.findInteger("sourceVersion", 0, Long.MAX_VALUE);
    return version.isPresent() ? version.getAsLong() : null;
  }
}
