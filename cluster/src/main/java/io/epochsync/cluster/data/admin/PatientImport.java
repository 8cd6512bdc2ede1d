package io.epochsync.cluster.data.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AdminService.ImportOutcome;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.authorization.SuspensionFence;
import io.epochsync.cluster.data.routing.AdminRouter;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.SizeCheck;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates patients in bulk, and fills those that have never had a record. Their images are encoded
 * in the background.
 */
final class PatientImport {
  /** A batch starts in one task of the event loop, and must finish within one request timeout. */
  private static final int MAX_BATCH_PATIENTS = 2_000;

  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final AdminRouter adminRouter;
  private final Directories directories;
  private final SuspensionFence suspensions;
  private final AdmissionQueue importedPatients;
  private final AdminCall call;
  private final List<AdminService.ImportedPatient> patients;
  private final Map<String, TeamRef> teams = new HashMap<>();
  private final Map<String, CompletableFuture<ImportOutcome>> submitted = new HashMap<>();
  private final Map<String, CompletableFuture<ImportOutcome>> emptyLineOutcomes = new HashMap<>();

  /** For each patient, the index of its last valid line that has records. */
  private final Map<String, Integer> lastIndexes = new HashMap<>();

  private final List<CompletableFuture<Void>> uncheckedLines = new ArrayList<>();
  private boolean isCheckRunning;

  /** {@code image} is null if the patient exceeds a size limit. */
  private record Encoded(AdminService.ImportedPatient source, byte @Nullable [] image) {}

  /** Gets each valid line, in order. */
  private interface LineHandler {
    CompletableFuture<ImportOutcome> handleLine(int index, Encoded line);
  }

  PatientImport(
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      AdminRouter adminRouter,
      Directories directories,
      SuspensionFence suspensions,
      AdmissionQueue importedPatients,
      AdminCall call,
      List<AdminService.ImportedPatient> patients) {
    this.loop = loop;
    this.view = view;
    this.hashes = hashes;
    this.adminRouter = adminRouter;
    this.directories = directories;
    this.importedPatients = importedPatients;
    this.suspensions = suspensions;
    this.call = call;
    this.patients = patients;
  }

  CompletableFuture<List<ImportOutcome>> run() {
    return processLines((index, line) -> createPatient(index, line));
  }

  /** Returns the outcomes that {@link #run} would have now. */
  CompletableFuture<List<ImportOutcome>> previewOutcomes() {
    return directories
        .readPatients(patients.stream().map(AdminService.ImportedPatient::patient).toList())
        .thenApply(entries -> new ImportPreview(directories, entries))
        .thenCompose(preview -> processLines((_, line) -> preview.predictOutcome(line.source)));
  }

  private CompletableFuture<List<ImportOutcome>> processLines(LineHandler handler) {
    return preparePatients()
        .thenCompose(
            encoded -> {
              for (int index = 0; index < encoded.size(); index++) {
                Encoded line = encoded.get(index);
                if (findRefusal(line) == null && !line.source.records().isEmpty()) {
                  lastIndexes.put(line.source.patient(), index);
                }
              }
              return processRemainingLines(encoded, handler, new ArrayList<>(patients.size()));
            });
  }

  private @Nullable ImportOutcome findRefusal(Encoded patient) {
    if (!teams.keySet().containsAll(patient.source.teams())) {
      return ImportOutcome.UNKNOWN_TEAM;
    }
    return patient.image == null ? ImportOutcome.TOO_LARGE : null;
  }

  private CompletableFuture<List<Encoded>> preparePatients() {
    CompletableFuture<List<Encoded>> encoding = new CompletableFuture<>();
    loop.runInBackground(
        EventLoop.Priority.BULK_WRITE,
        () -> patients.stream().map(PatientImport::encode).toList(),
        encoding::complete);
    return (findCachedTeams()
            ? CompletableFuture.allOf()
            : view.synchronize().thenRun(this::findCachedTeams))
        .thenCompose(_ -> encoding);
  }

  /** Adds the lines' teams to {@code teams}, and returns whether the cache has all of them. */
  private boolean findCachedTeams() {
    boolean hasAllTeams = true;
    for (AdminService.ImportedPatient patient : patients) {
      for (String team : patient.teams()) {
        hasAllTeams &= teams.computeIfAbsent(team, view::findCachedTeam) != null;
      }
    }
    return hasAllTeams;
  }

  /** Processes the lines that have no element in {@code outcomes} yet, one batch at a time. */
  private CompletableFuture<List<ImportOutcome>> processRemainingLines(
      List<Encoded> encoded, LineHandler handler, List<ImportOutcome> outcomes) {
    int start = outcomes.size();
    if (start == encoded.size()) {
      return completedFuture(outcomes);
    }
    List<Integer> indexes =
        IntStream.range(start, Math.min(encoded.size(), start + MAX_BATCH_PATIENTS))
            .boxed()
            .toList();
    return Futures.callAll(
            indexes,
            index -> {
              ImportOutcome refusal = findRefusal(encoded.get(index));
              return refusal == null
                  ? handler.handleLine(index, encoded.get(index))
                  : completedFuture(refusal);
            })
        .thenAccept(outcomes::addAll)
        .thenCompose(_ -> processRemainingLines(encoded, handler, outcomes));
  }

  private static Encoded encode(AdminService.ImportedPatient patient) {
    Operations records = patient.records();
    boolean isTooLarge =
        records.getByteCount() > Limits.MAX_RECORD_BYTES && SizeCheck.exceedsLimit(records);
    return new Encoded(patient, isTooLarge ? null : PatientImage.encodeNewPatient(records));
  }

  private CompletableFuture<ImportOutcome> createPatient(int index, Encoded patient) {
    AdminCall part = call.createPart(index);
    CompletableFuture<ImportOutcome> earlier = submitted.get(patient.source.patient());
    if (earlier != null) {
      return importRepeatedPatient(index, patient.source, earlier);
    }
    CompletableFuture<ImportOutcome> emptyLine = emptyLineOutcomes.get(patient.source.patient());
    if (emptyLine != null && patient.source.records().isEmpty()) {
      return emptyLine.thenApply(
          outcome -> outcome == ImportOutcome.CREATED ? ImportOutcome.EXISTING : outcome);
    }
    AccessOperation creation =
        new AccessOperation.CreatePatient(
            patient.source.teams().stream().map(team -> requireNonNull(teams.get(team))).toList(),
            requireNonNull(patient.image));
    Target target = Target.ofPatient(patient.source.patient());
    CompletableFuture<ImportOutcome> result =
        importedPatients
            .submit(
                1,
                () -> authorizeLine().thenCompose(_ -> directories.runCall(part, target, creation)))
            .thenCompose(
                created ->
                    switch (created.outcome().status()) {
                      case CHANGED -> completedFuture(ImportOutcome.CREATED);
                      case PATIENT_PURGED -> completedFuture(ImportOutcome.PURGED);
                      case ADMITTED ->
                          patient.source.records().isEmpty()
                              ? completedFuture(ImportOutcome.CREATED)
                              : fillPatient(part, patient.source);
                      default -> fillPatient(part, patient.source);
                    });
    (patient.source.records().isEmpty() ? emptyLineOutcomes : submitted)
        .put(patient.source.patient(), result);
    return result;
  }

  /** If the {@code earlier} lines had only purged records, {@code line} can fill the patient. */
  private CompletableFuture<ImportOutcome> importRepeatedPatient(
      int index, AdminService.ImportedPatient line, CompletableFuture<ImportOutcome> earlier) {
    AdminCall part = call.createPart(index);
    // The queries run concurrently, and avoid one sequential commit for each line.
    CompletableFuture<Boolean> canFill =
        ImportPreview.queryCanFill(
                directories, line, part.key() == null ? null : createMutationKey(part))
            .exceptionally(_ -> true);
    CompletableFuture<ImportOutcome> skipped = completedFuture(ImportOutcome.EXISTING);
    CompletableFuture<ImportOutcome> result =
        earlier.thenCompose(
            outcome ->
                switch (outcome) {
                  case CREATED, FILLED -> skipped;
                  case EXISTING ->
                      canFill.thenCompose(
                          fills ->
                              fills
                                  ? authorizeLine().thenCompose(_ -> fillPatient(part, line))
                                  : skipped);
                  default -> completedFuture(outcome);
                });
    submitted.put(
        line.patient(),
        earlier.thenCombine(
            result, (first, second) -> first == ImportOutcome.EXISTING ? second : first));
    // A patient stores a limited number of results, so that of its last line stands for the others.
    return result.thenCompose(
        outcome ->
            outcome == ImportOutcome.EXISTING
                    && earlier.join() == ImportOutcome.EXISTING
                    && Objects.equals(lastIndexes.get(line.patient()), index)
                ? recordFill(part, line.patient(), outcome)
                : completedFuture(outcome));
  }

  /** The repeat of a skipped line must not fill a patient whose records were purged since. */
  private CompletableFuture<ImportOutcome> fillPatient(
      AdminCall part, AdminService.ImportedPatient patient) {
    if (patient.records().isEmpty()) {
      return completedFuture(ImportOutcome.EXISTING);
    }
    AdminCall lastPart = call.createPart(requireNonNull(lastIndexes.get(patient.patient())));
    return Futures.callAll(
            Stream.of(part, lastPart).distinct().toList(),
            linePart ->
                directories.hasStatus(
                    linePart.createPart(0),
                    Target.ofPatient(patient.patient()),
                    AccessOutcome.Status.UNCHANGED))
        .thenCompose(
            skips ->
                skips.contains(true)
                    ? completedFuture(ImportOutcome.EXISTING)
                    : submitFill(part, patient));
  }

  /** The mutation's key is derived from the call, so a repeat is a duplicate. */
  private CompletableFuture<ImportOutcome> submitFill(
      AdminCall part, AdminService.ImportedPatient patient) {
    Mutation mutation = Mutation.of(createMutationKey(part), patient.patient(), patient.records());
    return directories
        .callHome(patient.patient(), home -> pushRecords(part, home, mutation))
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof ApiException refusal
                        && refusal.getCode() == ErrorCode.NOT_FOUND
                    ? completedFuture(ImportOutcome.PURGED)
                    : failedFuture(failure))
        .thenCompose(outcome -> recordFill(part, patient.patient(), outcome));
  }

  private String createMutationKey(AdminCall part) {
    return "import-" + Long.toHexString(part.createId(hashes, loop));
  }

  /** A purge of {@code patient} erases the mutation's key, so the directory keeps the outcome. */
  private CompletableFuture<ImportOutcome> recordFill(
      AdminCall part, String patient, ImportOutcome outcome) {
    if (part.key() == null || outcome == ImportOutcome.TOO_LARGE) {
      return completedFuture(outcome);
    }
    return directories
        .recordStatus(
            part.createPart(0),
            Target.ofPatient(patient),
            switch (outcome) {
              case FILLED -> AccessOutcome.Status.FILLED;
              case PURGED -> AccessOutcome.Status.PATIENT_PURGED;
              default -> AccessOutcome.Status.UNCHANGED;
            })
        .thenApply(
            status ->
                switch (status) {
                  case FILLED -> ImportOutcome.FILLED;
                  case UNCHANGED ->
                      outcome == ImportOutcome.PURGED ? ImportOutcome.EXISTING : outcome;
                  default -> outcome;
                });
  }

  /** Fails if the caller is suspended. Concurrent lines share a check, and keep their order. */
  private CompletableFuture<Void> authorizeLine() {
    CompletableFuture<Void> authorization = new CompletableFuture<>();
    uncheckedLines.add(authorization);
    startCheck();
    return authorization;
  }

  private void startCheck() {
    if (isCheckRunning || uncheckedLines.isEmpty()) {
      return;
    }
    isCheckRunning = true;
    List<CompletableFuture<Void>> lines = List.copyOf(uncheckedLines);
    uncheckedLines.clear();
    Futures.onComplete(
        loop,
        suspensions.authorizeUser(call.actor()),
        _ -> finishCheck(lines, line -> line.complete(null)),
        failure -> finishCheck(lines, line -> line.completeExceptionally(failure)));
  }

  private void finishCheck(
      List<CompletableFuture<Void>> lines, Consumer<CompletableFuture<Void>> completion) {
    lines.forEach(completion);
    isCheckRunning = false;
    startCheck();
  }

  /** Returns empty if {@code home} is no longer the patient's home. */
  private CompletableFuture<Optional<ImportOutcome>> pushRecords(
      AdminCall part, TeamRef home, Mutation mutation) {
    Command push =
        new Command.Push(
            home.name(),
            new Author(part.actor(), ""),
            new Authority.AsImporter(),
            List.of(mutation));
    return adminRouter
        .executeCommand(part, home.partition(), push)
        .thenApply(
            result ->
                ((CommandResult.Written) result).outcomes().getFirst()
                        instanceof WriteOutcome.Decided decided
                    ? Optional.of(classifyResult(decided.result()))
                    : Optional.empty());
  }

  private static ImportOutcome classifyResult(MutationResult result) {
    return switch (result.reason()) {
      case null -> ImportOutcome.FILLED;
      case TOO_LARGE -> ImportOutcome.TOO_LARGE;
      default -> ImportOutcome.EXISTING;
    };
  }
}
