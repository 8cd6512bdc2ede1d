package io.epochsync.server.api;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.protocol.Limits;
import io.epochsync.server.auth.Permission;
import io.epochsync.server.http.Request;
import io.epochsync.server.http.Response;
import io.epochsync.server.http.Route;
import io.epochsync.server.json.Documents;
import io.epochsync.server.json.ImportParser;
import io.epochsync.server.json.Parameters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls of administrators that read, import and review record data. */
final class PatientRoutes {
  private final Supplier<AdminService> service;

  PatientRoutes(Supplier<AdminService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("POST /v1/admin/import", this::importPatients, Permission.WRITE),
        Route.createGated("GET /v1/admin/patients/{patient}", this::readPatient, Permission.READ),
        Route.create("POST /v1/admin/truncate", this::truncateFeeds, Permission.CLUSTER));
  }

  private void readPatient(Request request, ResponseChannel channel) {
    service.get().readPatient(request.getPathParameter("patient"), channel);
  }

  private CompletableFuture<Response> truncateFeeds(Request request) {
    String before = request.parseBody("before").getString("before");
    return Response.acknowledgeCall(
        service.get().truncateFeeds(Parameters.parseTime("before", before)));
  }

  private CompletableFuture<Response> importPatients(Request request) {
    ImportParser.Import parsed = ImportParser.parse(request.body());
    return service
        .get()
        .importPatients(request.getActor(), parsed.patients())
        .thenApply(outcomes -> Response.createJson(() -> encodeImportResult(parsed, outcomes)));
  }

  private static byte[] encodeImportResult(
      ImportParser.Import parsed, List<AdminService.ImportOutcome> outcomes) {
    List<ImportParser.LineError> errors = new ArrayList<>(parsed.errors());
    for (int index = 0; index < outcomes.size(); index++) {
      AdminService.ImportedPatient patient = parsed.patients().get(index);
      String detail =
          switch (outcomes.get(index)) {
            case CREATED, EXISTING -> null;
            case PURGED -> "patient " + patient.patient() + " was purged";
            case UNKNOWN_TEAM -> "teams names a team that does not exist: " + patient.teams();
            case TOO_LARGE -> "a record exceeds the limit of " + Limits.MAX_RECORD_BYTES + " bytes";
          };
      if (detail != null) {
        errors.add(new ImportParser.LineError(parsed.lines().get(index), detail));
      }
    }
    errors.sort(Comparator.comparingInt(ImportParser.LineError::line));
    return Documents.encode(
        Documents.createObject()
            .put("created", Collections.frequency(outcomes, AdminService.ImportOutcome.CREATED))
            .put("existing", Collections.frequency(outcomes, AdminService.ImportOutcome.EXISTING))
            .putPOJO("errors", errors));
  }
}
