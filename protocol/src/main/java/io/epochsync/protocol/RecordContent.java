package io.epochsync.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one record, as ranges of the {@link Operations} that set them. A record has no
 * object per field until it changes, which most records of a patient never do. Not thread-safe,
 * except for encoding.
 */
public final class RecordContent {
  private static final ScratchArray STRUCTURE = new ScratchArray();
  private static final ScratchArray VALUES = new ScratchArray();

  private final String record;
  private final Creation creation;
  private @Nullable Map<EncodedField, EncodedField> fields;
  private int byteCount;

  /** The ranges of one operation that sets each field at most once and unsets none. */
  private record Creation(
      byte[] bytes, int structureStart, int structureLength, int valuesStart, int valuesLength) {
    static final Creation NONE = new Creation(new byte[0], 0, 0, 0, 0);

    OperationScanner scan() {
      return new OperationScanner(
          new ByteReader(bytes, structureStart, structureLength),
          new ByteReader(bytes, valuesStart, valuesLength),
          1);
    }
  }

  /** Fields are equal if their names are. The order bounds the cost of colliding hash codes. */
  private record EncodedField(byte[] bytes, int nameStart, int nameLength, int valueStart, int tag)
      implements Comparable<EncodedField> {
    static EncodedField read(OperationScanner scanner) {
      return new EncodedField(
          scanner.getArray(),
          scanner.getNameStart(),
          scanner.getNameLength(),
          scanner.getValueStart(),
          scanner.getValueLength() << 1 | (scanner.isString() ? 1 : 0));
    }

    boolean hasValueOf(EncodedField other) {
      return tag == other.tag
          && ByteBuffer.wrap(bytes, valueStart, tag >>> 1)
              .equals(ByteBuffer.wrap(other.bytes, other.valueStart, tag >>> 1));
    }

    int getByteCount() {
      return nameLength + (tag >>> 1);
    }

    @Override
    public int compareTo(EncodedField other) {
      int difference = nameLength - other.nameLength;
      for (int index = 0; difference == 0 && index < nameLength; index++) {
        difference = bytes[nameStart + index] - other.bytes[other.nameStart + index];
      }
      return difference;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof EncodedField field && compareTo(field) == 0;
    }

    @Override
    public int hashCode() {
      int hash = 0;
      for (int index = 0; index < nameLength; index++) {
        hash = 31 * hash + bytes[nameStart + index];
      }
      return hash;
    }
  }

  /** Creates a record without fields. */
  public RecordContent(String record) {
    this(record, Creation.NONE, record.length());
    fields = new LinkedHashMap<>();
  }

  /** Creates an independent copy of {@code source}. */
  public RecordContent(RecordContent source) {
    this(source.record, source.creation, source.byteCount);
    fields = source.fields == null ? null : new LinkedHashMap<>(source.fields);
  }

  private RecordContent(String record, Creation creation, int byteCount) {
    this.record = record;
    this.creation = creation;
    this.byteCount = byteCount;
  }

  /** Returns the records of {@code creations}, which names each record and field once. */
  public static List<RecordContent> splitCreations(Operations creations) {
    ByteReader structure = creations.createStructureReader();
    ByteReader values = creations.createValuesReader();
    OperationScanner scanner = new OperationScanner(structure, values, structure.readCount());
    List<RecordContent> contents = new ArrayList<>();
    while (structure.hasRemaining()) {
      int structureStart = structure.getPosition();
      int valuesStart = values.getPosition();
      if (!scanner.nextOperation()) {
        throw new MalformedDataException(
            "operations end before position " + creations.structureLength);
      }
      int byteCount = scanner.getRecordLength();
      while (scanner.nextField()) {
        byteCount += scanner.getNameLength() + scanner.getValueLength();
      }
      Creation creation =
          new Creation(
              creations.bytes,
              structureStart,
              structure.getPosition() - structureStart,
              valuesStart,
              values.getPosition() - valuesStart);
      contents.add(new RecordContent(scanner.getRecord(), creation, byteCount));
    }
    return contents;
  }

  /** Returns one {@code CREATE} operation for each of {@code contents}. */
  public static Operations encodeCreations(List<RecordContent> contents) {
    int capacity = 0;
    for (RecordContent content : contents) {
      capacity += content.byteCount;
    }
    ByteWriter structure = STRUCTURE.acquireWriter(capacity / 2).writeVarint(contents.size());
    ByteWriter values = VALUES.acquireWriter(capacity);
    for (RecordContent content : contents) {
      content.writeCreation(structure, values);
    }
    return Operations.join(structure, values);
  }

  public String getRecord() {
    return record;
  }

  /** Returns the length of the ID, the field names and the values without their quotes. */
  public int getByteCount() {
    return byteCount;
  }

  /** Sets and unsets the fields of the operation at which {@code scanner} stands. */
  public void applyFields(OperationScanner scanner) {
    byteCount += updateFields(decodeFields(), scanner);
  }

  /** Returns whether writing the field at which {@code scanner} stands would change nothing. */
  public boolean hasValue(OperationScanner scanner) {
    EncodedField written = EncodedField.read(scanner);
    EncodedField current = decodeFields().get(written);
    return scanner.isUnset() ? current == null : current != null && current.hasValueOf(written);
  }

  private Map<EncodedField, EncodedField> decodeFields() {
    if (fields == null) {
      fields = new LinkedHashMap<>();
      OperationScanner original = creation.scan();
      original.nextOperation();
      updateFields(fields, original);
    }
    return fields;
  }

  /** Returns the number of bytes by which {@code fields} grows. */
  private static int updateFields(
      Map<EncodedField, EncodedField> fields, OperationScanner scanner) {
    int addedBytes = 0;
    while (scanner.nextField()) {
      EncodedField field = EncodedField.read(scanner);
      EncodedField previous = scanner.isUnset() ? fields.remove(field) : fields.put(field, field);
      addedBytes += scanner.isUnset() ? 0 : field.getByteCount();
      addedBytes -= previous == null ? 0 : previous.getByteCount();
    }
    return addedBytes;
  }

  private void writeCreation(ByteWriter structure, ByteWriter values) {
    if (fields == null) {
      structure.writeRaw(creation.bytes, creation.structureStart, creation.structureLength);
      values.writeRaw(creation.bytes, creation.valuesStart, creation.valuesLength);
      return;
    }
    structure
        .writeVarint(Operation.Kind.CREATE.ordinal() | fields.size() << Operations.SET_COUNT_SHIFT)
        .writeString(record);
    for (EncodedField field : fields.values()) {
      structure
          .writeVarint(field.nameLength)
          .writeRaw(field.bytes, field.nameStart, field.nameLength)
          .writeVarint(field.tag);
      values.writeRaw(field.bytes, field.valueStart, field.tag >>> 1);
    }
  }
}
