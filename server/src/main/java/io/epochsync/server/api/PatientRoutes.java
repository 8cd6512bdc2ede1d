package io.epochsync.server.api;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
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
  private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  private final Supplier<AdminService> service;

  private record SkippedLine(int line, String patient, String reason) {}

  PatientRoutes(Supplier<AdminService> service) {
    this.service = service;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.create("POST /v1/admin/import", this::importPatients, Permission.WRITE),
        Route.create("POST /v1/admin/import/dry-run", this::previewImport, Permission.WRITE)
            .withOptions(Route.Option.IS_READ_ONLY),
        Route.createGated("GET /v1/admin/patients/{patient}", this::readPatient, Permission.READ),
        Route.create("POST /v1/admin/truncate", this::truncateFeeds, Permission.CLUSTER));
  }

  private void readPatient(Request request, ResponseChannel channel) {
    service.get().readPatient(request.getPathParameter("patient"), channel);
  }

  private CompletableFuture<Response> truncateFeeds(Request request) {
    String before = request.parseBody("before").getString("before");
    long beforeMillis = Parameters.parseTime("before", before);
    long nowMillis = System.currentTimeMillis();
    if (beforeMillis > nowMillis + MAX_CLOCK_SKEW_MILLIS) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "before is "
              + before
              + ", which is in the future; the server's time is "
              + Documents.formatTime(nowMillis));
    }
    return service
        .get()
        .truncateFeeds(request.getCall(), beforeMillis)
        .thenApply(
            isChanged ->
                Response.createDocument(Documents.describeChange(isChanged, "no_older_changes")));
  }

  private CompletableFuture<Response> importPatients(Request request) {
    ImportParser.Import parsed = ImportParser.parse(request.body());
    return service
        .get()
        .importPatients(request.getCall(), parsed.patients())
        .thenApply(outcomes -> Response.createJson(() -> encodeImportResult(parsed, outcomes)));
  }

  private CompletableFuture<Response> previewImport(Request request) {
    ImportParser.Import parsed = ImportParser.parse(request.body());
    return service
        .get()
        .previewImport(request.getActor(), parsed.patients())
        .thenApply(outcomes -> Response.createJson(() -> encodeImportResult(parsed, outcomes)));
  }

  private static byte[] encodeImportResult(
      ImportParser.Import parsed, List<AdminService.ImportOutcome> outcomes) {
    List<ImportParser.LineError> errors = new ArrayList<>(parsed.errors());
    List<SkippedLine> skipped = new ArrayList<>();
    List<Integer> filledLines = new ArrayList<>();
    for (int index = 0; index < outcomes.size(); index++) {
      AdminService.ImportedPatient patient = parsed.patients().get(index);
      if (outcomes.get(index) == AdminService.ImportOutcome.FILLED) {
        filledLines.add(parsed.lines().get(index));
      }
      if (outcomes.get(index) == AdminService.ImportOutcome.EXISTING) {
        skipped.add(
            new SkippedLine(parsed.lines().get(index), patient.patient(), "already_exists"));
      }
      String detail =
          switch (outcomes.get(index)) {
            case CREATED, FILLED, EXISTING -> null;
            case PURGED -> "patient " + patient.patient() + " was purged";
            case UNKNOWN_TEAM -> "teams names a team that does not exist: " + patient.teams();
            case TOO_LARGE -> "a record exceeds the limit of " + Limits.MAX_RECORD_BYTES + " bytes";
          };
      if (detail != null) {
        errors.add(new ImportParser.LineError(parsed.lines().get(index), detail));
      }
    }
    errors.sort(Comparator.comparingInt(ImportParser.LineError::line));
    int createdCount = Collections.frequency(outcomes, AdminService.ImportOutcome.CREATED);
    int filledCount = filledLines.size();
    return Documents.encode(
        Documents.describeChange(createdCount + filledCount > 0, "no_line_imported")
            .put("created", createdCount)
            .put("filled", filledCount)
            .putPOJO("filledLines", filledLines)
            .put("existing", skipped.size())
            .putPOJO("skipped", skipped)
            .putPOJO("errors", errors));
  }
}
