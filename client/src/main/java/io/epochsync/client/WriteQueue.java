package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.client.store.PurgeCheck;
import io.epochsync.client.store.ReplayState;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteStateMachine;
import io.epochsync.client.store.WriteStateMachine.DeletionCause;
import io.epochsync.client.store.WriteTable;
import io.epochsync.client.wire.WriteStatus;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the events of the {@link WriteStateMachine} from pages and answers, and stores their
 * results.
 *
 * <ul>
 *   <li>A queued write stays queued until the server answers it or all its records are purged.
 *   <li>An applied write is kept, and stays visible, until a copy of the patient includes it. That
 *       page may never come, so it also ends when every team has been pulled by a later request. It
 *       then becomes one of the {@link RetainedWrites}.
 *   <li>A held or rejected write is kept until the application dismisses it. A status call can
 *       resolve a held one.
 *   <li>An applied or held write that a restore has lost is queued again; see {@link
 *       WriteReplayer}.
 *   <li>No write keeps an operation on a patient or record that is known to be purged.
 *   <li>An applied, held or discarded write keeps no operation once the server has confirmed the
 *       loss of its patient. A removal does not, because another team can be about to deliver it.
 * </ul>
 */
final class WriteQueue {
  final WriteReplayer replayer;
  final HistoryTracker history;
  final PushPreparer pushes;
  final UncheckedWrites uncheckedWrites;
  final Replacements replacements;

  private final RetainedWrites retainedWrites;
  private final SyncContext context;
  private final LocalStore store;
  private final PatientReader patientReader;
  private final DependencyTracker tracker;
  private final MutationFactory mutationFactory;

  /** The generation of each applied write's result by its sequence, in order of generation. */
  private final Map<Long, Long> appliedGenerations = new LinkedHashMap<>();

  private long lastSequence;
  private boolean isStatusRequested;
  private boolean isPullRequested;
  private boolean hasNewAnswer;

  WriteQueue(SyncContext context, PatientReader patientReader) {
    this.context = context;
    this.store = context.store;
    this.patientReader = patientReader;
    tracker = new DependencyTracker(context.lastKeyMillis, context.config.conflictRules());
    mutationFactory = new MutationFactory(context, patientReader, tracker);
    replayer =
        new WriteReplayer(context, tracker, write -> appliedGenerations.remove(write.sequence()));
    history = new HistoryTracker(context, replayer);
    retainedWrites = new RetainedWrites(context, patientReader);
    uncheckedWrites = new UncheckedWrites(store);
    replacements = new Replacements(context, this);
    lastSequence = store.getWrites().getLastSequence();
    store.getWrites().getRetainedWrites().forEach(tracker::recordResult);
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (write.hasStatus(Status.APPLIED)) {
        appliedGenerations.put(write.sequence(), context.generation);
        tracker.recordResult(write);
      }
    }
    pushes = new PushPreparer(context, patientReader);
    pushes.addMissingHistories();
  }

  long getLastSequence() {
    return lastSequence;
  }

  boolean hasAppliedWrites() {
    return !appliedGenerations.isEmpty();
  }

  /** Stores {@code edit} durably. The result is already rejected if all its records are purged. */
  LocalWrite enqueue(Edit edit) {
    return enqueue(edit, null);
  }

  /** As {@link #enqueue(Edit)}, but the write awaits the withdrawal of any {@code replacedKey}. */
  LocalWrite enqueue(Edit input, @Nullable String replacedKey) {
    PendingUploads uploads = new PendingUploads(context);
    PendingUploads.DescribedEdit described = uploads.describeAttachments(input);
    Edit edit = described.edit();
    Overlay overlay = patientReader.getOverlay(edit.patient());
    Mutation mutation = mutationFactory.createMutation(edit, overlay);
    LocalWrite lastWrite = store.getWrites().getLastWrite(edit.patient());
    // An inherited createPatient shows the patient only while its admission still does.
    boolean inheritsObsoleteCreation =
        mutation.createPatient()
            && edit.newPatientTeam() == null
            && (lastWrite == null
                || lastWrite.isCreationObsolete()
                || !MutationFactory.inheritsCreation(overlay, lastWrite));
    boolean isBaseFinal =
        edit.baseVersion() == null
            ? overlay.copy == null
            : tracker.precedesReplay(edit.baseVersion());
    LocalWrite write =
        patientReader.excludePurgedData(
            new LocalWrite(
                ++lastSequence,
                mutation,
                null,
                Collections.emptyList(),
                inheritsObsoleteCreation,
                new ReplayState(0, false, isBaseFinal, false),
                PurgeCheck.NONE,
                replacedKey));
    store.runUpdate(
        () -> {
          uploads.markSupersededUploads(patientReader, edit, mutation.key());
          store.getWrites().putWrite(write);
          overlay.addWrite(write);
          uploads.addUploads(write, described.contents());
          store.setLastKeyMillis(MutationFactory.getKeyMillis(mutation.key()));
        });
    tracker.recordSave(mutation);
    context.notifyPatientsChanged(Collections.singleton(edit.patient()));
    if (!write.isQueued()) {
      context.notifyListeners(listener -> listener.onWriteResolved(write));
    }
    return write;
  }

  /** Stores the results of a push by sequence. None has the status {@code RETRY}. */
  void storeResults(Map<Long, MutationResult> results) {
    storeResults(results, false);
  }

  /**
   * As {@link #storeResults(Map)}.
   *
   * @param isDelayed whether pages can have been stored since the push. After a restore, they can
   *     have given an applied write's version to another change, which only a status call can tell.
   */
  void storeResults(Map<Long, MutationResult> results, boolean isDelayed) {
    history.startReplayIfDue();
    Set<String> patients = new LinkedHashSet<>();
    store.runUpdate(
        () -> {
          results.forEach(
              (sequence, result) -> {
                // A purge during the push may have resolved the write.
                LocalWrite write = store.getWrites().getWrite(sequence);
                if (write != null && write.isQueued()) {
                  PurgeReport purges = PurgeReport.of(write, result);
                  purges.removeUploads(store);
                  replayer.recordResult(write, result);
                  boolean ownsVersion = !isDelayed && pushes.ownsVersion(sequence, result);
                  replaceWrite(
                      write,
                      purges.excludeOperations(
                          write.applyEvent(new WriteEvent.PushResponse(result, ownsVersion))));
                  patients.add(write.mutation().patient());
                  LocalWrite answered = store.getWrites().getWriteOrRetained(sequence);
                  if (isDelayed && answered != null && answered.hasStatus(Status.APPLIED)) {
                    uncheckedWrites.markUnchecked(answered);
                    isStatusRequested = true;
                  }
                }
              });
          patients.forEach(this::storeDependencyVersions);
        });
    pushes.forgetWrites(results.keySet());
    hasNewAnswer = true;
    // The repeat of a push can be answered after its patient's removal and status call.
    isStatusRequested |=
        listUnconfirmedWrites().stream()
            .anyMatch(
                write ->
                    results.containsKey(write.sequence()) && patientReader.isCopyMissing(write));
    context.notifyPatientsChanged(patients);
    if (results.keySet().stream().anyMatch(this::needsNewPull)) {
      context.generation++;
    }
  }

  /** Queues the answered writes of {@code patients} again, because the server has lost one. */
  void replayPatients(Set<String> patients) {
    store.runUpdate(() -> replayer.replayPatients(patients));
    context.notifyPatientsChanged(patients);
  }

  /** Returns the writes whose outcome, or the purge of whose text, no page will report. */
  List<LocalWrite> listWritesToCheck() {
    List<LocalWrite> writes = store.getWrites().listWrites();
    writes.addAll(store.getWrites().getRetainedWrites());
    writes.removeIf(write -> !needsStatusCheck(write));
    return writes;
  }

  /** Returns whether a page has made a status call necessary since the last call. */
  boolean takeStatusRequest() {
    boolean wasRequested = isStatusRequested;
    isStatusRequested = false;
    return wasRequested;
  }

  /** Returns whether the results of a push were stored since the last call. */
  boolean takeAnswerFlag() {
    boolean wasSet = hasNewAnswer;
    hasNewAnswer = false;
    return wasSet;
  }

  boolean hasStatusRequest() {
    return isStatusRequested;
  }

  /** Returns whether text was erased since the last call, so that a pull can confirm more. */
  boolean takePullRequest() {
    boolean wasRequested = isPullRequested;
    isPullRequested = false;
    return wasRequested;
  }

  /** Stores the response to a status call for {@code batch}. */
  void storeStatuses(
      List<LocalWrite> batch, List<WriteStatus> statuses, Set<String> accessiblePatients) {
    history.startReplayIfDue();
    Set<String> patients = new LinkedHashSet<>();
    Set<Long> lostSequences = new HashSet<>();
    Set<String> restoredPatients = new HashSet<>();
    store.runUpdate(
        () -> {
          for (int index = 0; index < batch.size(); index++) {
            LocalWrite write = batch.get(index);
            WriteStatus status = statuses.get(index);
            String patient = write.mutation().patient();
            boolean isApplied = write.hasStatus(Status.APPLIED);
            boolean isLost =
                status.result() == null
                    && (isApplied
                        ? !status.mayHaveExpired() && !replayer.wasReplayed(write)
                        : write.hasStatus(Status.HELD));
            if (isLost && isApplied) {
              restoredPatients.add(patient);
            } else if (isLost) {
              lostSequences.add(write.sequence());
            }
            boolean confirmsLoss =
                !isLost
                    && !write.isQueued()
                    && !status.needsRetry()
                    && !accessiblePatients.contains(patient);
            if (storeStatus(write, status, confirmsLoss)
                || (isLost && !write.listRecords().isEmpty())) {
              patients.add(patient);
            }
          }
          replayer.replayPatients(restoredPatients);
          for (String patient : patients) {
            storeDependencyVersions(patient);
            replayer.requeueWrites(
                patient,
                write -> write.hasStatus(Status.HELD) && lostSequences.contains(write.sequence()));
          }
        });
    context.notifyPatientsChanged(patients);
  }

  /** Checks the applied writes against the changes of a page, inside the page's transaction. */
  void inspectPage(List<Event> events, Set<String> pagePatients) {
    replayer.inspectPage(
        events,
        pagePatients,
        write -> {
          uncheckedWrites.markUnchecked(write);
          isStatusRequested = true;
        });
  }

  /** Updates the patient's writes after a page, inside the page's transaction. */
  void reconcileWrites(String patient) {
    reconcileRetainedWrites(patient);
    for (LocalWrite write : store.getWrites().listWrites(patient)) {
      if (write.hasStatus(Status.APPLIED) && patientReader.isCopyMissing(write)) {
        replaceWrite(write, retainedWrites.markRetained(write));
      } else {
        LocalWrite updated = write.markCreationObsolete();
        replaceWrite(write, updated);
        isStatusRequested |= !hasCopy(updated) && needsStatusCheck(updated);
      }
    }
  }

  /** Returns whether a patient without a copy has a write whose text the server has too. */
  boolean hasUnconfirmedLoss() {
    return !listUnconfirmedWrites().isEmpty();
  }

  /**
   * Ends the retention of the writes without a copy, in a page's transaction. The next status call
   * erases them, unless it shows that a restore has lost one.
   */
  void expireWritesOfRevokedDevice() {
    // A team that was never pulled has no cursor, so it gets no removal of its own.
    retainUndeliveredWrites(write -> true);
    listUnconfirmedWrites().stream()
        .filter(LocalWrite::isRetained)
        .forEach(
            write -> store.getWrites().putWrite(write.applyEvent(new WriteEvent.Retention(0))));
  }

  /**
   * Without a token, no status call can confirm a loss or report a purge. Only the applied writes
   * then wait for one, until they expire.
   *
   * @param requestedWrites the result of {@link #listUnconfirmedWrites} before the failed call
   */
  void eraseTextWithoutToken(List<LocalWrite> requestedWrites) {
    Set<Long> sequences =
        requestedWrites.stream().map(LocalWrite::sequence).collect(Collectors.toSet());
    List<LocalWrite> writes = listUnconfirmedWrites();
    writes.removeIf(
        write ->
            !sequences.contains(write.sequence())
                || (write.isRetained() && !retainedWrites.isExpired(write)));
    if (!writes.isEmpty()) {
      history.startReplayIfDue();
      store.runUpdate(
          () -> {
            for (LocalWrite write : writes) {
              // The replay may have queued it again.
              if (write.equals(store.getWrites().getWriteOrRetained(write.sequence()))) {
                eraseOperations(write);
              }
            }
          });
    }
  }

  /** Erases the purged records from the writes to a patient whose copy has not arrived yet. */
  void erasePurgedRecords(String patient) {
    retainedWrites.reconcilePatient(patient);
    store.getWrites().listWrites(patient).forEach(write -> replaceWrite(write, write));
  }

  /** Requests a status call for the writes to records that {@code state}, a last chunk, lacks. */
  void recordState(Event.State state) {
    isStatusRequested |= uncheckedWrites.recordState(state);
  }

  /**
   * Requests a status call for the queued admissions to {@code team}, because a resync names no
   * purge.
   */
  void recordTeamResync(String team) {
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (write.isQueued() && team.equals(write.getAdmissionTeam())) {
        uncheckedWrites.markUnchecked(write);
        isStatusRequested = true;
      }
    }
  }

  /** Retains the applied writes to the patients that the removed {@code team} never delivered. */
  void recordTeamRemoval(String team) {
    retainUndeliveredWrites(write -> team.equals(write.mutation().team()));
  }

  /** Starts the expiry of the applied writes whose team has no cursor, and so gets no removal. */
  void retainWritesOfUnpulledTeams() {
    List<String> teams = store.listTeams();
    Predicate<LocalWrite> isUnpulled =
        write ->
            write.hasStatus(Status.APPLIED)
                && !hasCopy(write)
                && !teams.contains(write.mutation().team());
    if (store.getWrites().listWrites().stream().anyMatch(isUnpulled)) {
      store.runUpdate(() -> retainUndeliveredWrites(isUnpulled));
    }
  }

  private void retainUndeliveredWrites(Predicate<LocalWrite> filter) {
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (write.hasStatus(Status.APPLIED)
          && filter.test(write)
          && patientReader.isCopyMissing(write)) {
        replaceWrite(write, retainedWrites.markRetained(write));
      }
    }
  }

  /** Returns whether a write has text whose purge no pull would report. */
  boolean hasUncheckedText() {
    return !store.getWrites().listUncheckedWrites().isEmpty()
        || hasUnconfirmedLoss()
        || hasTextOfMissingPatients();
  }

  private boolean hasTextOfMissingPatients() {
    return store.getWrites().getPatients().stream()
        .filter(patient -> store.getCopies(patient).isEmpty())
        .map(store.getWrites()::listWrites)
        .anyMatch(
            writes ->
                writes.stream().noneMatch(this::isAdmissionToStoredTeam)
                    && writes.stream()
                        .anyMatch(
                            write ->
                                !write.mutation().operations().isEmpty()
                                    && !write.hasReason(Reason.FORBIDDEN)));
  }

  /** Handles the patients that a resync did not bring back, inside its last page's transaction. */
  void finishPull(String team) {
    for (String patient : uncheckedWrites.endResync(team, unused -> true)) {
      if (store.getWrites().listWrites(patient).stream().noneMatch(this::isAdmissionToStoredTeam)) {
        reconcileWrites(patient);
      } else {
        reconcileRetainedWrites(patient);
      }
    }
    retainedWrites.expireWrites(team);
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (mustEraseOperations(write)) {
        replaceWrite(write, write);
      }
    }
  }

  /**
   * Ends the applied writes whose results arrived before {@code pulledGeneration}. If a copy still
   * lacks one, a restore has lost it.
   */
  void settleWrites(long pulledGeneration) {
    List<LocalWrite> writes = new ArrayList<>();
    Set<String> patients = new LinkedHashSet<>();
    for (Map.Entry<Long, Long> entry : appliedGenerations.entrySet()) {
      if (entry.getValue() >= pulledGeneration) {
        break;
      }
      LocalWrite write = store.getWrites().getWrite(entry.getKey());
      if (write != null) {
        writes.add(write);
        patients.add(write.mutation().patient());
      }
    }
    if (!writes.isEmpty()) {
      store.runUpdate(
          () -> {
            Set<String> restoredPatients = new HashSet<>();
            for (LocalWrite write : writes) {
              if (patientReader.findNewestCopy(write.mutation().patient()) != null
                  && !isIncludedInCopy(write)
                  && !replayer.wasReplayed(write)) {
                restoredPatients.add(write.mutation().patient());
              } else {
                finishAppliedWrite(write);
              }
            }
            replayer.replayPatients(restoredPatients);
          });
      context.notifyPatientsChanged(patients);
    }
  }

  /** Deletes a held or rejected write, and returns whether there was one with {@code key}. */
  boolean dismissWrite(String key) {
    for (LocalWrite write : store.getWrites().listWrites()) {
      if (write.mutation().key().equals(key)
          && WriteStateMachine.permitsDeletion(write, DeletionCause.DISMISSAL)) {
        store.runUpdate(() -> dismissWrite(write));
        return true;
      }
    }
    return false;
  }

  void dismissWrite(LocalWrite write) {
    if (store.getWrites().deleteWrite(write, DeletionCause.DISMISSAL)) {
      store.getWrites().requestErasure();
    }
  }

  /** Deletes everything in the store, with what this queue remembers of its writes. */
  void deleteAll() {
    store.deleteAll();
    appliedGenerations.clear();
  }

  /** Stores the versions of acknowledged dependencies, whose keys the server may forget. */
  private void storeDependencyVersions(String patient) {
    for (LocalWrite write : store.getWrites().listWrites(patient)) {
      if (!write.hasStatus(Status.APPLIED)) {
        LocalWrite updated =
            write.withDependencyVersions(
                entry -> Math.max(entry.version(), tracker.getVersion(entry.key())));
        if (!updated.equals(write)) {
          store.getWrites().putWrite(updated);
        }
      }
    }
  }

  private void reconcileRetainedWrites(String patient) {
    retainedWrites.reconcilePatient(patient);
    for (LocalWrite write : retainedWrites.reopenWrites(patient)) {
      store.runAfterCommit(() -> appliedGenerations.put(write.sequence(), context.generation));
    }
    isStatusRequested |=
        store.getWrites().getRetainedPatients().contains(patient)
            && store.getCopies(patient).isEmpty();
  }

  /**
   * Returns the retained, held and discarded writes that have text but no copy of their patient.
   */
  List<LocalWrite> listUnconfirmedWrites() {
    WriteTable writes = store.getWrites();
    return Stream.concat(writes.getPatients().stream(), writes.getRetainedPatients().stream())
        .filter(patient -> store.getCopies(patient).isEmpty())
        .distinct()
        .flatMap(patient -> writes.listWritesWithRetained(patient).stream())
        .filter(write -> write.isRetained() || write.isHeldOrDiscarded())
        .filter(write -> !write.mutation().operations().isEmpty())
        .collect(Collectors.toList());
  }

  private void eraseOperations(LocalWrite write) {
    replaceWrite(write, write.applyEvent(new WriteEvent.PatientLoss()));
  }

  private boolean isAdmissionToStoredTeam(LocalWrite write) {
    String team = write.getAdmissionTeam();
    return team != null && store.listTeams().contains(team);
  }

  private boolean needsStatusCheck(LocalWrite write) {
    if (write.purgeCheck().stateCount() > 0) {
      return true;
    }
    if (write.isRetained()) {
      // Without a token, a resync never ends.
      return patientReader.isCopyMissing(write)
          || (!hasCopy(write) && retainedWrites.isExpired(write));
    }
    if (write.isQueued()) {
      return !hasCopy(write) && !isAdmissionToStoredTeam(write);
    }
    return write.hasStatus(Status.HELD)
        || (write.hasStatus(Status.REJECTED)
            && (write.isStoredOnServer() || !write.mutation().operations().isEmpty()));
  }

  /** Returns whether {@code status}, which answers a call for {@code requested}, changed it. */
  private boolean storeStatus(LocalWrite requested, WriteStatus status, boolean confirmsLoss) {
    PurgeReport purges = PurgeReport.of(requested, status);
    purges.removeUploads(store);
    LocalWrite write = store.getWrites().getWriteOrRetained(requested.sequence());
    if (write == null) {
      return false;
    }
    MutationResult result = status.result();
    LocalWrite updated = write;
    // The status of a write that was queued at the time of the call is older than its push result.
    if (requested.isHeldOrDiscarded() && write.isHeldOrDiscarded() && result != null) {
      // Only a page shows a released write, because its version can be above those of later writes.
      updated =
          retainedWrites.markRetained(write.applyEvent(new WriteEvent.StatusResponse(result)));
    }
    if (!status.needsRetry()
        && write.purgeCheck().stateCount() == requested.purgeCheck().stateCount()) {
      updated = updated.withStateCount(0);
    }
    updated = purges.excludeOperations(updated);
    if (confirmsLoss
        && !hasCopy(write)
        && (updated.hasStatus(Status.APPLIED) || updated.isHeldOrDiscarded())) {
      updated = updated.applyEvent(new WriteEvent.PatientLoss());
      isPullRequested |= !write.mutation().operations().isEmpty();
    }
    if (write.isRetained()) {
      retainedWrites.replaceWrite(write, updated);
      return false;
    }
    return replaceWrite(write, updated);
  }

  /**
   * Replaces {@code stored} by what the device may keep of {@code updated}, and returns whether
   * that differs from it.
   */
  boolean replaceWrite(LocalWrite stored, LocalWrite updated) {
    LocalWrite unpurged = patientReader.excludePurgedData(updated);
    LocalWrite write =
        mustEraseOperations(unpurged)
            ? unpurged.applyEvent(new WriteEvent.PatientLoss())
            : unpurged;
    tracker.recordResult(write);
    new PendingUploads(context).removeSupersededUploads(write);
    boolean isApplied = write.hasStatus(Status.APPLIED);
    if (isApplied
        && (write.mutation().operations().isEmpty()
            || write.isRetained()
            || isIncludedInCopy(write))) {
      finishAppliedWrite(write);
    } else if (write.equals(stored)) {
      return false;
    } else {
      store.getWrites().putWrite(write);
      if (isApplied) {
        store.runAfterCommit(
            () -> appliedGenerations.putIfAbsent(write.sequence(), context.generation));
      }
    }
    if (!write.mutation().operations().equals(stored.mutation().operations())) {
      store.getWrites().requestErasure();
    }
    MutationResult result = write.result();
    if (result != null && !stored.hasOutcome(result)) {
      LocalWrite reported = patientReader.excludeHiddenData(write);
      store.runAfterCommit(
          () -> context.notifyListeners(listener -> listener.onWriteResolved(reported)));
    }
    return true;
  }

  private void finishAppliedWrite(LocalWrite write) {
    retainedWrites.retainWrite(write);
    boolean needsConfirmation =
        !write.mutation().operations().isEmpty() && patientReader.isCopyMissing(write);
    store.runAfterCommit(
        () -> {
          appliedGenerations.remove(write.sequence());
          isStatusRequested |= needsConfirmation;
        });
  }

  /**
   * Returns whether {@code write} has text although its result confirms the loss of its patient.
   */
  private boolean mustEraseOperations(LocalWrite write) {
    return (write.hasReason(Reason.ACCESS_REVOKED) || write.hasReason(Reason.DEVICE_REVOKED))
        && !write.mutation().operations().isEmpty()
        && patientReader.isCopyMissing(write);
  }

  /** Returns whether an open stream might never deliver the page that includes the write. */
  private boolean needsNewPull(long sequence) {
    LocalWrite write = store.getWrites().getWrite(sequence);
    return write != null && write.hasStatus(Status.APPLIED) && !hasCopy(write);
  }

  private boolean hasCopy(LocalWrite write) {
    return !store.getCopies(write.mutation().patient()).isEmpty();
  }

  private boolean isIncludedInCopy(LocalWrite write) {
    MutationResult result = write.result();
    PatientCopy copy = patientReader.findNewestCopy(write.mutation().patient());
    return result != null && copy != null && copy.getVersion() >= result.version();
  }
}
