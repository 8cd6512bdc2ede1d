package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of operations in the binary encoding that logs, journals and states share.
 *
 * <p>The encoding has two parts. The structure is a count and, for each operation, a header ({@code
 * kind | hasUnset << 2 | setCount << 3}), the record ID, each set field's name and value tag
 * ({@code length << 1 | isString}), and, if {@code hasUnset}, a list of names. The values are the
 * JSON texts in order, with the quotes of a string value left out.
 */
public final class Operations {
  public static final Operations EMPTY = new Operations(new byte[] {0}, 1);

  static final int HAS_UNSET_FLAG = 4;
  static final int SET_COUNT_SHIFT = 3;

  final byte[] bytes;
  final int structureLength;

  Operations(byte[] bytes, int structureLength) {
    this.bytes = bytes;
    this.structureLength = structureLength;
  }

  public static Operations of(Operation... operations) {
    return encode(Arrays.asList(operations));
  }

  public static Operations encode(List<Operation> operations) {
    ByteWriter structure = new ByteWriter().writeVarint(operations.size());
    ByteWriter values = new ByteWriter();
    for (Operation operation : operations) {
      int unsetFlag = operation.unset().isEmpty() ? 0 : HAS_UNSET_FLAG;
      structure.writeVarint(
          operation.kind().ordinal()
              | unsetFlag
              | (long) operation.set().size() << SET_COUNT_SHIFT);
      structure.writeString(operation.record());
      for (Field field : operation.set()) {
        int quoteLength = field.json()[0] == '"' ? 1 : 0;
        int valueLength = field.json().length - 2 * quoteLength;
        structure.writeString(field.name()).writeVarint((long) valueLength << 1 | quoteLength);
        values.writeRaw(field.json(), quoteLength, valueLength);
      }
      if (unsetFlag != 0) {
        structure.writeStrings(operation.unset());
      }
    }
    return join(structure, values);
  }

  /** Reads what {@link #write} wrote. */
  public static Operations read(ByteReader reader) {
    int structureLength = reader.readCount();
    byte[] bytes = reader.readBytes();
    if (structureLength > bytes.length) {
      throw new MalformedDataException(
          "structure of " + structureLength + " bytes exceeds the total of " + bytes.length);
    }
    return new Operations(bytes, structureLength);
  }

  static Operations join(ByteWriter structure, ByteWriter values) {
    return join(structure.getArray(), 0, structure.size(), values.getArray(), 0, values.size());
  }

  private static Operations join(
      byte[] structure,
      int structureStart,
      int structureLength,
      byte[] values,
      int valuesStart,
      int valuesLength) {
    byte[] bytes = new byte[structureLength + valuesLength];
    System.arraycopy(structure, structureStart, bytes, 0, structureLength);
    System.arraycopy(values, valuesStart, bytes, structureLength, valuesLength);
    return new Operations(bytes, structureLength);
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(structureLength).writeBytes(bytes);
  }

  void write(ByteWriter structure, ByteWriter values) {
    structure.writeRaw(bytes, 0, structureLength);
    values.writeRaw(bytes, structureLength, bytes.length - structureLength);
  }

  /** Returns the encoding, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the index in {@link #getBytes} at which the values start. */
  public int getStructureLength() {
    return structureLength;
  }

  public int getByteCount() {
    return bytes.length;
  }

  public boolean isEmpty() {
    return bytes[0] == 0;
  }

  /** Returns a scanner that visits the operations without decoding them into objects. */
  public OperationScanner scan() {
    ByteReader structure = createStructureReader();
    return new OperationScanner(structure, createValuesReader(), structure.readCount());
  }

  ByteReader createStructureReader() {
    return new ByteReader(bytes, 0, structureLength);
  }

  ByteReader createValuesReader() {
    return new ByteReader(bytes, structureLength, bytes.length - structureLength);
  }

  public List<Operation> decode() {
    List<Operation> operations = new ArrayList<>();
    for (OperationScanner scanner = scan(); scanner.nextOperation(); ) {
      List<Field> set = new ArrayList<>();
      List<String> unset = new ArrayList<>();
      while (scanner.nextField()) {
        if (scanner.isUnset()) {
          unset.add(scanner.getFieldName());
        } else {
          set.add(new Field(scanner.getFieldName(), scanner.getJson()));
        }
      }
      operations.add(new Operation(scanner.getKind(), scanner.getRecord(), set, unset));
    }
    return operations;
  }

  /**
   * As {@link #decode}, for untrusted bytes. Throws {@link MalformedDataException} unless they are
   * exactly what {@link #encode} writes, so that they hide nothing.
   */
  public List<Operation> decodeStrictly() {
    scan().validateAll();
    List<Operation> operations = decode();
    Operations encoded = encode(operations);
    if (!encoded.equals(this) || encoded.structureLength != structureLength) {
      throw new MalformedDataException(
          "operations have unused bytes, a padded varint or a name that is not valid UTF-8");
    }
    return operations;
  }

  /** Returns the record ID of each operation. */
  public List<String> listRecords() {
    List<String> records = new ArrayList<>(1);
    for (OperationScanner scanner = scan(); scanner.nextOperation(); ) {
      records.add(scanner.getRecord());
    }
    return records;
  }

  /** Returns each operation in an encoding of its own. */
  public List<Operations> split() {
    List<Operations> parts = new ArrayList<>(1);
    if (bytes[0] == 1) {
      parts.add(this);
    } else {
      EncodedOperation.split(this).forEach(operation -> parts.add(operation.toOperations()));
    }
    return parts;
  }

  /** Returns the operations at {@code indexes}, in their order. */
  public Operations selectOperations(BitSet indexes) {
    if (indexes.cardinality() == createStructureReader().readCount()) {
      return this;
    }
    if (indexes.isEmpty()) {
      return EMPTY;
    }
    List<EncodedOperation> operations = EncodedOperation.split(this);
    ByteWriter structure = new ByteWriter().writeVarint(indexes.cardinality());
    ByteWriter values = new ByteWriter();
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      operations.get(index).write(structure, values);
    }
    return join(structure, values);
  }

  /** Returns these operations without those whose record is in {@code records}. */
  public Operations excludeRecords(Set<String> records) {
    if (records.isEmpty()) {
      return this;
    }
    List<Operation> operations = decode();
    return operations.removeIf(operation -> records.contains(operation.record()))
        ? encode(operations)
        : this;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Operations operations && Arrays.equals(bytes, operations.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "Operations[" + bytes.length + " bytes]";
  }
}
