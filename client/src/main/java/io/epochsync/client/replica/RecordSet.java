package io.epochsync.client.replica;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records of one patient, and the effect of each operation on them. Not thread-safe. */
public final class RecordSet {
  private final Map<String, Map<String, Field>> fieldsByRecord = new LinkedHashMap<>();
  private final Predicate<String> recordFilter;

  public RecordSet() {
    this(record -> true);
  }

  /** Creates a set that skips the operations on records which {@code recordFilter} refuses. */
  public RecordSet(Predicate<String> recordFilter) {
    this.recordFilter = recordFilter;
  }

  /** Applies {@code operations}: a create merges fields, and an update needs an existing record. */
  public void apply(Operations operations) {
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      if (scanner.getKind() == Operation.Kind.DELETE || !recordFilter.test(record)) {
        fieldsByRecord.remove(record);
        continue;
      }
      Map<String, Field> fields =
          scanner.getKind() == Operation.Kind.CREATE
              ? fieldsByRecord.computeIfAbsent(record, unused -> new LinkedHashMap<>())
              : fieldsByRecord.get(record);
      while (fields != null && scanner.nextField()) {
        String name = scanner.getFieldName();
        if (scanner.isUnset()) {
          fields.remove(name);
        } else {
          fields.put(name, new Field(name, scanner.getJson()));
        }
      }
    }
  }

  /** Returns a mutable copy of the IDs of the records. */
  public Set<String> listRecords() {
    return new HashSet<>(fieldsByRecord.keySet());
  }

  public @Nullable Field findField(String record, String name) {
    return fieldsByRecord.getOrDefault(record, Collections.emptyMap()).get(name);
  }

  public void removeRecords(Predicate<String> isRemoved) {
    fieldsByRecord.keySet().removeIf(isRemoved);
  }

  /**
   * Passes {@code CREATE} operations that restore all records to {@code partConsumer}, in at least
   * one part. A part ends with the field that reaches {@code partBytes}.
   */
  public void encodeParts(int partBytes, Consumer<Operations> partConsumer) {
    List<Operation> operations = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<String, Map<String, Field>> record : fieldsByRecord.entrySet()) {
      List<Field> fields = new ArrayList<>();
      for (Field field : record.getValue().values()) {
        if (byteCount >= partBytes) {
          operations.add(createRecord(record.getKey(), fields));
          partConsumer.accept(Operations.encode(operations));
          operations = new ArrayList<>();
          fields = new ArrayList<>();
          byteCount = 0;
        }
        fields.add(field);
        byteCount += field.name().length() + field.json().length;
      }
      operations.add(createRecord(record.getKey(), fields));
    }
    partConsumer.accept(Operations.encode(operations));
  }

  private static Operation createRecord(String record, List<Field> fields) {
    return new Operation(Operation.Kind.CREATE, record, fields, Collections.emptyList());
  }

  /** Returns a snapshot of the JSON text of each value, sorted by record ID and field name. */
  public Map<String, Map<String, String>> toJsonValues() {
    Map<String, Map<String, String>> records = new TreeMap<>();
    fieldsByRecord.forEach(
        (record, fields) -> {
          Map<String, String> values = new TreeMap<>();
          fields.forEach((name, field) -> values.put(name, field.getJsonText()));
          records.put(record, Collections.unmodifiableMap(values));
        });
    return Collections.unmodifiableMap(records);
  }
}
