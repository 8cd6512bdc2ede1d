package io.epochsync.simulation.check;

import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operation;
import io.epochsync.simulation.check.RecordModel.Revision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks held writes one after another against a patient at one version, as a release does. */
final class ReleaseModel {
  /** The writes of the release have versions above this one. */
  static final long PLANNED_VERSION = 1L << 40;

  private final WriteChecker writes;
  private final PatientHistory history;
  private final long version;
  private final Map<String, List<Revision>> revisionsByRecord = new HashMap<>();
  private final Map<String, Long> plannedVersions = new HashMap<>();

  ReleaseModel(WriteChecker writes, String patient, long version) {
    this.writes = writes;
    this.version = version;
    history = writes.getHistory(patient);
  }

  /**
   * Applies {@code operations} of {@code write}, and returns their conflicts with their versions.
   */
  Map<Conflict, Long> applyWrite(WriteTrace write, List<Operation> operations) {
    AuthorView view =
        new AuthorView(
            write.getReleaseBaseVersion(),
            write.resolveDependencies(key -> findVersion(write, key)),
            revision ->
                revision.version() > PLANNED_VERSION && write.hasSeenWritesOf(revision.author()));
    long plannedVersion = PLANNED_VERSION + 1 + plannedVersions.size();
    plannedVersions.put(write.mutation.key(), plannedVersion);
    Map<Conflict, Long> conflicts = new LinkedHashMap<>();
    for (Operation operation : operations) {
      List<Revision> revisions =
          revisionsByRecord.computeIfAbsent(
              operation.record(),
              record -> new ArrayList<>(history.getRecord(record, version).revisions()));
      conflicts.putAll(
          writes.getRules().findViolations(write.author, operation, new RecordModel(revisions)));
      conflicts.putAll(new RecordModel(revisions).findConflicts(operation, view, true));
      revisions.addFirst(new Revision(plannedVersion, write.author, operation));
    }
    return conflicts;
  }

  /** Returns whether a write before the release has changed {@code record} after {@code base}. */
  boolean hasRevisionAfter(String record, long base) {
    return history.getRecord(record, version).revisions().stream()
        .anyMatch(revision -> revision.version() > base);
  }

  private long findVersion(WriteTrace write, String key) {
    if (!write.unappliedDependencies.contains(key)) {
      return writes.getTrace(key).version;
    }
    long applied = writes.findDependencyVersion(write, key);
    return plannedVersions.getOrDefault(key, applied <= version ? applied : -1);
  }
}
