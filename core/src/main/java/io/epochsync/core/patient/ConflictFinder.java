package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds what operations would replace although their author has not seen it: a field with another
 * value, or a record that they delete, which changed after {@code baseVersion}.
 *
 * @param hasSeenImport false if the records of version 0 count as changes too
 * @param ownHash the author whose changes count as seen, or {@link #NO_AUTHOR}
 */
public record ConflictFinder(
    PatientImage image, Hashes hashes, long baseVersion, boolean hasSeenImport, long ownHash) {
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

  /** Returns the hashes of the named records that were deleted without the author's knowledge. */
  public Set<Long> findUnseenDeletions(Operations operations) {
    Set<Long> recordHashes = new HashSet<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      RecordState record = image.getRecord(scanner.getRecord());
      if (record.status == RecordStatus.DELETED && !hasSeenDeletion(getHistory(record))) {
        recordHashes.add(HashedOperations.hashRecord(hashes, operations, scanner));
      }
    }
    return recordHashes;
  }

  private boolean hasSeenDeletion(RecordHistory history) {
    long deletionVersion =
        history.getDeletionVersion() == 0
            ? image.getUnstampedVersionBound()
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
      RecordState record = image.getRecord(scanner.getRecord());
      RecordHistory history = getHistory(record);
      RecordContent content = record.content;
      boolean isLive = content != null;
      boolean changesExistence =
          scanner.getKind() == Operation.Kind.DELETE ? isLive : isRelease && !isLive;
      boolean isUnseenImport = !hasSeenImport && isLive && history.getDefaultStamp().version() == 0;
      conflictingOperations.set(
          operationIndex,
          changesExistence && (isUnseenImport || history.getRecordVersion(ownHash) > baseVersion));
      boolean wasRecreated = isRelease && history.getDeletionVersion() > baseVersion;
      for (; scanner.nextField(); fieldCount++) {
        if (content != null && !content.hasValue(scanner)) {
          boolean isSet = content.getFieldBytes(scanner) > 0;
          Stamp stamp =
              history.getFieldStamp(
                  HashedOperations.hashField(hashes, recordHash, operations, scanner), isSet);
          if (wasRecreated
              || (isUnseenImport && isSet && stamp.version() == 0)
              || stamp.getForeignVersion(ownHash) > baseVersion) {
            bits.set(fieldCount);
          }
        }
      }
    }
    int firstRecordBit = fieldCount;
    conflictingOperations.stream().forEach(index -> bits.set(firstRecordBit + index));
    return bits.toByteArray();
  }

  private static RecordHistory getHistory(RecordState record) {
    return record.history == null ? new RecordHistory() : record.history;
  }
}
