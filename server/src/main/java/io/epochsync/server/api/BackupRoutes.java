package io.epochsync.server.api;

import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls of {@code epochsync backup} and {@code epochsync restore}, besides the export. */
final class BackupRoutes {
  private static final int MAX_TARGET_LENGTH = 2048;
  private static final int MAX_BACKUP_COUNT = 10_000;

  private final Services services;

  BackupRoutes(Services services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("PUT /v1/admin/export/backups", this::reportBackups, Permission.EXPORT),
        Route.create(
            "GET /v1/admin/cluster/manifest",
            request ->
                services
                    .cluster()
                    .get()
                    .readManifest()
                    .thenCompose(manifest -> respondWithManifest(request, manifest)),
            Permission.EXPORT,
            Permission.CLUSTER),
        Route.create(
            "POST /v1/admin/cluster/restore-steps", this::advanceRestore, Permission.CLUSTER),
        Route.create(
            "POST /v1/admin/cluster/restore-items", this::writeRestoreBatch, Permission.CLUSTER));
  }

  private CompletableFuture<Response> reportBackups(Request request) {
    Parameters body = request.parseBody("target", "archivedThrough", "backups");
    String target = body.getString("target");
    if (target.length() > MAX_TARGET_LENGTH) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "target has more than " + MAX_TARGET_LENGTH + " characters");
    }
    List<BackupCatalog.Backup> backups =
        body.getObjects("backups", MAX_BACKUP_COUNT, "startedAt", "expiresAt").stream()
            .map(
                backup ->
                    new BackupCatalog.Backup(
                        getTime(backup, "startedAt"), getTime(backup, "expiresAt")))
            .toList();
    return services
        .export()
        .get()
        .reportBackups(
            request.getCall(),
            new BackupCatalog.Report(target, getTime(body, "archivedThrough"), backups))
        .thenApply(_ -> Response.createDocument(Map.of()));
  }

  private CompletableFuture<Response> advanceRestore(Request request) {
    return services
        .cluster()
        .get()
        .advanceRestore(decodeBody(request, ClusterManifest.Step.CODEC))
        .thenCompose(manifest -> respondWithManifest(request, manifest));
  }

  /**
   * A manifest has the cursor keys, so unlike other cluster calls, this never skips the suspension
   * check. A cluster that awaits its restore has no user directory yet.
   */
  private CompletableFuture<Response> respondWithManifest(
      Request request, ClusterManifest manifest) {
    CompletableFuture<Void> authorization =
        manifest.isAwaitingRestore()
            ? CompletableFuture.allOf()
            : services.admin().get().authorizeUser(request.getActor());
    return authorization.thenApply(_ -> encodeManifest(manifest));
  }

  private CompletableFuture<Response> writeRestoreBatch(Request request) {
    return services
        .export()
        .get()
        .writeRestoreBatch(decodeBody(request, RestoreBatch.CODEC))
        .thenApply(_ -> Response.createDocument(Map.of()));
  }

  private static long getTime(Parameters parameters, String name) {
    return Math.max(0, Parameters.parseTime(name, parameters.getString(name)));
  }

  private static <T> T decodeBody(Request request, RecordCodec<T> codec) {
    try {
      return codec.decode(request.body());
    } catch (MalformedDataException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the body is not from 'epochsync restore' of this release: " + e.getMessage());
    }
  }

  private static Response encodeManifest(ClusterManifest manifest) {
    return new Response(
        200, "application/octet-stream", "", () -> ClusterManifest.CODEC.encode(manifest));
  }
}
