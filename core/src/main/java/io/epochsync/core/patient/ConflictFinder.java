package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds what the operations of one write would replace although their author has not seen it: a
 * field with another value, or the deletion of a record. Not thread-safe.
 */
public final class ConflictFinder {
  private final Function<String, RecordState> records;
  private final long unstampedVersionBound;
  private final Hashes hashes;
  private final SeenVersions seen;
  private final Map<MutationResult.Conflict, Long> versionsByConflict = new LinkedHashMap<>();
  private final Set<Long> unseenDeletions = new HashSet<>();
  private final BitSet fieldBits = new BitSet();
  private final BitSet operationBits = new BitSet();
  private int fieldCount;

  /**
   * An unseen change, made at {@code version}. Without a field, it is a record's deletion, or the
   * removal of a field from a record that conflicts as a whole.
   */
  public record Finding(MutationResult.Conflict conflict, long version) {}

  /** Checks {@code operations} against {@code image}. It can miss. */
  public ConflictFinder(
      PatientImage image, Operations operations, SeenVersions seen, Hashes hashes) {
    this(image::getRecord, image.getUnstampedVersionBound(), operations, seen, hashes);
  }

  ConflictFinder(
      Function<String, RecordState> records,
      long unstampedVersionBound,
      Operations operations,
      SeenVersions seen,
      Hashes hashes) {
    this.records = records;
    this.unstampedVersionBound = unstampedVersionBound;
    this.hashes = hashes;
    this.seen = seen;
    int operationIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); operationIndex++) {
      checkOperation(operations, scanner, operationIndex);
    }
  }

  /** Returns the {@link ConflictBits} of the live records. */
  public byte[] encodeBits() {
    operationBits.stream().forEach(index -> fieldBits.set(fieldCount + index));
    return fieldBits.toByteArray();
  }

  /** Returns whether the record is deleted, and the author has not seen that. */
  public boolean hasUnseenDeletion(long recordHash) {
    return unseenDeletions.contains(recordHash);
  }

  List<Finding> listFindings() {
    return versionsByConflict.entrySet().stream()
        .map(entry -> new Finding(entry.getKey(), entry.getValue()))
        .toList();
  }

  private void checkOperation(Operations operations, OperationScanner scanner, int operationIndex) {
    long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
    RecordState record = records.apply(scanner.getRecord());
    RecordHistory history = record.getHistory();
    RecordContent content = record.content;
    boolean isDelete = scanner.getKind() == Operation.Kind.DELETE;
    if (!isDelete) {
      checkDeletion(record, recordHash, history, operationIndex);
    }
    Set<Long> checkedFields = new HashSet<>();
    for (; scanner.nextField(); fieldCount++) {
      long fieldHash = HashedOperations.hashField(hashes, recordHash, operations, scanner);
      checkedFields.add(fieldHash);
      if (content != null
          && !content.hasValue(scanner)
          && checkField(
              scanner, recordHash, fieldHash, history, content.getFieldBytes(scanner) > 0)) {
        fieldBits.set(fieldCount);
      }
    }
    if (content != null && (isDelete || seen.isWholeRecord(recordHash))) {
      Operations current = RecordContent.encodeCreations(List.of(content));
      OperationScanner fields = current.scan();
      for (fields.nextOperation(); fields.nextField(); ) {
        long fieldHash = HashedOperations.hashField(hashes, recordHash, current, fields);
        if (checkedFields.add(fieldHash)
            && checkField(fields, recordHash, fieldHash, history, true)) {
          operationBits.set(operationIndex);
        }
      }
      if (seen.isWholeRecord(recordHash)) {
        checkRemovedFields(record.id, recordHash, history, checkedFields, operationIndex);
      }
    }
  }

  /** Only the hash of a removed field's name is stored, so the conflict names its record. */
  private void checkRemovedFields(
      String record,
      long recordHash,
      RecordHistory history,
      Set<Long> checkedFields,
      int operationIndex) {
    history.visitFieldStamps(
        (fieldHash, stamp, _) -> {
          long version = stamp.getForeignVersion(seen.getOwnHash());
          if (!checkedFields.contains(fieldHash)
              && version > Math.max(0, seen.getFieldVersion(recordHash, fieldHash))) {
            operationBits.set(operationIndex);
            versionsByConflict.merge(new MutationResult.Conflict(record, null), version, Math::max);
          }
        });
  }

  /** A record's last deletion counts also after another writer has created the record again. */
  private void checkDeletion(
      RecordState record, long recordHash, RecordHistory history, int operationIndex) {
    long seenVersion = seen.getDeletionVersion(recordHash);
    long version = history.getDeletionVersion();
    long lastVersion = record.content == null ? history.getRecordVersion(seen.getOwnHash()) : 0;
    // A delete of an absent record holds no push, but a release must not undo it unreviewed.
    if (lastVersion > Math.max(0, seenVersion)) {
      versionsByConflict.put(new MutationResult.Conflict(record.id, null), lastVersion);
    }
    if (record.status == RecordStatus.DELETED) {
      version = version == 0 ? unstampedVersionBound : version;
      if (version <= seenVersion || history.isLastWriter(seen.getOwnHash())) {
        return;
      }
      unseenDeletions.add(recordHash);
    } else {
      long creationVersion = history.getDefaultStamp().getForeignVersion(seen.getOwnHash());
      if (Math.min(version, creationVersion) <= Math.max(0, seenVersion)) {
        return;
      }
      operationBits.set(operationIndex);
    }
    versionsByConflict.merge(new MutationResult.Conflict(record.id, null), version, Math::max);
  }

  /** Returns whether the field at {@code scanner} has an unseen change, and notes that. */
  private boolean checkField(
      OperationScanner scanner,
      long recordHash,
      long fieldHash,
      RecordHistory history,
      boolean isSet) {
    Stamp stamp = history.getFieldStamp(fieldHash, isSet);
    long version = stamp.getForeignVersion(seen.getOwnHash());
    boolean isImported = isSet && stamp.version() == 0;
    if (version <= seen.getFieldVersion(recordHash, fieldHash) || (version == 0 && !isImported)) {
      return false;
    }
    versionsByConflict.put(
        new MutationResult.Conflict(scanner.getRecord(), scanner.getFieldName()), version);
    return true;
  }
}
