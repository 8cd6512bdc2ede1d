package io.epochsync.core.patient;

import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the sizes that operations would give records, at a cost that depends only on them. */
public final class SizeCheck {
  private final Map<String, ChangedRecord> records = new HashMap<>();
  private long addedBytes;

  private static final class ChangedRecord {
    final Map<String, Integer> fieldBytes = new HashMap<>();
    @Nullable RecordContent content;

    /** 0 unless the record is live. */
    int byteCount;

    ChangedRecord(RecordState current) {
      content = current.content;
      byteCount = current.getByteCount();
    }

    void applyOperation(OperationScanner scanner) {
      if (scanner.getKind() == Operation.Kind.DELETE) {
        content = null;
        byteCount = 0;
        fieldBytes.clear();
      } else if (scanner.getKind() == Operation.Kind.CREATE && byteCount == 0) {
        byteCount = scanner.getRecordLength();
      }
      while (byteCount > 0 && scanner.nextField()) {
        int newBytes = scanner.isUnset() ? 0 : scanner.getNameLength() + scanner.getValueLength();
        Integer oldBytes = fieldBytes.put(scanner.getFieldName(), newBytes);
        if (oldBytes == null) {
          oldBytes = content == null ? 0 : content.getFieldBytes(scanner);
        }
        byteCount += newBytes - oldBytes;
      }
    }
  }

  /** {@code lookup} returns the current state of a record ID. */
  SizeCheck(Operations operations, Function<String, RecordState> lookup) {
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      ChangedRecord record =
          records.computeIfAbsent(scanner.getRecord(), id -> new ChangedRecord(lookup.apply(id)));
      addedBytes -= record.byteCount;
      record.applyOperation(scanner);
      addedBytes += record.byteCount;
    }
  }

  /** Returns whether a new patient with {@code records} would exceed a size limit. */
  public static boolean exceedsLimit(Operations records) {
    return new SizeCheck(records, RecordState::new).findExceededLimit(0) != null;
  }

  /** Returns which limit a patient of {@code currentBytes} would exceed, or null if none. */
  @Nullable String findExceededLimit(long currentBytes) {
    int recordBytes =
        records.values().stream().mapToInt(record -> record.byteCount).max().orElse(0);
    return describeExcess(recordBytes, currentBytes + addedBytes);
  }

  /** Returns which limit the largest record or the patient exceeds, or null if none. */
  static @Nullable String describeExcess(int recordBytes, long patientBytes) {
    if (recordBytes > Limits.MAX_RECORD_BYTES) {
      return "a record would have "
          + recordBytes
          + " bytes; the limit is "
          + Limits.MAX_RECORD_BYTES;
    }

    return patientBytes > Limits.MAX_PATIENT_BYTES
        ? "the patient would have "
            + patientBytes
            + " bytes; the limit is "
            + Limits.MAX_PATIENT_BYTES
        : null;
  }
}
