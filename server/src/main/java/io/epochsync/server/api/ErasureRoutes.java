package io.epochsync.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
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
            "GET /v1/admin/purges?after&limit",
            this::listPurges,
            Permission.PURGE,
            Permission.READ),
        Route.create(
            "GET /v1/admin/purges/{purge}", this::getPurge, Permission.PURGE, Permission.READ),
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
        .listPurges(request.findQuery("after"), request.getLimit())
        .thenApply(
            listing -> Response.createListing("purges", listing, ErasureRoutes::describePurge));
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
                            describePurge(status.purge())
                                .putPOJO("pendingReplicas", status.pendingReplicas()),
                            status.pendingDevices())));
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

  private static ObjectNode describePurge(Purge purge) {
    boolean isErased = purge.stage() == Purge.Stage.ERASED;
    String key =
        purge.records().isEmpty() ? null : HeldWrite.findPurgedKey(purge.records().getFirst());
    ObjectNode description = Documents.createObject().put("purge", purge.id());
    if (key == null) {
      description.put("scope", purge.records().isEmpty() ? "patient" : "records");
    } else {
      description.put("scope", "write").put("key", key);
    }
    return description
        .put("patient", purge.patient())
        .putPOJO("records", key == null ? purge.records() : List.of())
        .putPOJO("missingRecords", purge.listMissingRecords())
        .put("status", isErased ? "erased" : "fenced")
        .put("actor", purge.actor())
        .put("reference", purge.reference())
        .put("fencedAt", Documents.formatTime(purge.fencedAtMillis()))
        .put("erasedAt", isErased ? Documents.formatTime(purge.erasedAtMillis()) : null);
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
        .put("lastSyncAt", Documents.formatTime(sync.timeMillis()));
  }
}
