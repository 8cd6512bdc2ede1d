package io.epochsync.core.patient;

import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The live records of a patient, in ID order. It applies operations exactly as a client does. */
public final class RecordSet {
  private final NavigableMap<String, RecordContent> records = new TreeMap<>();
  private long byteCount;
  private int largestRecordBytes;

  /** Consecutive records, as {@code CREATE} operations, and the ID after which more follow. */
  public record Chunk(Operations records, @Nullable String resumeAfter) {}

  public boolean contains(String record) {
    return records.containsKey(record);
  }

  public Set<String> getRecordIds() {
    return records.keySet();
  }

  /** Returns a {@code CREATE} operation for each live record among {@code recordIds}. */
  public Operations encodeRecords(Collection<String> recordIds) {
    return RecordContent.encodeCreations(
        recordIds.stream().map(records::get).filter(Objects::nonNull).toList());
  }

  /**
   * Returns whether the field at which {@code scanner} stands would leave its live record as it is.
   */
  boolean hasValue(OperationScanner scanner) {
    return Objects.requireNonNull(records.get(scanner.getRecord())).hasValue(scanner);
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the largest size that any record has had in this set. */
  public int getLargestRecordBytes() {
    return largestRecordBytes;
  }

  /** Fills an empty set from {@code creations}, which names each record and field once. */
  void load(Operations creations) {
    RecordContent.splitCreations(creations).forEach(this::addRecord);
  }

  private void addRecord(RecordContent content) {
    records.put(content.getRecord(), content);
    addBytes(content);
  }

  private void addBytes(RecordContent content) {
    byteCount += content.getByteCount();
    largestRecordBytes = Math.max(largestRecordBytes, content.getByteCount());
  }

  void removeRecord(String record) {
    RecordContent content = records.remove(record);
    byteCount -= content == null ? 0 : content.getByteCount();
  }

  void applyOperations(Operations operations) {
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      if (scanner.getKind() == Operation.Kind.DELETE) {
        removeRecord(record);
      } else if (scanner.getKind() == Operation.Kind.CREATE && !contains(record)) {
        addRecord(new RecordContent(record));
      }
      RecordContent content = records.get(record);
      if (content != null) {
        byteCount -= content.getByteCount();
        content.applyFields(scanner);
        addBytes(content);
      }
    }
  }

  /** Returns which size limit applying {@code operations} would exceed, or null if none. */
  public @Nullable String findExceededLimit(Operations operations) {
    RecordSet touched = new RecordSet();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      RecordContent content = records.get(scanner.getRecord());
      if (content != null && !touched.contains(content.getRecord())) {
        touched.addRecord(new RecordContent(content));
      }
    }
    long untouchedBytes = byteCount - touched.byteCount;
    touched.applyOperations(operations);
    int recordBytes =
        touched.records.values().stream().mapToInt(RecordContent::getByteCount).max().orElse(0);
    if (recordBytes > Limits.MAX_RECORD_BYTES) {
      return "a record would have "
          + recordBytes
          + " bytes; the limit is "
          + Limits.MAX_RECORD_BYTES;
    }
    long patientBytes = untouchedBytes + touched.byteCount;
    return patientBytes > Limits.MAX_PATIENT_BYTES
        ? "the patient would have "
            + patientBytes
            + " bytes; the limit is "
            + Limits.MAX_PATIENT_BYTES
        : null;
  }

  public Operations encodeAll() {
    return encodeChunk("", Long.MAX_VALUE).records();
  }

  /**
   * Returns at least one of the records after ID {@code after}, and more up to {@code maxBytes}.
   */
  public Chunk encodeChunk(String after, long maxBytes) {
    List<RecordContent> contents = new ArrayList<>();
    String lastRecord = after;
    long chunkBytes = 0;
    for (Map.Entry<String, RecordContent> entry : records.tailMap(after, false).entrySet()) {
      chunkBytes += entry.getValue().getByteCount();
      if (chunkBytes > maxBytes && !contents.isEmpty()) {
        return new Chunk(RecordContent.encodeCreations(contents), lastRecord);
      }
      contents.add(entry.getValue());
      lastRecord = entry.getKey();
    }
    return new Chunk(RecordContent.encodeCreations(contents), null);
  }
}
