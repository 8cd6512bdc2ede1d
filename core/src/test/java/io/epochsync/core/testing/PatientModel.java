package io.epochsync.core.testing;

import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.Map;
import java.util.TreeMap;

/** A patient's version and records, maintained without any production code. */
public final class PatientModel {
  private final Map<String, Map<String, String>> records = new TreeMap<>();
  private long version;

  public PatientModel(long version) {
    this.version = version;
  }

  /**
   * Returns operations with the effect that {@code operations} have if the server applies them: an
   * update is applied only to a live record, or by a release, which creates the record.
   */
  public static Operations convertUpdatesToCreates(Operations operations) {
    return Operations.encode(
        operations.decode().stream()
            .map(
                operation ->
                    operation.kind() == Operation.Kind.UPDATE
                        ? new Operation(
                            Operation.Kind.CREATE,
                            operation.record(),
                            operation.set(),
                            operation.unset())
                        : operation)
            .toList());
  }

  public long getVersion() {
    return version;
  }

  /** Returns the JSON text of each field, by record ID and field name. */
  public Map<String, Map<String, String>> getRecords() {
    return records;
  }

  /** Applies {@code operations} as the next version. */
  public void applyChange(Operations operations) {
    version++;
    applyOperations(operations);
  }

  public void applyOperations(Operations operations) {
    for (Operation operation : operations.decode()) {
      switch (operation.kind()) {
        case CREATE -> records.computeIfAbsent(operation.record(), _ -> new TreeMap<>());
        case DELETE -> records.remove(operation.record());
        case UPDATE -> {}
      }
      Map<String, String> fields = records.get(operation.record());
      if (fields != null) {
        operation.set().forEach(field -> fields.put(field.name(), field.getJsonText()));
        operation.unset().forEach(fields::remove);
      }
    }
  }
}
