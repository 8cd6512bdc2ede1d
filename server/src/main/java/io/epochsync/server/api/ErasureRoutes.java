package io.epochsync.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.AuditDocuments;
import io.epochsync.server.json.Documents;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls that start sweeps and show the progress of purges and revocations. */
final class ErasureRoutes {
  private final Services services;

  ErasureRoutes(Services services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create(
            "GET /v1/admin/purges?after&limit&allowPartial",
            this::listPurges,
            Permission.PURGE,
            Permission.READ),
        Route.create(
            "GET /v1/admin/purges/{purge}", this::getPurge, Permission.PURGE, Permission.READ),
        Route.create(
            "GET /v1/admin/patients/{patient}/legal-hold",
            this::readLegalHold,
            Permission.LEGAL_HOLD,
            Permission.PURGE,
            Permission.READ),
        Route.create("POST /v1/admin/erasure-sweeps", this::startSweep, Permission.PURGE),
        Route.create(
            "GET /v1/admin/patients/{patient}/pending-devices",
            this::listPendingDevices,
            Permission.READ));
  }

  private CompletableFuture<Response> listPurges(Request request) {
    return services
        .reports()
        .get()
        .listPurges(request.findQuery("after"), request.getLimit(), request.allowsPartial())
        .thenApply(
            listing -> Response.createListing("purges", listing, AuditDocuments::describePurge));
  }

  private CompletableFuture<Response> getPurge(Request request) {
    return services
        .admin()
        .get()
        .getPurge(request.getPathParameter("purge"))
        .thenApply(
            status ->
                Response.createJson(
                    () ->
                        encodeWithDevices(
                            AuditDocuments.describePurge(status.purge())
                                .put(
                                    "backupsExpireAt",
                                    status.backupExpiryMillis() == null
                                        ? null
                                        : Documents.formatTime(
                                            Math.max(
                                                System.currentTimeMillis(),
                                                status.backupExpiryMillis())))
                                .put(
                                    "attachmentsDeletedAt",
                                    status.attachmentDeletionMillis() == null
                                        ? null
                                        : Documents.formatTime(status.attachmentDeletionMillis()))
                                .putPOJO("pendingReplicas", status.pendingReplicas()),
                            status.pendingDevices())));
  }

  private CompletableFuture<Response> readLegalHold(Request request) {
    return services
        .admin()
        .get()
        .readLegalHold(request.getPathParameter("patient"))
        .thenApply(
            status ->
                Response.createDocument(
                    Documents.createObject()
                        .put("isPurged", status.isPurged())
                        .set("legalHold", AuditDocuments.describeLegalHold(status.hold()))));
  }

  private CompletableFuture<Response> startSweep(Request request) {
    request.parseBody();
    return services
        .admin()
        .get()
        .startErasureSweep(request.getCall())
        .thenApply(
            count ->
                Response.createDocument(
                    Documents.describeChange(count > 0, "no_pending_purges")
                        .put("pendingPurges", count)));
  }

  private CompletableFuture<Response> listPendingDevices(Request request) {
    return services
        .reports()
        .get()
        .listPendingDevices(request.getPathParameter("patient"))
        .thenApply(
            devices ->
                Response.createJson(() -> encodeWithDevices(Documents.createObject(), devices)));
  }

  private static byte[] encodeWithDevices(ObjectNode document, List<DeviceSync> devices) {
    return Documents.encode(
        document.putPOJO(
            "pendingDevices", devices.stream().map(ErasureRoutes::describeDevice).toList()));
  }

  static ObjectNode describeDevice(DeviceSync sync) {
    return Documents.createObject()
        .put("team", sync.team())
        .put("user", sync.reader().user())
        .put("device", sync.reader().device())
        .put("store", sync.store())
        .put("client", sync.client())
        .put("lastSyncAt", Documents.formatTime(sync.timeMillis()))
        .put("missingChangeCount", sync.missingChangeCount());
  }
}
