package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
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
  private long version;

  /** Copies {@code recordIds} from {@code image}. It can miss. */
  public RecordDraft(PatientImage image, Set<String> recordIds, Hashes hashes) {
    this.hashes = hashes;
    image.loadRecords(recordIds);
    byte[] encoded = RecordRange.encode(recordIds.stream().map(image::getRecord).toList());
    range = RecordRange.decode(new ByteReader(encoded), PatientImage.Scope.RECORDS_AND_LEDGER);
    unstampedVersionBound = image.getUnstampedVersionBound();
    version = image.getVersion();
    initialBytes = range.byteCount;
  }

  public long getVersion() {
    return version;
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
   * Applies {@code operations} as the next version. Returns them as applied: an update of a record
   * that does not exist creates it.
   */
  public Operations applyOperations(Operations operations, long authorHash, long timeMillis) {
    version++;
    List<Operation> applied = new ArrayList<>();
    for (Operation operation : operations.decode()) {
      boolean recreates =
          operation.kind() == Operation.Kind.UPDATE
              && range.getOrCreateRecord(operation.record()).status != RecordStatus.LIVE;
      applied.add(
          recreates
              ? new Operation(
                  Operation.Kind.CREATE, operation.record(), operation.set(), operation.unset())
              : operation);
      range.applyEntry(
          new JournalEntry(
              JournalEntry.Kind.RELEASED,
              PackedKey.of(""),
              version,
              authorHash,
              JournalEntry.NO_CONFLICTS,
              Operations.of(applied.getLast()),
              null,
              timeMillis,
              0,
              "",
              null),
          hashes);
    }
    return Operations.encode(applied);
  }

  /**
   * Returns which size limit {@code image} would exceed with the writes so far, or null. It can
   * miss.
   */
  public @Nullable String findExceededLimit(PatientImage image) {
    int recordBytes =
        range.records.values().stream().mapToInt(RecordState::getByteCount).max().orElse(0);
    return image.runSizeCheck(
        patientBytes ->
            SizeCheck.describeExcess(recordBytes, patientBytes + range.byteCount - initialBytes));
  }

  /** Returns a {@code CREATE} operation for each live record. */
  public Operations encodeRecords() {
    return RecordRange.encodeCreations(range.records.values());
  }
}
