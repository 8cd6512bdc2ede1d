package io.epochsync.client;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Compares an applied write with the data of a page, which has no keys. A difference only calls for
 * a status call, because the server normalizes values and later changes replace them.
 */
final class WriteMatcher {
  private WriteMatcher() {}

  /** Returns whether both have the same operations, in any order of their fields. */
  static boolean hasSameOperations(Operations change, Operations write) {
    return change.equals(write) || normalizeOperations(change).equals(normalizeOperations(write));
  }

  /** Returns whether {@code write} would change nothing in {@code records}, which are JSON text. */
  static boolean isReflectedIn(Map<String, Map<String, String>> records, Operations write) {
    for (Operation operation : write.decode()) {
      Map<String, String> values = records.get(operation.record());
      if (values == null
          || operation.kind() == Operation.Kind.DELETE
          || !values.entrySet().containsAll(indexValues(operation).entrySet())
          || !Collections.disjoint(values.keySet(), operation.unset())) {
        return false;
      }
    }
    return true;
  }

  private static List<List<Object>> normalizeOperations(Operations operations) {
    List<List<Object>> normalized = new ArrayList<>();
    for (Operation operation : operations.decode()) {
      normalized.add(
          Arrays.asList(
              operation.kind(),
              operation.record(),
              indexValues(operation),
              new HashSet<>(operation.unset())));
    }
    return normalized;
  }

  private static Map<String, String> indexValues(Operation operation) {
    Map<String, String> values = new HashMap<>();
    for (Field field : operation.set()) {
      values.put(field.name(), field.getJsonText());
    }
    return values;
  }
}
