package io.epochsync.bench.evidence;

import io.epochsync.bench.plan.Seeds;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The hashes by which delivered data is compared with the model. */
public final class Digests {
  private Digests() {}

  /** Returns a 64-bit hash at memory speed: two CRCs with different polynomials. */
  static long hashPayload(byte[] payload) {
    CRC32 crc = new CRC32();
    crc.update(payload);
    return (crc.getValue() << 32 | hashRange(payload, 0, payload.length))
        + Seeds.mixBits(payload.length);
  }

  /**
   * Returns a hash that depends on the order of the operations, but not on that of their fields.
   */
  public static int hashChange(String user, Operations operations) {
    long hash = user.hashCode();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      hash =
          Seeds.mixBits(
              Seeds.mixBits(hash)
                  + scanner.getKind().ordinal()
                  + hashOperation(operations.getBytes(), scanner));
    }
    return (int) hash;
  }

  /** Returns the sum of the terms of the scanner's current record and its fields. */
  static long hashOperation(byte[] bytes, OperationScanner scanner) {
    long recordHash = hashRecord(bytes, scanner);
    long sum = recordHash;
    while (scanner.nextField()) {
      sum += hashField(recordHash, bytes, scanner);
    }
    return sum;
  }

  /** Returns the term of a state's digest for the existence of the scanner's current record. */
  public static long hashRecord(byte[] bytes, OperationScanner scanner) {
    return Seeds.mixBits(1 + hashRange(bytes, scanner.getRecordStart(), scanner.getRecordLength()));
  }

  /** Returns the term of a state's digest for the scanner's current field. */
  public static long hashField(long recordHash, byte[] bytes, OperationScanner scanner) {
    long field =
        hashRange(bytes, scanner.getNameStart(), scanner.getNameLength()) << 32
            | hashRange(bytes, scanner.getValueStart(), scanner.getValueLength());
    return Seeds.mixBits(recordHash + field + (scanner.isString() ? 1 : 0));
  }

  private static long hashRange(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return crc.getValue();
  }
}
