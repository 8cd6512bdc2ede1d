package io.epochsync.bench.fault;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;

/**
 * One operation, or one record of a state, as a history stores it.
 *
 * @param set JSON text by field name; a long value is replaced by its length and checksum
 */
record RecordEdit(String record, boolean isDelete, Map<String, String> set, List<String> unset) {
  private static final int MAX_VALUE_BYTES = 48;

  static RecordEdit of(Operation operation) {
    Map<String, String> set = new HashMap<>();
    operation.set().forEach(field -> set.put(field.name(), abbreviateValue(field)));
    return new RecordEdit(
        operation.record(), operation.kind() == Operation.Kind.DELETE, set, operation.unset());
  }

  static List<RecordEdit> listEdits(Operations operations) {
    return operations.decode().stream().map(RecordEdit::of).toList();
  }

  /** Applies this edit to a map from record ID to fields. */
  void applyTo(Map<String, Map<String, String>> records) {
    if (isDelete) {
      records.remove(record);
    } else {
      Map<String, String> fields = records.computeIfAbsent(record, _ -> new HashMap<>());
      fields.putAll(set);
      unset.forEach(fields::remove);
    }
  }

  private static String abbreviateValue(Field field) {
    if (field.json().length <= MAX_VALUE_BYTES) {
      return field.getJsonText();
    }
    CRC32 checksum = new CRC32();
    checksum.update(field.json());
    return field.json().length + ":" + checksum.getValue();
  }
}
