package io.epochsync.core.patient;

import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The stored form of a mutation's conflicts: a bit for each field in scan order, and then a bit for
 * the whole record of each operation.
 */
public final class ConflictBits {
  private ConflictBits() {}

  /**
   * Returns the fields and records of {@code operations} whose bits are set in {@code conflicts}.
   */
  public static List<MutationResult.Conflict> listConflicts(
      Operations operations, byte[] conflicts) {
    if (conflicts.length == 0) {
      return List.of();
    }
    BitSet bits = BitSet.valueOf(conflicts);
    List<MutationResult.Conflict> found = new ArrayList<>(bits.cardinality());
    int bitIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      while (scanner.nextField()) {
        if (bits.get(bitIndex++)) {
          found.add(new MutationResult.Conflict(scanner.getRecord(), scanner.getFieldName()));
        }
      }
    }
    for (OperationScanner scanner = operations.scan();
        bitIndex < bits.length() && scanner.nextOperation(); ) {
      if (bits.get(bitIndex++)) {
        found.add(new MutationResult.Conflict(scanner.getRecord(), null));
      }
    }
    return found.size() == 1 ? found : found.stream().distinct().toList();
  }
}
