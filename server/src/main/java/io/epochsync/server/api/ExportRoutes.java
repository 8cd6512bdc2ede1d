package io.epochsync.server.api;

import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.core.recovery.ExportCursor;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.ExportDocuments;
import io.epochsync.server.json.Parameters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls of the change export. */
final class ExportRoutes {

  private static final int MAX_WAIT_SECONDS = 60;
  private static final String BINARY_MEDIA_TYPE_PREFIX = "application/vnd.epochsync.export.";

  private final Supplier<ExportService> service;

  ExportRoutes(Supplier<ExportService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("POST /v1/admin/export", this::startExport, Permission.EXPORT),
        Route.create("DELETE /v1/admin/export", this::stopExport, Permission.CLUSTER),
        Route.createGated("POST /v1/admin/export/pages", this::readPage, Permission.EXPORT)
            .withOptions(Route.Option.IS_READ_ONLY),
        Route.createGated(
            "GET /v1/admin/export/patients/{patient}", this::readPatient, Permission.EXPORT));
  }

  private CompletableFuture<Response> startExport(Request request) {
    request.parseBody();
    return service
        .get()
        .startExport(request.getCall())
        .thenApply(streams -> Response.createDocument(Map.of("streams", streams)));
  }

  private CompletableFuture<Response> stopExport(Request request) {
    request.parseBody();
    return service
        .get()
        .stopExport(request.getCall())
        .thenApply(_ -> Response.createDocument(Map.of()));
  }

  private void readPage(Request request, ResponseChannel channel) {
    Parameters body = request.parseBody("cursor", "maxBytes", "waitSeconds");
    service
        .get()
        .readPage(
            ExportCursor.decode(body.getString("cursor")),
            (int)
                body.findInteger("maxBytes", Limits.MIN_PAGE_BYTES, Limits.MAX_PAGE_BYTES)
                    .orElse(Limits.DEFAULT_PAGE_BYTES),
            1000 * body.findInteger("waitSeconds", 0, MAX_WAIT_SECONDS).orElse(0),
            selectEncoder(request),
            channel);
  }

  private void readPatient(Request request, ResponseChannel channel) {
    service.get().readPatient(request.getPathParameter("patient"), selectEncoder(request), channel);
  }

  private static ExportService.PageEncoder selectEncoder(Request request) {
    if (request.acceptHeader().contains(ExportPage.MEDIA_TYPE)) {
      return ExportService.BINARY_ENCODER;
    }
    if (request.acceptHeader().contains(BINARY_MEDIA_TYPE_PREFIX)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "this server exports "
              + ExportPage.MEDIA_TYPE
              + ", which Accept does not name; run the epochsync command of the server's release");
    }
    return (page, hashes) ->
        new GatedResponse.Document(Response.JSON, ExportDocuments.encodePage(page, hashes));
  }
}
