package io.epochsync.protocol;

import org.jspecify.annotations.Nullable;

/** A position in each array of a block that {@link BlockReader} has read. It only moves forward. */
final class BlockCursor {
  final BlockContent content;
  int change;
  int operation;
  int field;
  int word;
  int digit;

  private final @Nullable String[] patients;
  private final @Nullable String[] users;
  private final ByteWriter structure = new ByteWriter();
  private final ByteWriter values = new ByteWriter();

  /** Short references can stand for long symbols, so the expansion needs its own limit. */
  private int remainingBytes = Limits.MAX_FRAME_BYTES;

  BlockCursor(BlockContent content) {
    this.content = content;
    patients = new String[content.patients.table.getIdLimit()];
    users = new String[content.users.table.getIdLimit()];
  }

  static void requireExpansionLimit(int byteCount, int remainingBytes) {
    if (byteCount > remainingBytes) {
      throw new MalformedDataException(
          "operations of a block expand to more than " + Limits.MAX_FRAME_BYTES + " bytes");
    }
  }

  void skipTo(int endChange) {
    int endOperation = operation + (int) content.operationCounts.sumRange(change, endChange, 0);
    int endField =
        field
            + (int)
                content.headers.sumRange(operation, endOperation, BlockContent.FIELD_COUNT_SHIFT);
    int endWord =
        word + (int) content.tags.sumRange(field, endField, BlockContent.WORD_COUNT_SHIFT);
    digit += (int) content.values.countDigits(word, endWord);
    change = endChange;
    operation = endOperation;
    field = endField;
    word = endWord;
  }

  String decodePatient(int id) {
    return decodeName(content.patients, id, patients);
  }

  /** Decodes the change at this position, and moves past it. */
  Event.Change readChange() {
    int index = change++;
    structure.clear();
    values.clear();
    int operationCount = content.operationCounts.values[index];
    structure.writeVarint(operationCount);
    for (; operationCount > 0; operationCount--) {
      expandOperation();
    }
    remainingBytes -= values.size();
    return new Event.Change(
        decodePatient(content.patients.ids.values[index]),
        content.versions[index],
        decodeName(content.users, content.users.ids.values[index], users),
        content.commitTimes[index],
        Operations.join(structure, values),
        content.offsets[index]);
  }

  private void expandOperation() {
    int header = content.headers.values[operation];
    int[] tags = content.tags.values;
    int endField = field + (header >>> BlockContent.FIELD_COUNT_SHIFT);
    int endSetField = endField;
    while (endSetField > field && tags[endSetField - 1] == BlockContent.UNSET_TAG) {
      endSetField--;
    }
    structure.writeVarint(
        OperationScanner.decodeKind(header & BlockContent.KIND_MASK).ordinal()
            | (endSetField < endField ? Operations.HAS_UNSET_FLAG : 0)
            | (long) (endSetField - field) << Operations.SET_COUNT_SHIFT);
    expandName(content.records, operation++);
    for (; field < endSetField; field++) {
      expandName(content.fields, field);
      expandValue(tags[field]);
    }
    if (field < endField) {
      structure.writeVarint(endField - field);
    }
    for (; field < endField; field++) {
      expandName(content.fields, field);
    }
  }

  private void expandValue(int tag) {
    int endWord = word + (tag >>> BlockContent.WORD_COUNT_SHIFT);
    if (endWord == word) {
      throw new MalformedDataException("set field " + field + " has no words");
    }
    int start = values.size();
    digit = content.values.expandValue(word, endWord, digit, values, remainingBytes);
    word = endWord;
    int length = values.size() - start;
    if ((tag & 1) == 0) {
      OperationScanner.validateNonString(values.getArray(), start, length);
    }
    structure.writeVarint(length << 1 | (tag & 1));
  }

  private void expandName(SymbolSequence names, int index) {
    int id = names.ids.values[index];
    int length = names.table.getLength(id);
    requireExpansionLimit(length, remainingBytes - values.size());
    remainingBytes -= length;
    structure
        .writeVarint(length)
        .writeRaw(names.table.bytes.getArray(), names.table.getStart(id), length);
  }

  private static String decodeName(SymbolSequence names, int id, @Nullable String[] decoded) {
    String name = decoded[id];
    if (name == null) {
      name = names.table.decodeString(id);
      decoded[id] = name;
    }
    return name;
  }
}
