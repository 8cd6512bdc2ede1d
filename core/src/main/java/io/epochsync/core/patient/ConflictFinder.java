package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the operations of one write would replace although their author has not seen it: a
 * field with another value, or the deletion of a record. Not thread-safe.
 */
public final class ConflictFinder {
  /** Copying this many bytes takes about as long as checking one field. */
  private static final int BYTES_PER_SCAN_COST = 256;

  private final Operations operations;
  private final Function<String, RecordState> records;
  private final long unstampedVersionBound;
  private final Hashes hashes;
  private final SeenVersions seen;
  private final int maxUnnamedCount;
  private final BinaryOperator<Finding> selector;
  private final Map<MutationResult.Conflict, Long> versionsByConflict = new LinkedHashMap<>();

  /** By record, one finding for the unnamed fields beyond {@link #maxUnnamedCount}. */
  private final Map<String, Finding> mergedFindings = new LinkedHashMap<>();

  private final Set<Long> unseenDeletions = new HashSet<>();
  private final BitSet fieldBits = new BitSet();
  private final BitSet operationBits = new BitSet();
  private final Map<Long, UnseenFields> unseenFieldsByRecord = new HashMap<>();
  private final Map<Long, Integer> maxFieldCounts = new HashMap<>();
  private int unnamedCount;
  private int fieldCount;
  private long scanCost;

  /**
   * An unseen change, made at {@code version}. Without a field, it is a record's deletion, or the
   * removal of a field from a record that conflicts as a whole.
   */
  public record Finding(MutationResult.Conflict conflict, long version) {}

  /**
   * The fields of one record that have an unseen change.
   *
   * @param fieldHashes all of them, or one more than any operation on the record names
   * @param unreported by field hash, those that every operation so far has named
   */
  private record UnseenFields(Set<Long> fieldHashes, Map<Long, Finding> unreported) {}

  /** Checks {@code operations} against {@code image}. It can miss. */
  public ConflictFinder(
      PatientImage image, Operations operations, SeenVersions seen, Hashes hashes) {
    this(
        image::getRecord,
        image.getUnstampedVersionBound(),
        operations,
        seen,
        hashes,
        0,
        (first, _) -> first);
  }

  /**
   * A small write can meet millions of fields that it does not name. Beyond {@code maxUnnamedCount}
   * of those, {@code selector} keeps one finding for each record.
   */
  ConflictFinder(
      Function<String, RecordState> records,
      long unstampedVersionBound,
      Operations operations,
      SeenVersions seen,
      Hashes hashes,
      int maxUnnamedCount,
      BinaryOperator<Finding> selector) {
    this.operations = operations;
    this.maxUnnamedCount = maxUnnamedCount;
    this.selector = selector;
    this.records = records;
    this.unstampedVersionBound = unstampedVersionBound;
    this.hashes = hashes;
    this.seen = seen;
    int operationIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); operationIndex++) {
      checkOperation(scanner, operationIndex);
    }
  }

  /** Returns the operations whose check finds every unseen change of the whole {@code records}. */
  public static Operations createEmptyUpdates(List<String> records) {
    return Operations.encode(records.stream().map(record -> Operation.update(record)).toList());
  }

  public boolean hasFindings() {
    return !versionsByConflict.isEmpty() || !mergedFindings.isEmpty();
  }

  /** Returns the work for fields that the operations do not name, in units of one small field. */
  public long getScanCost() {
    return scanCost;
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
    return Stream.concat(
            versionsByConflict.entrySet().stream()
                .map(entry -> new Finding(entry.getKey(), entry.getValue())),
            mergedFindings.values().stream())
        .toList();
  }

  private void checkOperation(OperationScanner scanner, int operationIndex) {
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
      if (content != null && !content.hasValue(scanner)) {
        Finding finding =
            checkField(scanner, recordHash, fieldHash, history, content.getFieldBytes(scanner) > 0);
        if (finding != null) {
          addFinding(finding);
          fieldBits.set(fieldCount);
        }
      }
    }
    if (content != null && (isDelete || seen.isWholeRecord(recordHash))) {
      checkUnnamedFields(
          unseenFieldsByRecord.computeIfAbsent(
              recordHash, _ -> findUnseenFields(content, recordHash, history, checkedFields)),
          checkedFields,
          operationIndex);
    }
  }

  /** Apart from reporting each field once, it takes time in proportion to {@code namedFields}. */
  private void checkUnnamedFields(UnseenFields unseen, Set<Long> namedFields, int operationIndex) {
    if (unseen.fieldHashes.size() > namedFields.size()
        || !namedFields.containsAll(unseen.fieldHashes)) {
      operationBits.set(operationIndex);
    }
    for (var entries = unseen.unreported.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, Finding> entry = entries.next();
      if (!namedFields.contains(entry.getKey())) {
        addUnnamedFinding(entry.getValue());
        entries.remove();
      }
    }
  }

  /** Reports the fields outside {@code namedFields} at once, so that they need no memory. */
  private UnseenFields findUnseenFields(
      RecordContent content, long recordHash, RecordHistory history, Set<Long> namedFields) {
    UnseenFields unseen = new UnseenFields(new HashSet<>(), new LinkedHashMap<>());
    visitUnseenFields(
        content,
        recordHash,
        history,
        (fieldHash, finding) -> {
          if (unseen.fieldHashes.size() <= getMaxFieldCount(recordHash)) {
            unseen.fieldHashes.add(fieldHash);
          }
          if (namedFields.contains(fieldHash)) {
            unseen.unreported.put(fieldHash, finding);
          } else {
            addUnnamedFinding(finding);
          }
        });
    return unseen;
  }

  /** Returns the number of fields of the largest operation on a record of this write. */
  private int getMaxFieldCount(long recordHash) {
    if (maxFieldCounts.isEmpty()) {
      for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
        long hash = HashedOperations.hashRecord(hashes, operations, scanner);
        int count = 0;
        while (scanner.nextField()) {
          count++;
        }
        maxFieldCounts.merge(hash, count, Math::max);
      }
    }
    return Objects.requireNonNull(maxFieldCounts.get(recordHash));
  }

  private void visitUnseenFields(
      RecordContent content,
      long recordHash,
      RecordHistory history,
      BiConsumer<Long, Finding> visitor) {
    // Only the hash of a removed field's name is stored, so its conflict names the record.
    MutationResult.Conflict removal = new MutationResult.Conflict(content.getRecord(), null);
    Map<Long, Finding> removed = new LinkedHashMap<>();
    scanCost += history.getFieldStampCount();
    history.visitFieldStamps(
        (fieldHash, stamp, _) -> {
          long version = stamp.getForeignVersion(seen.getOwnHash());
          if (version > Math.max(0, seen.getFieldVersion(recordHash, fieldHash))) {
            removed.put(fieldHash, new Finding(removal, version));
          }
        });

    if (!removed.isEmpty()
        || history.getDefaultStamp().getForeignVersion(seen.getOwnHash())
            > seen.getLowestVersion()) {
      scanCost += content.getByteCount() / BYTES_PER_SCAN_COST;
      Operations current = RecordContent.encodeCreations(List.of(content));
      OperationScanner fields = current.scan();
      for (fields.nextOperation(); fields.nextField(); scanCost++) {
        long fieldHash = HashedOperations.hashField(hashes, recordHash, current, fields);
        removed.remove(fieldHash);
        Finding finding = checkField(fields, recordHash, fieldHash, history, true);
        if (finding != null) {
          visitor.accept(fieldHash, finding);
        }
      }
    }
    if (seen.isWholeRecord(recordHash)) {
      removed.forEach(visitor);
    }
  }

  private void addUnnamedFinding(Finding finding) {
    if (unnamedCount < maxUnnamedCount) {
      int previousCount = versionsByConflict.size();
      addFinding(finding);
      unnamedCount += versionsByConflict.size() - previousCount;
    } else {
      String record = finding.conflict.record();
      mergedFindings.merge(
          record,
          new Finding(new MutationResult.Conflict(record, null), finding.version),
          selector);
    }
  }

  private void addFinding(Finding finding) {
    versionsByConflict.merge(finding.conflict, finding.version, Math::max);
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

  /** Returns the unseen change of the field at {@code scanner}, or null. */
  private @Nullable Finding checkField(
      OperationScanner scanner,
      long recordHash,
      long fieldHash,
      RecordHistory history,
      boolean isSet) {
    Stamp stamp = history.getFieldStamp(fieldHash, isSet);
    long version = stamp.getForeignVersion(seen.getOwnHash());
    boolean isImported = isSet && stamp.version() == 0;
    if (version <= seen.getFieldVersion(recordHash, fieldHash) || (version == 0 && !isImported)) {
      return null;
    }
    return new Finding(
        new MutationResult.Conflict(scanner.getRecord(), scanner.getFieldName()), version);
  }
}
