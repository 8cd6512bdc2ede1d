package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictBits;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.core.patient.WriteView;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a mutation's operations would meet in a patient.
 *
 * @param refusal {@code PURGED}, or else the first reason to hold it because of a record, or null
 * @param conflicts see {@link ConflictBits}
 * @param isExact false if the patient's image can give another result than its index did
 */
public record MutationCheck(
    MutationResult.@Nullable Reason refusal, byte[] conflicts, boolean isExact) {
  /**
   * Checks {@code operations} in one pass over {@code index}. Every field with a change that is not
   * {@code seen} conflicts, and none if that is null. {@code mayRecreate} tests the hash of a
   * deleted record.
   */
  public static MutationCheck checkIndex(
      HashedOperations operations,
      @Nullable SeenVersions seen,
      PatientIndex index,
      LongPredicate mayRecreate) {
    MutationResult.Reason refusal = null;
    BitSet conflicts = null;
    Map<Long, RecordStatus> changedStatuses = null;
    boolean isExact = true;
    int fieldNumber = 0;
    for (int position = 0;
        position < operations.getEndPosition();
        position = operations.getNextPosition(position)) {
      long recordHash = operations.getRecordHash(position);
      Operation.Kind kind = operations.getKind(position);
      RecordStatus stored = index.getStatus(recordHash);
      if (stored == RecordStatus.PURGED) {
        return new MutationCheck(MutationResult.Reason.PURGED, JournalEntry.NO_CONFLICTS, true);
      }
      RecordStatus status =
          changedStatuses == null ? stored : changedStatuses.getOrDefault(recordHash, stored);
      boolean isRecreation = kind == Operation.Kind.CREATE && status == RecordStatus.DELETED;
      isExact &=
          !isRecreation
              && !(seen != null
                  && (kind == Operation.Kind.DELETE || seen.isWholeRecord(recordHash))
                  && stored == RecordStatus.LIVE);
      if (refusal == null && !(isRecreation && mayRecreate.test(recordHash))) {
        refusal = findRefusal(kind, status);
      }
      if (status.apply(kind) != status) {
        changedStatuses = changedStatuses == null ? new HashMap<>() : changedStatuses;
        changedStatuses.put(recordHash, status.apply(kind));
      }
      if (seen == null) {
        continue;
      }
      isExact &= !index.mayLackStamps(recordHash, seen.getOwnHash(), seen.getLowestVersion());
      int fieldCount = operations.getFieldCount(position);
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++, fieldNumber++) {
        long fieldHash = operations.getFieldHash(position, fieldIndex);
        if (index.getForeignVersion(fieldHash, seen.getOwnHash())
            > seen.getFieldVersion(recordHash, fieldHash)) {
          conflicts = conflicts == null ? new BitSet() : conflicts;
          conflicts.set(fieldNumber);
          isExact &= !index.mayHaveValue(fieldHash, operations.getValueHash(position, fieldIndex));
        }
      }
    }
    return new MutationCheck(
        refusal, conflicts == null ? JournalEntry.NO_CONFLICTS : conflicts.toByteArray(), isExact);
  }

  /** Checks {@code mutation} against the index of {@code view}, and its image if that is needed. */
  static MutationCheck checkPatient(
      Mutation mutation,
      HashedOperations operations,
      WriteView view,
      SeenVersions seen,
      Hashes hashes,
      Function<PatientImage, ConflictFinder> findConflicts) {
    PatientIndex index = view.getIndex();
    long seenVersion = seen.getLowestVersion();
    boolean mayConflict =
        mutation.baseVersion() != Mutation.NO_BASE_VERSION
            && seenVersion < view.getVersion()
            && index.hasRecords();
    MutationCheck check = checkIndex(operations, mayConflict ? seen : null, index, _ -> false);
    if (check.isExact
        && index.hasAllRecords()
        && (!mayConflict || index.hasStampsAfter(seenVersion))) {
      return check;
    }
    PatientImage image = view.getImage();
    PatientIndex statuses = PatientIndex.ofRecords(image, mutation.operations(), false, hashes);
    ConflictFinder finder = findConflicts.apply(image);
    return new MutationCheck(
        checkIndex(operations, null, statuses, hash -> !finder.hasUnseenDeletion(hash)).refusal,
        mayConflict ? finder.encodeBits() : JournalEntry.NO_CONFLICTS,
        true);
  }

  /** Returns why the checked {@code mutation} is held, or null if it is not. */
  public MutationResult.@Nullable Reason findHoldReason(Mutation mutation) {
    return refusal == null && mutation.holdOnConflict() && conflicts.length > 0
        ? MutationResult.Reason.CONFLICT
        : refusal;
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
