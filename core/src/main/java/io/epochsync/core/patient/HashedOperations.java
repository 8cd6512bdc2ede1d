package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Arrays;

/**
 * The hashes by which a {@link PatientIndex} knows the records and fields of one mutation. The
 * operations are addressed by positions, from 0 up to {@link #getEndPosition}. Immutable.
 */
public final class HashedOperations {
  static final long UNSET_HASH = 0;

  private static final Operation.Kind[] KINDS = Operation.Kind.values();
  private static final int HEADER_WORDS = 2;
  private static final int FIELD_WORDS = 2;
  private static final int KIND_BITS = 2;

  /**
   * For each operation: its record hash, its field count and kind, and the hashes of the name and
   * the value of each field.
   */
  private final long[] words;

  private final int wordCount;

  public HashedOperations(Operations operations, Hashes hashes) {
    long[] output = new long[HEADER_WORDS + FIELD_WORDS];
    int count = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      int position = count;
      count += HEADER_WORDS;
      output = ensureLength(output, count);
      output[position] = hashRecord(hashes, operations, scanner);
      output[position + 1] = scanner.getKind().ordinal();
      while (scanner.nextField()) {
        count += FIELD_WORDS;
        output = ensureLength(output, count);
        output[position + 1] += 1 << KIND_BITS;
        output[count - 2] = hashField(hashes, output[position], operations, scanner);
        output[count - 1] = hashValue(hashes, operations, scanner);
      }
    }
    words = output;
    wordCount = count;
  }

  /** Returns the hash of the record of the operation at which {@code scanner} stands. */
  public static long hashRecord(Hashes hashes, Operations operations, OperationScanner scanner) {
    return hashes.hashRange(
        operations.getBytes(), scanner.getRecordStart(), scanner.getRecordLength());
  }

  /** Returns the hash of the field at which {@code scanner} stands. */
  public static long hashField(
      Hashes hashes, long recordHash, Operations operations, OperationScanner scanner) {
    return hashes.hashPair(
        recordHash,
        hashes.hashRange(operations.getBytes(), scanner.getNameStart(), scanner.getNameLength()));
  }

  /** Returns the hash of the value at which {@code scanner} stands. */
  static long hashValue(Hashes hashes, Operations operations, OperationScanner scanner) {
    return scanner.isUnset()
        ? UNSET_HASH
        : hashes.hashRange(
            operations.getBytes(), scanner.getValueStart(), scanner.getValueLength());
  }

  public int getEndPosition() {
    return wordCount;
  }

  public int getNextPosition(int position) {
    return position + HEADER_WORDS + FIELD_WORDS * getFieldCount(position);
  }

  public long getRecordHash(int position) {
    return words[position];
  }

  public Operation.Kind getKind(int position) {
    return KINDS[(int) words[position + 1] & ((1 << KIND_BITS) - 1)];
  }

  public int getFieldCount(int position) {
    return (int) (words[position + 1] >>> KIND_BITS);
  }

  public long getFieldHash(int position, int fieldIndex) {
    return words[position + HEADER_WORDS + FIELD_WORDS * fieldIndex];
  }

  /** Returns {@link #UNSET_HASH} if the operation unsets the field. */
  public long getValueHash(int position, int fieldIndex) {
    return words[position + HEADER_WORDS + FIELD_WORDS * fieldIndex + 1];
  }

  private static long[] ensureLength(long[] array, int minLength) {
    return array.length >= minLength ? array : Arrays.copyOf(array, 2 * minLength);
  }
}
