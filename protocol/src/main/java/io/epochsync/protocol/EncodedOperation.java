package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * One operation as ranges of encoded {@link Operations}.
 *
 * @param byteCount the length of the record ID, the field names and the values
 */
record EncodedOperation(
    byte[] bytes,
    int structureStart,
    int structureLength,
    int valuesStart,
    int valuesLength,
    int fieldCount,
    int byteCount) {
  static List<EncodedOperation> split(Operations operations) {
    ByteReader structure = operations.createStructureReader();
    ByteReader values = operations.createValuesReader();
    OperationScanner scanner = new OperationScanner(structure, values, structure.readCount());
    List<EncodedOperation> parts = new ArrayList<>();
    while (structure.hasRemaining()) {
      int structureStart = structure.getPosition();
      int valuesStart = values.getPosition();
      if (!scanner.nextOperation()) {
        throw new MalformedDataException(
            "operations end before position " + operations.structureLength);
      }
      int fieldCount = 0;
      int byteCount = scanner.getRecordLength();
      for (; scanner.nextField(); fieldCount++) {
        byteCount += scanner.getNameLength() + scanner.getValueLength();
      }
      parts.add(
          new EncodedOperation(
              operations.bytes,
              structureStart,
              structure.getPosition() - structureStart,
              valuesStart,
              values.getPosition() - valuesStart,
              fieldCount,
              byteCount));
    }
    return parts;
  }

  /** Returns a scanner that stands at the operation. */
  OperationScanner scan() {
    OperationScanner scanner =
        new OperationScanner(
            new ByteReader(bytes, structureStart, structureLength),
            new ByteReader(bytes, valuesStart, valuesLength),
            1);
    scanner.nextOperation();
    return scanner;
  }

  void write(ByteWriter structure, ByteWriter values) {
    structure.writeRaw(bytes, structureStart, structureLength);
    values.writeRaw(bytes, valuesStart, valuesLength);
  }

  Operations toOperations() {
    ByteWriter output = new ByteWriter(1 + structureLength + valuesLength).writeVarint(1);
    write(output, output);
    return new Operations(output.getArray(), 1 + structureLength);
  }
}
