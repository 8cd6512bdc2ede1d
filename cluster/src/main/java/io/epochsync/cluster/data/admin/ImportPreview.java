package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminService.ImportOutcome;
import io.epochsync.cluster.api.AdminService.ImportedPatient;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Predicts the outcomes of one import, and changes nothing. Owned by the event loop. */
public final class ImportPreview {
  public static final PartitionCall<Query, Response> CHECK_FILL =
      PartitionCall.createQuery(
          RpcTypes.PREVIEW_IMPORT, Query.class, Response.class, ImportPreview::checkFillAtHome);

  private final Directories directories;
  private final Map<String, PatientEntry> entries;

  /** For each patient of an earlier line, whether such a line would store records. */
  private final Map<String, CompletableFuture<Boolean>> earlierFills = new HashMap<>();

  record Query(String home, String patient, List<String> records, @Nullable String key) {}

  record Response(boolean isAtHome, boolean canFill) {}

  /** {@code entries} has the import's existing patients. */
  ImportPreview(Directories directories, Map<String, PatientEntry> entries) {
    this.directories = directories;
    this.entries = entries;
  }

  /** Must be called for each valid line, in order. */
  CompletableFuture<ImportOutcome> predictOutcome(ImportedPatient line) {
    PatientEntry entry = entries.get(line.patient());
    if (entry != null && entry.isPurged()) {
      return completedFuture(ImportOutcome.PURGED);
    }
    boolean isCreated =
        !earlierFills.containsKey(line.patient())
            && (entry == null || (entry.isAwaitingAdmission() && line.records().isEmpty()));
    var wasFilled = earlierFills.getOrDefault(line.patient(), completedFuture(false));
    var isFilled = wasFilled.thenCombine(checkFill(line), (was, canFill) -> canFill && !was);
    earlierFills.put(line.patient(), wasFilled.thenCombine(isFilled, Boolean::logicalOr));
    return isCreated
        ? completedFuture(ImportOutcome.CREATED)
        : isFilled.thenApply(fills -> fills ? ImportOutcome.FILLED : ImportOutcome.EXISTING);
  }

  private CompletableFuture<Boolean> checkFill(ImportedPatient line) {
    if (line.records().isEmpty() || !entries.containsKey(line.patient())) {
      return completedFuture(!line.records().isEmpty());
    }
    return queryCanFill(directories, line, null);
  }

  /**
   * Returns whether {@code line} would fill its patient, which must exist, or has filled it in
   * another attempt with the mutation key {@code key}.
   */
  static CompletableFuture<Boolean> queryCanFill(
      Directories directories, ImportedPatient line, @Nullable String key) {
    return directories
        .callHomeLeader(
            line.patient(),
            CHECK_FILL,
            home -> new Query(home, line.patient(), line.records().listRecords(), key),
            Response::isAtHome)
        .thenApply(Response::canFill);
  }

  private static Response checkFillAtHome(Partition state, Query query) {
    PatientCopy home = state.findCopy(query.home, query.patient);
    if (home == null || home.getRole() != PatientCopy.Role.HOME) {
      return new Response(false, false);
    }
    if (query.key != null && home.getView().findOutcome(PackedKey.of(query.key)) != null) {
      return new Response(true, true);
    }
    return new Response(
        true,
        !home.getView().getIndex().hasRecords()
            && !query.records.stream().allMatch(home.getPurgedRecords()::contains));
  }
}
