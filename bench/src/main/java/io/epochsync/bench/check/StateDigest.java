package io.epochsync.bench.check;

import io.epochsync.bench.evidence.Digests;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Folds operations into the digest of a patient's records, without their values. */
final class StateDigest {
  /** For each record, its hash under the empty name, and the hash of each field. */
  private final Map<String, Map<String, Long>> termsByRecord = new HashMap<>();

  private long digest;

  long getDigest() {
    return digest;
  }

  void applyOperations(Operations operations) {
    byte[] bytes = operations.getBytes();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      long recordHash = Digests.hashRecord(bytes, scanner);
      Map<String, Long> terms =
          switch (scanner.getKind()) {
            case CREATE ->
                termsByRecord.computeIfAbsent(scanner.getRecord(), record -> new HashMap<>());
            case UPDATE -> termsByRecord.get(scanner.getRecord());
            case DELETE -> termsByRecord.remove(scanner.getRecord());
          };
      if (terms != null && scanner.getKind() == Operation.Kind.DELETE) {
        terms.values().forEach(term -> digest -= term);
      } else if (terms != null) {
        replaceTerm(terms, "", recordHash);
        while (scanner.nextField()) {
          replaceTerm(terms, scanner.getFieldName(), Digests.hashField(recordHash, bytes, scanner));
        }
      }
    }
  }

  private void replaceTerm(Map<String, Long> terms, String name, long term) {
    digest += term - Objects.requireNonNullElse(terms.put(name, term), 0L);
  }
}
