package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictBits;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordHistory;
import io.epochsync.core.patient.RecordState;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.core.patient.Stamp;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflicts of a release that was logged at feature level 2.
 *
 * <p>Every replica replays released logs with these rules, so they must not change.
 */
final class LegacyConflicts {
  private LegacyConflicts() {}

  /**
   * Returns the conflicts of {@code held} with changes after both its base and {@code seenVersion}.
   */
  static List<MutationResult.Conflict> findConflicts(
      PatientImage image, HeldMutation held, @Nullable Long seenVersion, Hashes hashes) {
    boolean isAdmission = held.baseVersion() == Mutation.UNSEEN_PATIENT;
    long baseVersion =
        Math.max(seenVersion == null ? 0 : seenVersion, isAdmission ? 0 : held.baseVersion());
    boolean hasSeenImport = seenVersion != null || !isAdmission;
    Operations operations = held.operations();
    BitSet bits = new BitSet();
    BitSet conflictingOperations = new BitSet();
    int fieldCount = 0;
    int operationIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); operationIndex++) {
      long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
      RecordState record = image.getRecord(scanner.getRecord());
      RecordHistory history = record.getHistory();
      RecordContent content = record.getContent();
      boolean isLive = content != null;
      boolean changesExistence = (scanner.getKind() == Operation.Kind.DELETE) == isLive;
      boolean isUnseenImport = !hasSeenImport && isLive && history.getDefaultStamp().version() == 0;
      conflictingOperations.set(
          operationIndex,
          changesExistence
              && (isUnseenImport
                  || history.getRecordVersion(SeenVersions.NO_AUTHOR) > baseVersion));
      for (; scanner.nextField(); fieldCount++) {
        if (content != null && !content.hasValue(scanner)) {
          boolean isSet = content.getFieldBytes(scanner) > 0;
          Stamp stamp =
              history.getFieldStamp(
                  HashedOperations.hashField(hashes, recordHash, operations, scanner), isSet);
          bits.set(
              fieldCount,
              history.getDeletionVersion() > baseVersion
                  || (isUnseenImport && isSet && stamp.version() == 0)
                  || stamp.version() > baseVersion);
        }
      }
    }
    int firstRecordBit = fieldCount;
    conflictingOperations.stream().forEach(index -> bits.set(firstRecordBit + index));
    return ConflictBits.listConflicts(operations, bits.toByteArray());
  }
}
