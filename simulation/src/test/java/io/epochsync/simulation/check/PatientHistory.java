package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The model of one patient. The cluster chooses the version of a write; the content of every
 * version comes only from what clients have sent.
 */
final class PatientHistory {
  static final Author IMPORTER = new Author("importer", "");

  /** Every write that was sent, whatever its outcome. */
  final List<WriteTrace> writes = new ArrayList<>();

  final NavigableMap<Long, Long> acknowledgedVersionsByTime =
      new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** The records of an import that was sent after an assignment had created the patient. */
  List<Operation> laterImport = List.of();

  /** Version 0 is the import. The version of a record purge is absent. */
  private final NavigableMap<Long, Operations> operationsByVersion = new TreeMap<>();

  private final Map<String, List<RecordModel.Revision>> revisionsByRecord = new HashMap<>();

  PatientHistory(Operations importedRecords) {
    addVersion(0, IMPORTER, importedRecords.decode());
  }

  void addVersion(long version, Author author, List<Operation> operations) {
    operationsByVersion.put(
        version, PatientModel.convertUpdatesToCreates(Operations.encode(operations)));
    for (Operation operation : operations) {
      revisionsByRecord
          .computeIfAbsent(operation.record(), _ -> new ArrayList<>())
          .add(new RecordModel.Revision(version, author, operation));
    }
  }

  long getLastWriteVersion() {
    return operationsByVersion.lastKey();
  }

  long getAppliedWriteCount() {
    return operationsByVersion.size() - 1L;
  }

  RecordModel getRecord(String record, long version) {
    return new RecordModel(
        revisionsByRecord.getOrDefault(record, List.of()).reversed().stream()
            .dropWhile(revision -> revision.version() > version)
            .toList());
  }

  boolean hasEverHadRecord(Set<String> ignoredRecords) {
    return revisionsByRecord.keySet().stream()
        .filter(record -> !ignoredRecords.contains(record))
        .anyMatch(record -> getRecord(record, Long.MAX_VALUE).hasExisted());
  }

  /** Returns the operations of {@code version} with updates as creates; none for a record purge. */
  Operations getOperations(long version) {
    return operationsByVersion.getOrDefault(version, Operations.EMPTY);
  }

  Map<String, Map<String, String>> computeRecords(long version) {
    PatientModel model = new PatientModel(0);
    operationsByVersion.headMap(version, true).values().forEach(model::applyOperations);
    return model.getRecords();
  }

  /** Returns the conflicts of a push. The operations must name distinct records. */
  Set<Conflict> findConflicts(List<Operation> operations, AuthorView view) {
    Set<Conflict> conflicts = new LinkedHashSet<>();
    for (Operation operation : operations) {
      conflicts.addAll(
          getRecord(operation.record(), Long.MAX_VALUE)
              .findConflicts(operation, view, false)
              .keySet());
    }
    return conflicts;
  }
}
