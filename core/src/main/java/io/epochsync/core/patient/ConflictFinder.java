package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.BitSet;
import java.util.List;

/**
 * Finds what operations would replace although their author has not seen it: a field with another
 * value, or a record that they delete, which changed after {@code baseVersion}.
 *
 * @param ownHash the author whose changes count as seen, or {@link #NO_AUTHOR}
 */
public record ConflictFinder(PatientImage image, Hashes hashes, long baseVersion, long ownHash) {
  /** Makes the changes of every author conflict. */
  public static final long NO_AUTHOR = 0;

  /** Returns the {@link ConflictBits} of a pushed mutation. */
  public byte[] findPushConflicts(Operations operations) {
    return findConflicts(operations, false);
  }

  /** Also finds the deletes that a release would undo, because it recreates missing records. */
  public List<MutationResult.Conflict> findReleaseConflicts(Operations operations) {
    return ConflictBits.listConflicts(operations, findConflicts(operations, true));
  }

  /** Returns whether the author knows that the deleted record is deleted. */
  public boolean hasSeenDeletion(long recordHash) {
    RecordHistory history = image.getLedger().getHistory(recordHash);
    long deletionVersion =
        history.getDeletionVersion() == 0
            ? image.getLedger().getUnstampedVersionBound(image.getVersion())
            : history.getDeletionVersion();
    return deletionVersion <= baseVersion || history.isLastWriter(ownHash);
  }

  private byte[] findConflicts(Operations operations, boolean isRelease) {
    BitSet bits = new BitSet();
    BitSet conflictingOperations = new BitSet();
    int fieldCount = 0;
    int operationIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); operationIndex++) {
      long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
      RecordHistory history = image.getLedger().getHistory(recordHash);
      boolean isLive = image.getRecords().contains(scanner.getRecord());
      boolean changesExistence =
          scanner.getKind() == Operation.Kind.DELETE ? isLive : isRelease && !isLive;
      conflictingOperations.set(
          operationIndex, changesExistence && history.getRecordVersion(ownHash) > baseVersion);
      boolean wasRecreated = isRelease && history.getDeletionVersion() > baseVersion;
      for (; scanner.nextField(); fieldCount++) {
        long fieldHash = HashedOperations.hashField(hashes, recordHash, operations, scanner);
        bits.set(
            fieldCount,
            isLive
                && (wasRecreated || history.getFieldVersion(fieldHash, ownHash) > baseVersion)
                && !image.getRecords().hasValue(scanner));
      }
    }
    int firstRecordBit = fieldCount;
    conflictingOperations.stream().forEach(index -> bits.set(firstRecordBit + index));
    return bits.toByteArray();
  }
}
