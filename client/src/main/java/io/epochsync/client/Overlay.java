package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.PatientCopy;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The local writes that a view shows on top of one copy of a patient: the applied ones that the
 * copy lacks, and the queued ones whose dependencies are all in the view. The dependents of a held,
 * rejected or dismissed write are thus hidden with it. A replay that needs a review counts as held.
 *
 * <p>A new write extends an overlay in time proportional to that write's size.
 */
final class Overlay {
  /** The teams in which a write admits the patient, which no page has delivered or removed yet. */
  final Set<String> admissionTeams = new HashSet<>();

  final @Nullable PatientCopy copy;

  private final LocalStore store;
  private final String patient;
  private final long version;
  private final Map<String, LocalWrite> shownWritesByKey = new LinkedHashMap<>();
  private final Map<String, RecordWrites> writesByRecord = new HashMap<>();
  private final Set<String> recordsWithHiddenWrites = new HashSet<>();
  private @Nullable Set<String> existingRecords;
  private @Nullable Object revision;
  private int queuedWriteCount;

  Overlay(LocalStore store, String patient, @Nullable PatientCopy copy) {
    this.store = store;
    this.patient = patient;
    this.copy = copy;
    version = copy == null ? 0 : copy.getVersion();
    store.getWrites().listWrites(patient).forEach(this::addWrite);
  }

  /** Returns whether this overlay is for {@code currentCopy}, and has every stored write. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(@Nullable PatientCopy currentCopy) {
    return copy == currentCopy
        && (copy == null || copy.getVersion() == version)
        && Objects.equals(revision, store.getWrites().getRevision(patient));
  }

  Collection<LocalWrite> getShownWrites() {
    return shownWritesByKey.values();
  }

  /**
   * Returns whether the copy and the shown writes include each version up to {@code minVersion}.
   */
  boolean includesVersionsThrough(long minVersion) {
    long ownVersionCount =
        shownWritesByKey.values().stream()
            .map(LocalWrite::result)
            .filter(result -> result != null && result.version() <= minVersion)
            .count();
    return version + ownVersionCount >= minVersion;
  }

  int getQueuedWriteCount() {
    return queuedWriteCount;
  }

  /** Returns the summary of the shown writes by record. {@link #addWrite} changes it. */
  Map<String, RecordWrites> getWritesByRecord() {
    return writesByRecord;
  }

  /** Adds the stored {@code write}, which follows all that this overlay has. */
  void addWrite(LocalWrite write) {
    revision = store.getWrites().getRevision(patient);
    MutationResult result = write.result();
    queuedWriteCount += result == null ? 1 : 0;
    boolean isBlocked =
        result == null && (write.replay().needsReview() || !hasShownDependencies(write));
    String admissionTeam = write.getAdmissionTeam();
    if (admissionTeam != null && !isBlocked) {
      admissionTeams.add(admissionTeam);
    }
    // A copy has included a retained write before, and can have later values of its fields.
    if (result == null
        ? !isBlocked && write.replay().retainedAtMillis() == 0
        : result.version() > version) {
      showWrite(write);
    } else if (result == null || write.hasStatus(MutationResult.Status.HELD)) {
      recordsWithHiddenWrites.addAll(write.listRecords());
    }
  }

  private boolean hasShownDependencies(LocalWrite write) {
    List<Dependency> after = write.mutation().after();
    if (after == null) {
      // The server makes a write of an earlier release depend on the held writes to its records.
      return !write.mutation().holdOnConflict()
          || Collections.disjoint(recordsWithHiddenWrites, write.listRecords());
    }
    return after.stream()
        .allMatch(
            entry ->
                shownWritesByKey.containsKey(entry.key())
                    || (entry.version() != Dependency.UNACKNOWLEDGED
                        && (copy == null || entry.version() <= version)));
  }

  private void showWrite(LocalWrite write) {
    Mutation mutation = write.mutation();
    shownWritesByKey.put(mutation.key(), write);
    if (existingRecords == null) {
      existingRecords = copy == null ? new HashSet<>() : store.readRecords(copy).listRecords();
    }
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      RecordWrites writes = writesByRecord.computeIfAbsent(record, unused -> new RecordWrites());
      writes.addHead(mutation);
      if (scanner.getKind() == Operation.Kind.CREATE) {
        existingRecords.add(record);
      }
      // An operation on a missing record supplies nothing to the view.
      if (existingRecords.contains(record)) {
        writes.addSources(mutation.key(), scanner);
      }
      if (scanner.getKind() == Operation.Kind.DELETE) {
        existingRecords.remove(record);
      }
    }
  }
}
