package io.epochsync.server.policy;

import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a policy demands of the records whose IDs start with {@code recordPrefix}.
 *
 * @param roles by the guard that a user without any of them gets. An absent action needs no role.
 */
record WriteRule(
    String name,
    String recordPrefix,
    Map<Guard.Kind, Set<String>> roles,
    Map<String, FieldSchema> fields,
    @Nullable Lock lock) {
  /** A record is locked while its {@code field} has the value {@code json}. */
  record Lock(String field, String json) {}

  /**
   * Passes the guards of the operation on {@code record} to {@code consumer}. {@code scanner}
   * stands at that operation, and scans {@code bytes}.
   */
  void visitGuards(
      String record,
      byte[] bytes,
      OperationScanner scanner,
      Set<String> userRoles,
      Consumer<Guard> consumer) {
    // Only the home knows whether a create or an update meets a live record.
    if (scanner.getKind() == Operation.Kind.DELETE) {
      checkRoles(Guard.Kind.DELETE, record, userRoles, consumer);
    } else {
      checkRoles(Guard.Kind.CREATE, record, userRoles, consumer);
      checkRoles(Guard.Kind.UPDATE, record, userRoles, consumer);
    }
    while (!fields.isEmpty() && scanner.nextField() && !scanner.isUnset()) {
      String field = scanner.getFieldName();
      FieldSchema schema = fields.get(field);
      if (schema != null && !schema.matchesValue(bytes, scanner)) {
        consumer.accept(new Guard(Guard.Kind.FIELD, name, record, field, null));
      }
    }
    if (lock != null) {
      consumer.accept(new Guard(Guard.Kind.LOCK, name, record, lock.field, lock.json));
    }
  }

  private void checkRoles(
      Guard.Kind action, String record, Set<String> userRoles, Consumer<Guard> consumer) {
    Set<String> permittedRoles = roles.get(action);
    if (permittedRoles != null && Collections.disjoint(permittedRoles, userRoles)) {
      consumer.accept(Guard.of(action, name, record));
    }
  }
}
