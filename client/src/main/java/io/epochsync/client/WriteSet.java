package io.epochsync.client;

import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The fields that an edit writes, and the records that it deletes. */
final class WriteSet {
  private final Map<String, Set<String>> fieldsByRecord = new HashMap<>();
  private final Set<String> deletedRecords = new HashSet<>();

  WriteSet(Edit edit) {
    for (Operation operation : edit.operations()) {
      Set<String> fields =
          fieldsByRecord.computeIfAbsent(operation.record(), unused -> new HashSet<>());
      operation.set().forEach(field -> fields.add(field.name()));
      fields.addAll(operation.unset());
      if (operation.kind() == Operation.Kind.DELETE) {
        deletedRecords.add(operation.record());
      }
    }
  }

  boolean overlaps(Operations operations) {
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      Set<String> fields = fieldsByRecord.get(scanner.getRecord());
      if (fields == null) {
        continue;
      }
      if (scanner.getKind() == Operation.Kind.DELETE
          || deletedRecords.contains(scanner.getRecord())) {
        return true;
      }
      while (scanner.nextField()) {
        if (fields.contains(scanner.getFieldName())) {
          return true;
        }
      }
    }
    return false;
  }
}
