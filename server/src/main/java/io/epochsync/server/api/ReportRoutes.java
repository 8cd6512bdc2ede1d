package io.epochsync.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Member;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.AuditDocuments;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The listings, the audit trail and the explanation of a cursor. */
final class ReportRoutes {
  private final Services services;

  ReportRoutes(Services services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        createAccessRoute("GET /v1/admin/teams?after&limit", this::listTeams),
        createAccessRoute("GET /v1/admin/teams/{team}/members?after&limit", this::listMembers),
        createAccessRoute("GET /v1/admin/teams/{team}/patients?after&limit", this::listPatients),
        createAccessRoute("GET /v1/admin/teams/{team}/devices?after&limit", this::listDevices),
        createAccessRoute("GET /v1/admin/patients?after&limit&allowPartial", this::listAllPatients),
        createAccessRoute("GET /v1/admin/users/{user}", this::readUser),
        createAccessRoute("GET /v1/admin/devices/{device}", this::readDevice),
        Route.create(
            "GET /v1/admin/audit?patient&user&since&after&limit&allowPartial",
            this::listEvents,
            Permission.READ),
        Route.create("POST /v1/admin/explain-cursor", this::explainCursor, Permission.READ)
            .withOptions(Route.Option.IS_READ_ONLY));
  }

  /** A system that sets memberships and assignments can reconcile them without reading records. */
  private static Route createAccessRoute(String signature, Route.Handler handler) {
    return Route.create(signature, handler, Permission.ACCESS, Permission.READ);
  }

  private CompletableFuture<Response> listTeams(Request request) {
    return services
        .cluster()
        .get()
        .listTeams(request.findQueryIdentifier("after"), request.getLimit())
        .thenApply(listing -> Response.createListing("teams", listing, ReportRoutes::describeTeam));
  }

  private CompletableFuture<Response> listMembers(Request request) {
    return services
        .reports()
        .get()
        .listMembers(
            request.getPathParameter("team"),
            request.findQueryIdentity("after"),
            request.getLimit())
        .thenApply(
            listing -> Response.createListing("members", listing, ReportRoutes::describeMember));
  }

  private CompletableFuture<Response> listPatients(Request request) {
    return services
        .reports()
        .get()
        .listPatients(
            request.getPathParameter("team"),
            request.findQueryIdentifier("after"),
            request.getLimit())
        .thenApply(listing -> Response.createListing("patients", listing, Function.identity()));
  }

  private CompletableFuture<Response> listDevices(Request request) {
    return services
        .reports()
        .get()
        .listDevices(
            request.getPathParameter("team"), request.findQuery("after"), request.getLimit())
        .thenApply(
            listing -> Response.createListing("devices", listing, ErasureRoutes::describeDevice));
  }

  private CompletableFuture<Response> listAllPatients(Request request) {
    return services
        .reports()
        .get()
        .listAllPatients(
            request.findQueryIdentifier("after"), request.getLimit(), request.allowsPartial())
        .thenApply(
            listing -> Response.createListing("patients", listing, ReportRoutes::describePatient));
  }

  private CompletableFuture<Response> readUser(Request request) {
    return services
        .reports()
        .get()
        .readUser(request.getPathParameter("user"))
        .thenApply(
            report ->
                createStoreReport(AuditDocuments.describeUser(report.user()), report.stores()));
  }

  private CompletableFuture<Response> readDevice(Request request) {
    String device = request.getPathParameter("device");
    return services
        .reports()
        .get()
        .readDevice(device)
        .thenApply(
            report ->
                createStoreReport(
                    Documents.createObject()
                        .put("device", device)
                        .put("isRevoked", report.isRevoked()),
                    report.stores()));
  }

  private CompletableFuture<Response> listEvents(Request request) {
    String since = request.findQuery("since");
    var filter =
        new ReportService.AuditFilter(
            findTarget(request), since == null ? 0 : Parameters.parseTime("since", since));
    return services
        .reports()
        .get()
        .listAuditEvents(
            filter, request.findQuery("after"), request.getLimit(), request.allowsPartial())
        .thenApply(
            listing -> Response.createListing("events", listing, AuditDocuments::describeEvent));
  }

  private CompletableFuture<Response> explainCursor(Request request) {
    Parameters body = request.parseBody("team", "user", "device", "cursor");
    Author reader =
        new Author(
            body.getIdentity("user"), body.hasMember("device") ? body.getIdentity("device") : "");
    return services
        .reports()
        .get()
        .explainCursor(
            new ReportService.CursorQuery(
                body.getIdentifier("team"), reader, body.getString("cursor")))
        .thenApply(Response::createDocument);
  }

  private static @Nullable Target findTarget(Request request) {
    String patient = request.findQueryIdentifier("patient");
    String user = request.findQueryIdentity("user");
    if (patient == null) {
      return user == null ? null : Target.ofUser(user);
    }
    if (user != null) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "patient and user cannot be combined");
    }
    return Target.ofPatient(patient);
  }

  private static ObjectNode describeTeam(TeamRef team) {
    return Documents.createObject().put("team", team.name()).put("partition", team.partition());
  }

  private static ObjectNode describeMember(Member member) {
    return Documents.createObject()
        .put("user", member.user())
        .put("membershipEpoch", member.epoch())
        .putPOJO("revokedDevices", member.revokedDevices());
  }

  private static ObjectNode describePatient(Directory.PatientListing patient) {
    return Documents.createObject()
        .put("patient", patient.patient())
        .putPOJO("teams", patient.entry().assignment().getTeamNames())
        .put("assignmentEpoch", patient.entry().assignment().epoch())
        .put("hasLegalHold", patient.legalHold() != null);
  }

  private static Response createStoreReport(ObjectNode owner, List<DeviceSync> stores) {
    return Response.createDocument(
        owner.putPOJO(
            "devices",
            stores.stream()
                .filter(DeviceSync::hasCopy)
                .map(ErasureRoutes::describeDevice)
                .toList()));
  }
}
