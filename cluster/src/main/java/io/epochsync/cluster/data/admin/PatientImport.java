package io.epochsync.cluster.data.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordSet;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates patients in bulk. Their images are encoded in the background. */
final class PatientImport {
  /** A batch starts in one task of the event loop, and must finish within one request timeout. */
  private static final int MAX_BATCH_PATIENTS = 2_000;

  private final DataContext context;
  private final String actor;
  private final List<AdminService.ImportedPatient> patients;
  private final Map<String, TeamRef> teams = new HashMap<>();
  private final Map<String, CompletableFuture<AdminService.ImportOutcome>> submitted =
      new HashMap<>();

  /** {@code image} is null if the patient exceeds a size limit. */
  private record Encoded(AdminService.ImportedPatient source, byte @Nullable [] image) {}

  PatientImport(DataContext context, String actor, List<AdminService.ImportedPatient> patients) {
    this.context = context;
    this.actor = actor;
    this.patients = patients;
  }

  CompletableFuture<List<AdminService.ImportOutcome>> run() {
    CompletableFuture<List<Encoded>> encoding = new CompletableFuture<>();
    context.loop.runInBackground(
        EventLoop.Priority.BULK_READ,
        () -> patients.stream().map(PatientImport::encode).toList(),
        encoding::complete);
    return Futures.callAll(
            patients.stream().flatMap(patient -> patient.teams().stream()).distinct().toList(),
            context.view::resolveTeam)
        .thenAccept(
            found ->
                found.stream()
                    .flatMap(Optional::stream)
                    .forEach(team -> teams.put(team.name(), team)))
        .thenCompose(_ -> encoding)
        .thenCompose(encoded -> createRemainingPatients(encoded, new ArrayList<>(encoded.size())));
  }

  /** Creates the patients that have no element in {@code outcomes} yet, one batch at a time. */
  private CompletableFuture<List<AdminService.ImportOutcome>> createRemainingPatients(
      List<Encoded> encoded, List<AdminService.ImportOutcome> outcomes) {
    int start = outcomes.size();
    if (start == encoded.size()) {
      return completedFuture(outcomes);
    }
    List<Encoded> batch =
        encoded.subList(start, Math.min(encoded.size(), start + MAX_BATCH_PATIENTS));
    return Futures.callAll(batch, this::createPatient)
        .thenAccept(outcomes::addAll)
        .thenCompose(_ -> createRemainingPatients(encoded, outcomes));
  }

  private static Encoded encode(AdminService.ImportedPatient patient) {
    Operations records = patient.records();
    boolean isTooLarge =
        records.getByteCount() > Limits.MAX_RECORD_BYTES
            && new RecordSet().findExceededLimit(records) != null;
    return new Encoded(patient, isTooLarge ? null : PatientImage.encodeNewPatient(records));
  }

  private CompletableFuture<AdminService.ImportOutcome> createPatient(Encoded patient) {
    if (!teams.keySet().containsAll(patient.source.teams())) {
      return completedFuture(AdminService.ImportOutcome.UNKNOWN_TEAM);
    }
    if (patient.image == null) {
      return completedFuture(AdminService.ImportOutcome.TOO_LARGE);
    }
    CompletableFuture<AdminService.ImportOutcome> earlier = submitted.get(patient.source.patient());
    if (earlier != null) {
      return earlier.thenApply(
          outcome ->
              outcome == AdminService.ImportOutcome.CREATED
                  ? AdminService.ImportOutcome.EXISTING
                  : outcome);
    }
    AccessOperation creation =
        new AccessOperation.CreatePatient(
            patient.source.teams().stream().map(team -> requireNonNull(teams.get(team))).toList(),
            patient.image);
    CompletableFuture<AdminService.ImportOutcome> result =
        context
            .directories
            .runOperation(Target.ofPatient(patient.source.patient()), actor, creation)
            .thenApply(
                outcome ->
                    switch (outcome.status()) {
                      case CHANGED -> AdminService.ImportOutcome.CREATED;
                      case PATIENT_PURGED -> AdminService.ImportOutcome.PURGED;
                      case UNCHANGED, ADMITTED, PATIENT_UNKNOWN ->
                          AdminService.ImportOutcome.EXISTING;
                    });
    submitted.put(patient.source.patient(), result);
    return result;
  }
}
