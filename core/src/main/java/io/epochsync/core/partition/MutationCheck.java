package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictBits;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.patient.WriteView;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a mutation's operations would meet in a patient.
 *
 * @param refusal {@code PURGED}, or else the first reason to hold it because of a record, or null
 * @param conflicts see {@link ConflictBits}
 * @param isExact false if the patient's image can give another result than its index did
 */
record MutationCheck(MutationResult.@Nullable Reason refusal, byte[] conflicts, boolean isExact) {
  /**
   * Checks {@code operations} in one pass over {@code index}, which is all that feature level 1
   * does. Every field that another author than {@code ownHash} wrote after {@code baseVersion}
   * conflicts. {@code mayRecreate} tests the hash of a deleted record.
   */
  private static MutationCheck checkIndex(
      HashedOperations operations,
      long baseVersion,
      PatientIndex index,
      long ownHash,
      LongPredicate mayRecreate) {
    MutationResult.Reason refusal = null;
    BitSet conflicts = null;
    Map<Long, RecordStatus> changedStatuses = null;
    boolean hasBase = baseVersion != Mutation.NO_BASE_VERSION;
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
              && !(hasBase && kind == Operation.Kind.DELETE && stored == RecordStatus.LIVE);
      if (refusal == null && !(isRecreation && mayRecreate.test(recordHash))) {
        refusal = findRefusal(kind, status);
      }
      if (status.apply(kind) != status) {
        changedStatuses = changedStatuses == null ? new HashMap<>() : changedStatuses;
        changedStatuses.put(recordHash, status.apply(kind));
      }
      int fieldCount = hasBase ? operations.getFieldCount(position) : 0;
      isExact &= fieldCount == 0 || !index.mayLackStamps(recordHash, ownHash, baseVersion);
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++, fieldNumber++) {
        long fieldHash = operations.getFieldHash(position, fieldIndex);
        if (index.getForeignVersion(fieldHash, ownHash) > baseVersion) {
          conflicts = conflicts == null ? new BitSet() : conflicts;
          conflicts.set(fieldNumber);
          isExact &= !index.mayHaveValue(fieldHash, operations.getValueHash(position, fieldIndex));
        }
      }
    }
    return new MutationCheck(
        refusal, conflicts == null ? JournalEntry.NO_CONFLICTS : conflicts.toByteArray(), isExact);
  }

  /** Checks {@code mutation} by the rules of feature level 1. */
  static MutationCheck checkWithInitialRules(
      Mutation mutation, HashedOperations operations, WriteView view, long ownHash, Hashes hashes) {
    PatientIndex index =
        view.getIndex().hasStampsAfter(0)
            ? view.getIndex()
            : PatientIndex.ofRecords(
                view.getImage(),
                mutation.operations(),
                mutation.baseVersion() != Mutation.NO_BASE_VERSION,
                hashes);
    return checkIndex(operations, mutation.baseVersion(), index, ownHash, _ -> false);
  }

  /** Checks {@code mutation} against the index of {@code view}, and its image if that is needed. */
  static MutationCheck checkPatient(
      Mutation mutation, HashedOperations operations, WriteView view, long ownHash, Hashes hashes) {
    long statedVersion = mutation.baseVersion();
    // A version above the patient's is from a history that a restore has lost.
    long baseVersion = statedVersion > view.getVersion() ? 0 : statedVersion;
    boolean hasSeenImport =
        statedVersion != Mutation.UNSEEN_PATIENT || !view.getIndex().hasRecords();
    boolean mayConflict =
        !hasSeenImport
            || (baseVersion != Mutation.NO_BASE_VERSION && baseVersion < view.getVersion());
    PatientIndex index = view.getIndex();
    MutationCheck check =
        checkIndex(
            operations,
            mayConflict ? baseVersion : Mutation.NO_BASE_VERSION,
            index,
            ownHash,
            _ -> false);
    if (check.isExact
        && hasSeenImport
        && index.hasAllRecords()
        && (!mayConflict || index.hasStampsAfter(baseVersion))) {
      return check;
    }
    PatientImage image = view.getImage();
    PatientIndex statuses = PatientIndex.ofRecords(image, mutation.operations(), false, hashes);
    ConflictFinder finder = new ConflictFinder(image, hashes, baseVersion, hasSeenImport, ownHash);
    Set<Long> unseenDeletions = finder.findUnseenDeletions(mutation.operations());
    LongPredicate mayRecreate = recordHash -> !unseenDeletions.contains(recordHash);
    return new MutationCheck(
        checkIndex(operations, Mutation.NO_BASE_VERSION, statuses, ownHash, mayRecreate).refusal,
        mayConflict ? finder.findPushConflicts(mutation.operations()) : JournalEntry.NO_CONFLICTS,
        true);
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
