package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** A copy of some records of a patient, on which writes can be tried. Not thread-safe. */
public final class RecordDraft {
  private final RecordRange range;
  private final long unstampedVersionBound;
  private final Hashes hashes;
  private final long initialBytes;

  /** The largest of some records after writes, and the bytes that those add to the patient. */
  public record Growth(int largestRecordBytes, long addedBytes) {
    public static final Growth NONE = new Growth(0, 0);

    /** Returns the growth of these records and those of {@code other}. */
    public Growth addGrowth(Growth other) {
      return new Growth(
          Math.max(largestRecordBytes, other.largestRecordBytes), addedBytes + other.addedBytes);
    }

    /** Returns which size limit {@code image} would exceed, or null. It can miss. */
    public @Nullable String findExceededLimit(PatientImage image) {
      return image.runSizeCheck(
          patientBytes -> SizeCheck.describeExcess(largestRecordBytes, patientBytes + addedBytes));
    }
  }

  /** Copies {@code recordIds} from {@code image}. It can miss. */
  public RecordDraft(PatientImage image, Set<String> recordIds, Hashes hashes) {
    this.hashes = hashes;
    image.loadRecords(recordIds);
    byte[] encoded = RecordRange.encode(recordIds.stream().map(image::getRecord).toList());
    range = RecordRange.decode(new ByteReader(encoded), PatientImage.Scope.RECORDS_AND_LEDGER);
    unstampedVersionBound = image.getUnstampedVersionBound();
    initialBytes = range.byteCount;
  }

  /**
   * Beyond {@code maxUnnamedCount} fields that the operations do not name, {@code selector} keeps
   * one finding for each record.
   */
  public List<ConflictFinder.Finding> findConflicts(
      Operations operations,
      SeenVersions seen,
      int maxUnnamedCount,
      BinaryOperator<ConflictFinder.Finding> selector) {
    return new ConflictFinder(
            range::getOrCreateRecord,
            unstampedVersionBound,
            operations,
            seen,
            hashes,
            maxUnnamedCount,
            selector)
        .listFindings();
  }

  /** Returns the failed {@code guards} of a write with {@code operations}. */
  public List<ConflictFinder.Finding> findViolations(List<Guard> guards, Operations operations) {
    return GuardCheck.listFindings(guards, operations, range::getOrCreateRecord, hashes);
  }

  /**
   * Applies {@code operations} as {@code version}. An update of a record that does not exist
   * creates it, and the result has a bit for each such operation.
   */
  public BitSet applyOperations(
      Operations operations, long version, long authorHash, long timeMillis) {
    BitSet recreations = new BitSet();
    int index = 0;
    for (Operation operation : operations.decode()) {
      boolean recreates =
          operation.kind() == Operation.Kind.UPDATE
              && range.getOrCreateRecord(operation.record()).status != RecordStatus.LIVE;
      recreations.set(index++, recreates);
      Operation applied =
          recreates
              ? new Operation(
                  Operation.Kind.CREATE, operation.record(), operation.set(), operation.unset())
              : operation;
      range.applyEntry(
          new JournalEntry(
              JournalEntry.Kind.RELEASED,
              PackedKey.of(""),
              version,
              authorHash,
              JournalEntry.NO_CONFLICTS,
              Operations.of(applied),
              null,
              timeMillis,
              0,
              "",
              null),
          hashes);
    }
    return recreations;
  }

  /** Returns what the writes so far have done to the sizes of the records. */
  public Growth measureGrowth() {
    return new Growth(
        range.records.values().stream().mapToInt(RecordState::getByteCount).max().orElse(0),
        range.byteCount - initialBytes);
  }

  /** Returns the {@code CREATE} operation of {@code record}, or null unless it is live. */
  public @Nullable Operations encodeRecord(String record) {
    RecordState state = range.getOrCreateRecord(record);
    return state.content == null ? null : RecordRange.encodeCreations(List.of(state));
  }
}
