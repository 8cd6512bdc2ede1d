package io.epochsync.core.partition;

import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a mutation's operations would meet in a patient, found in one pass over its index.
 *
 * @param refusal {@code PURGED}, or else the first reason to hold it because of a record, or null
 * @param conflicts a bit for each field that another device changed after the base version
 */
record MutationCheck(MutationResult.@Nullable Reason refusal, byte[] conflicts) {
  static MutationCheck run(
      HashedOperations operations, long baseVersion, PatientIndex index, long authorHash) {
    MutationResult.Reason refusal = null;
    BitSet conflicts = null;
    Map<Long, RecordStatus> changedStatuses = null;
    int fieldNumber = 0;
    for (int position = 0;
        position < operations.getEndPosition();
        position = operations.getNextPosition(position)) {
      long recordHash = operations.getRecordHash(position);
      Operation.Kind kind = operations.getKind(position);
      RecordStatus stored = index.getStatus(recordHash);
      if (stored == RecordStatus.PURGED) {
        return new MutationCheck(MutationResult.Reason.PURGED, JournalEntry.NO_CONFLICTS);
      }
      RecordStatus status =
          changedStatuses == null ? stored : changedStatuses.getOrDefault(recordHash, stored);
      refusal = refusal == null ? findRefusal(kind, status) : refusal;
      if (status.apply(kind) != status) {
        changedStatuses = changedStatuses == null ? new HashMap<>() : changedStatuses;
        changedStatuses.put(recordHash, status.apply(kind));
      }
      int fieldCount =
          baseVersion == Mutation.NO_BASE_VERSION ? 0 : operations.getFieldCount(position);
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++, fieldNumber++) {
        if (index.getForeignVersion(operations.getFieldHash(position, fieldIndex), authorHash)
            > baseVersion) {
          conflicts = conflicts == null ? new BitSet() : conflicts;
          conflicts.set(fieldNumber);
        }
      }
    }
    return new MutationCheck(
        refusal, conflicts == null ? JournalEntry.NO_CONFLICTS : conflicts.toByteArray());
  }

  /** Returns the fields of {@code operations} whose bits are set in {@code conflicts}. */
  static List<MutationResult.Conflict> listConflicts(Operations operations, byte[] conflicts) {
    if (conflicts.length == 0) {
      return List.of();
    }
    BitSet bits = BitSet.valueOf(conflicts);
    List<MutationResult.Conflict> fields = new ArrayList<>(bits.cardinality());
    int fieldNumber = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      while (scanner.nextField()) {
        if (bits.get(fieldNumber++)) {
          fields.add(new MutationResult.Conflict(scanner.getRecord(), scanner.getFieldName()));
        }
      }
    }
    return fields.size() == 1 ? fields : fields.stream().distinct().toList();
  }

  private static MutationResult.@Nullable Reason findRefusal(
      Operation.Kind kind, RecordStatus status) {
    if (status == RecordStatus.DELETED && kind != Operation.Kind.DELETE) {
      return MutationResult.Reason.RECORD_DELETED;
    }
    return status == RecordStatus.MISSING && kind == Operation.Kind.UPDATE
        ? MutationResult.Reason.RECORD_NOT_FOUND
        : null;
  }
}
