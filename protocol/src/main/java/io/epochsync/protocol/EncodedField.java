package io.epochsync.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A field as ranges of encoded {@link Operations}. Fields are equal if their names are. The order
 * bounds the cost of colliding hash codes.
 */
record EncodedField(byte[] bytes, int nameStart, int nameLength, int valueStart, int tag)
    implements Comparable<EncodedField> {
  static EncodedField read(OperationScanner scanner) {
    return new EncodedField(
        scanner.getArray(),
        scanner.getNameStart(),
        scanner.getNameLength(),
        scanner.getValueStart(),
        scanner.getValueLength() << 1 | (scanner.isString() ? 1 : 0));
  }

  void write(ByteWriter structure, ByteWriter values) {
    structure.writeVarint(nameLength).writeRaw(bytes, nameStart, nameLength).writeVarint(tag);
    values.writeRaw(bytes, valueStart, tag >>> 1);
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
    // Names often share a prefix.
    for (int index = nameLength - 1; difference == 0 && index >= 0; index--) {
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
    long hash = nameLength;
    for (int index = 0; index < nameLength; index++) {
      hash = ((hash ^ (hash >>> 29)) + bytes[nameStart + index]) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> Integer.SIZE);
  }
}
