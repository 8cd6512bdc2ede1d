package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;

/**
 * Visits encoded {@link Operations} in place. Call {@link #nextOperation}, then {@link #nextField}
 * for its set fields followed by its unset fields. Starts and lengths refer to {@link
 * Operations#getBytes}.
 */
public final class OperationScanner {
  private static final Operation.Kind[] KINDS = Operation.Kind.values();

  private final ByteReader structure;
  private final ByteReader values;
  private int remainingOperations;
  private int remainingSetFields;
  private int remainingUnsetFields;
  private boolean isUnsetCountPending;
  private Operation.Kind kind = Operation.Kind.CREATE;
  private int recordStart;
  private int recordLength;
  private int nameStart;
  private int nameLength;
  private int valueStart;
  private int valueLength;
  private boolean isString;
  private boolean isUnset;

  OperationScanner(ByteReader structure, ByteReader values, int operationCount) {
    this.structure = structure;
    this.values = values;
    remainingOperations = operationCount;
  }

  /** Advances to the next operation, skipping unvisited fields. Returns false at the end. */
  public boolean nextOperation() {
    skipFields();
    if (remainingOperations == 0) {
      return false;
    }
    remainingOperations--;
    int header = structure.readVarintAsInt();
    kind = decodeKind(header);
    isUnsetCountPending = (header & Operations.HAS_UNSET_FLAG) != 0;
    remainingSetFields = header >>> Operations.SET_COUNT_SHIFT;
    recordLength = structure.readCount();
    recordStart = structure.skip(recordLength);
    return true;
  }

  /** Advances to the current operation's next field. Returns false after its last one. */
  public boolean nextField() {
    isUnset = remainingSetFields == 0;
    if (isUnset) {
      if (isUnsetCountPending) {
        isUnsetCountPending = false;
        remainingUnsetFields = structure.readCount();
      }
      if (remainingUnsetFields == 0) {
        return false;
      }
      remainingUnsetFields--;
    } else {
      remainingSetFields--;
    }
    nameLength = structure.readCount();
    nameStart = structure.skip(nameLength);
    int tag = isUnset ? 0 : structure.readVarintAsInt();
    isString = (tag & 1) != 0;
    valueLength = tag >>> 1;
    valueStart = values.skip(valueLength);
    return true;
  }

  private void skipFields() {
    while (nextField()) {
      // The fields have no length prefix, so they are skipped by reading them.
    }
  }

  /** Reads all operations, and requires that each value can be encoded again. */
  void validateAll() {
    while (nextOperation()) {
      while (nextField()) {
        if (!isUnset && !isString) {
          validateNonString(values.getArray(), valueStart, valueLength);
        }
      }
    }
  }

  static void validateNonString(byte[] bytes, int start, int length) {
    if (length == 0 || bytes[start] == '"') {
      throw new MalformedDataException(
          "value at position "
              + start
              + " is not tagged as a string, but is empty or starts with a quote");
    }
  }

  static Operation.Kind decodeKind(int header) {
    if ((header & 3) >= KINDS.length) {
      throw new MalformedDataException("unknown operation kind " + (header & 3));
    }
    return KINDS[header & 3];
  }

  byte[] getArray() {
    return structure.getArray();
  }

  public Operation.Kind getKind() {
    return kind;
  }

  public int getRecordStart() {
    return recordStart;
  }

  public int getRecordLength() {
    return recordLength;
  }

  public String getRecord() {
    return new String(structure.getArray(), recordStart, recordLength, StandardCharsets.UTF_8);
  }

  public int getNameStart() {
    return nameStart;
  }

  public int getNameLength() {
    return nameLength;
  }

  public String getFieldName() {
    return new String(structure.getArray(), nameStart, nameLength, StandardCharsets.UTF_8);
  }

  /** Returns whether the current field is removed instead of set, in which case it has no value. */
  public boolean isUnset() {
    return isUnset;
  }

  /** Returns whether the value is a JSON string, whose quotes are not part of the value's range. */
  public boolean isString() {
    return isString;
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Returns the current field's value as complete JSON text. */
  public byte[] getJson() {
    int quoteLength = isString ? 1 : 0;
    byte[] json = new byte[valueLength + 2 * quoteLength];
    System.arraycopy(values.getArray(), valueStart, json, quoteLength, valueLength);
    if (isString) {
      json[0] = '"';
      json[json.length - 1] = '"';
    }
    return json;
  }
}
