package io.epochsync.core.patient;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The live records of a patient, in ID order. It applies operations exactly as a client does. */
public final class RecordSet {
  private final NavigableMap<String, Content> records = new TreeMap<>();
  private long byteCount;

  /**
   * One record. It stays encoded until it changes, which most records of a patient never do. Its
   * size is the length of its ID, field names and values without their quotes.
   */
  private static final class Content {
    final String record;
    private final Map<String, Field> fields = new LinkedHashMap<>();
    private @Nullable Operations unchanged;
    int byteCount;

    Content(String record) {
      this.record = record;
      byteCount = record.length();
    }

    Content(Operations creation) {
      OperationScanner scanner = creation.scan();
      scanner.nextOperation();
      record = scanner.getRecord();
      unchanged = creation;
      byteCount = record.length();
      while (scanner.nextField()) {
        byteCount += scanner.getNameLength() + scanner.getValueLength();
      }
    }

    void apply(Operation operation) {
      if (unchanged != null) {
        unchanged.decode().getFirst().set().forEach(field -> fields.put(field.name(), field));
        unchanged = null;
      }
      for (Field field : operation.set()) {
        byteCount += getSize(field) - getSize(fields.put(field.name(), field));
      }
      for (String name : operation.unset()) {
        byteCount -= getSize(fields.remove(name));
      }
    }

    Operations encode() {
      return unchanged != null
          ? unchanged
          : Operations.of(
              new Operation(
                  Operation.Kind.CREATE, record, List.copyOf(fields.values()), List.of()));
    }

    private static int getSize(@Nullable Field field) {
      return field == null
          ? 0
          : field.name().getBytes(StandardCharsets.UTF_8).length
              + field.json().length
              - (field.json()[0] == '"' ? 2 : 0);
    }
  }

  /** Consecutive records, as {@code CREATE} operations, and the ID after which more follow. */
  public record Chunk(Operations records, @Nullable String resumeAfter) {}

  public boolean contains(String record) {
    return records.containsKey(record);
  }

  public Set<String> getRecordIds() {
    return records.keySet();
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getLargestRecordBytes() {
    return records.values().stream().mapToInt(content -> content.byteCount).max().orElse(0);
  }

  /** Fills an empty set from {@code creations}, which names each record and field once. */
  void load(Operations creations) {
    for (Operations creation : creations.split()) {
      addRecord(new Content(creation));
    }
  }

  private void addRecord(Content content) {
    records.put(content.record, content);
    byteCount += content.byteCount;
  }

  public void apply(Operation operation) {
    Content content = records.get(operation.record());
    byteCount -= content == null ? 0 : content.byteCount;
    if (operation.kind() == Operation.Kind.DELETE) {
      records.remove(operation.record());
      return;
    }
    if (content == null) {
      if (operation.kind() == Operation.Kind.UPDATE) {
        return;
      }
      content = new Content(operation.record());
      records.put(operation.record(), content);
    }
    content.apply(operation);
    byteCount += content.byteCount;
  }

  /** Returns which size limit applying {@code operations} would exceed, or null if none. */
  public @Nullable String findExceededLimit(Operations operations) {
    List<Operation> decoded = operations.decode();
    RecordSet touched = new RecordSet();
    for (Operation operation : decoded) {
      Content content = records.get(operation.record());
      if (content != null && !touched.contains(operation.record())) {
        touched.addRecord(new Content(content.encode()));
      }
    }
    long untouchedBytes = byteCount - touched.byteCount;
    decoded.forEach(touched::apply);
    if (touched.getLargestRecordBytes() > Limits.MAX_RECORD_BYTES) {
      return "a record would have "
          + touched.getLargestRecordBytes()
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
    List<Operations> operations = new ArrayList<>();
    String lastRecord = after;
    long chunkBytes = 0;
    for (Map.Entry<String, Content> entry : records.tailMap(after, false).entrySet()) {
      chunkBytes += entry.getValue().byteCount;
      if (chunkBytes > maxBytes && !operations.isEmpty()) {
        return new Chunk(Operations.concatenate(operations), lastRecord);
      }
      operations.add(entry.getValue().encode());
      lastRecord = entry.getKey();
    }
    return new Chunk(Operations.concatenate(operations), null);
  }
}
