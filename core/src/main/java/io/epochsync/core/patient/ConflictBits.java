package io.epochsync.core.patient;

import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.AbstractList;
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
    return conflicts.length == 0 ? List.of() : decodeConflicts(operations, conflicts);
  }

  /** As {@link #listConflicts}, for exactly the {@code operations} whose check set the bits. */
  public static List<MutationResult.Conflict> listConflictsLazily(
      Operations operations, byte[] conflicts) {
    return conflicts.length == 1 && Integer.bitCount(conflicts[0]) == 1
        ? new SingleConflict(operations, conflicts)
        : listConflicts(operations, conflicts);
  }

  /** Decodes the names when they are read, because a follower needs only their number. */
  private static final class SingleConflict extends AbstractList<MutationResult.Conflict> {
    private final Operations operations;
    private final byte[] conflicts;

    SingleConflict(Operations operations, byte[] conflicts) {
      this.operations = operations;
      this.conflicts = conflicts;
    }

    @Override
    public MutationResult.Conflict get(int index) {
      return decodeConflicts(operations, conflicts).get(index);
    }

    @Override
    public int size() {
      return 1;
    }
  }

  private static List<MutationResult.Conflict> decodeConflicts(
      Operations operations, byte[] conflicts) {
    BitSet bits = BitSet.valueOf(conflicts);
    List<MutationResult.Conflict> found = new ArrayList<>(bits.cardinality());
    int bitIndex = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      String record = scanner.getRecord();
      while (scanner.nextField()) {
        if (bits.get(bitIndex++)) {
          found.add(new MutationResult.Conflict(record, scanner.getFieldName()));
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
