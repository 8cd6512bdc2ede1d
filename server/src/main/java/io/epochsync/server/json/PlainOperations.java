package io.epochsync.server.json;

import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Arrays;

/**
 * Recognizes, without creating objects, the typical operations that are valid and canonical as they
 * are: sorted ASCII names, whose values are natural numbers or ASCII strings without escapes.
 * Anything else goes through the full checks.
 */
final class PlainOperations {
  private PlainOperations() {}

  /** Throws {@link MalformedDataException} if the structure is truncated. */
  static boolean isPlain(Operations operations) {
    byte[] bytes = operations.getBytes();
    int operationCount = 0;
    int structureBytes = 0;
    int valueBytes = 0;
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); operationCount++) {
      if (!Identifiers.isValid(bytes, scanner.getRecordStart(), scanner.getRecordLength())) {
        return false;
      }
      int fieldCount = 0;
      for (int previousStart = 0, previousEnd = 0; scanner.nextField(); fieldCount++) {
        int nameEnd = scanner.getNameStart() + scanner.getNameLength();
        if (!isPlainField(bytes, scanner)
            || Arrays.compare(
                    bytes, previousStart, previousEnd, bytes, scanner.getNameStart(), nameEnd)
                >= 0) {
          return false;
        }
        previousStart = scanner.getNameStart();
        previousEnd = nameEnd;
        structureBytes +=
            measureString(scanner.getNameLength()) + measureVarint(2 * scanner.getValueLength());
        valueBytes += scanner.getValueLength();
      }
      structureBytes += measureVarint(8 * fieldCount) + measureString(scanner.getRecordLength());
    }
    // Unused bytes and padded varints make the encoding longer than this.
    return measureVarint(operationCount) + structureBytes == operations.getStructureLength()
        && operations.getStructureLength() + valueBytes == bytes.length;
  }

  private static boolean isPlainField(byte[] bytes, OperationScanner scanner) {
    return scanner.getKind() != Operation.Kind.DELETE
        && !scanner.isUnset()
        && scanner.getNameLength() <= Limits.MAX_FIELD_NAME_BYTES
        && isPlainText(bytes, scanner.getNameStart(), scanner.getNameLength())
        && (scanner.isString()
            ? isPlainText(bytes, scanner.getValueStart(), scanner.getValueLength())
            : isNaturalNumber(bytes, scanner.getValueStart(), scanner.getValueLength()));
  }

  private static boolean isPlainText(byte[] bytes, int start, int length) {
    for (int index = start; index < start + length; index++) {
      if (!JsonOutput.isPlainAscii(bytes[index])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isNaturalNumber(byte[] bytes, int start, int length) {
    for (int index = start; index < start + length; index++) {
      if (bytes[index] < '0' || bytes[index] > '9') {
        return false;
      }
    }
    return length == 1 || (length > 1 && bytes[start] != '0');
  }

  private static int measureString(int length) {
    return measureVarint(length) + length;
  }

  private static int measureVarint(int value) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value | 1), 7);
  }
}
