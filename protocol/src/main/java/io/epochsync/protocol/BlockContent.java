package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The changes of a block in ascending order of offset, as parallel arrays. Blocks are filtered and
 * merged by copying ranges of them, without parsing a value. Not thread-safe.
 */
final class BlockContent {
  static final int FIELD_COUNT_SHIFT = 2;
  static final int KIND_MASK = (1 << FIELD_COUNT_SHIFT) - 1;
  static final int WORD_COUNT_SHIFT = 1;
  static final int UNSET_TAG = 0;

  int changeCount;
  long[] offsets = new long[0];
  long[] commitTimes = new long[0];
  long[] versions = new long[0];
  final SymbolSequence patients = new SymbolSequence();
  final SymbolSequence users = new SymbolSequence();
  final IntList operationCounts = new IntList();

  /** For each operation, {@code fieldCount << FIELD_COUNT_SHIFT | kind}. */
  final IntList headers = new IntList();

  final SymbolSequence records = new SymbolSequence();

  /** For each field, {@code wordCount << WORD_COUNT_SHIFT | isString} or {@link #UNSET_TAG}. */
  final IntList tags = new IntList();

  final SymbolSequence fields = new SymbolSequence();
  final TextSequence values = new TextSequence();

  void clear() {
    changeCount = 0;
    patients.clear();
    users.clear();
    operationCounts.size = 0;
    headers.size = 0;
    records.clear();
    tags.size = 0;
    fields.clear();
    values.clear();
  }

  /** Returns the heap bytes of the arrays. */
  long countRetainedBytes() {
    return 3L * Long.BYTES * offsets.length
        + patients.countRetainedBytes()
        + users.countRetainedBytes()
        + operationCounts.countRetainedBytes()
        + headers.countRetainedBytes()
        + records.countRetainedBytes()
        + tags.countRetainedBytes()
        + fields.countRetainedBytes()
        + values.countRetainedBytes();
  }

  void addChange(Event.Change change) {
    addString(change.patient(), patients);
    addString(change.user(), users);
    addScalars(change.offset(), change.committedAtMillis(), change.version());
    addOperations(change.operations().scan());
  }

  /** Adds the next of the {@link ChangeRows} in {@code row} without decoding it into objects. */
  void addRow(ByteReader row, long offset) {
    addName(row, patients);
    long version = row.readVarint();
    addName(row, users);
    addScalars(offset, row.readVarint(), version);
    int structureLength = row.readCount();
    int valuesLength = row.readCount() - structureLength;
    ByteReader structure =
        new ByteReader(row.getArray(), row.skip(structureLength), structureLength);
    addOperations(
        new OperationScanner(
            structure,
            new ByteReader(row.getArray(), row.skip(valuesLength), valuesLength),
            structure.readCount()));
  }

  /** Prepares {@link #addRange} for ranges of {@code source}. */
  void importSymbols(BlockContent source) {
    patients.importSymbols(source.patients);
    users.importSymbols(source.users);
    records.importSymbols(source.records);
    fields.importSymbols(source.fields);
    values.words.importSymbols(source.values.words);
  }

  /** Adds the changes from {@code cursor} up to {@code endChange}, and moves the cursor there. */
  void addRange(BlockCursor cursor, int endChange) {
    BlockContent source = cursor.content;
    int startChange = cursor.change;
    int startOperation = cursor.operation;
    int startField = cursor.field;
    int startWord = cursor.word;
    int startDigit = cursor.digit;
    cursor.skipTo(endChange);
    int count = endChange - startChange;
    reserveChanges(count);
    System.arraycopy(source.offsets, startChange, offsets, changeCount, count);
    System.arraycopy(source.commitTimes, startChange, commitTimes, changeCount, count);
    System.arraycopy(source.versions, startChange, versions, changeCount, count);
    changeCount += count;
    patients.addRange(source.patients, startChange, endChange);
    users.addRange(source.users, startChange, endChange);
    operationCounts.addRange(source.operationCounts, startChange, endChange);
    headers.addRange(source.headers, startOperation, cursor.operation);
    records.addRange(source.records, startOperation, cursor.operation);
    tags.addRange(source.tags, startField, cursor.field);
    fields.addRange(source.fields, startField, cursor.field);
    values.words.addRange(source.values.words, startWord, cursor.word);
    values.digits.writeRaw(source.values.digits.getArray(), startDigit, cursor.digit - startDigit);
  }

  /** Returns the index of the first change at or after {@code offset}. */
  int findChange(long offset) {
    int index = Arrays.binarySearch(offsets, 0, changeCount, offset);
    return index < 0 ? ~index : index;
  }

  void reserveChanges(int count) {
    if (offsets.length - changeCount < count) {
      int capacity = Math.max(2 * offsets.length, changeCount + count);
      offsets = Arrays.copyOf(offsets, capacity);
      commitTimes = Arrays.copyOf(commitTimes, capacity);
      versions = Arrays.copyOf(versions, capacity);
    }
  }

  private void addScalars(long offset, long commitMillis, long version) {
    reserveChanges(1);
    offsets[changeCount] = offset;
    commitTimes[changeCount] = commitMillis;
    versions[changeCount++] = version;
  }

  private void addOperations(OperationScanner scanner) {
    byte[] array = scanner.getArray();
    int previousOperationCount = headers.size;
    while (scanner.nextOperation()) {
      records.addSymbol(array, scanner.getRecordStart(), scanner.getRecordLength());
      int previousFieldCount = tags.size;
      while (scanner.nextField()) {
        fields.addSymbol(array, scanner.getNameStart(), scanner.getNameLength());
        if (scanner.isUnset()) {
          tags.add(UNSET_TAG);
        } else {
          int wordCount = values.addValue(array, scanner.getValueStart(), scanner.getValueLength());
          tags.add(wordCount << WORD_COUNT_SHIFT | (scanner.isString() ? 1 : 0));
        }
      }
      headers.add(
          (tags.size - previousFieldCount) << FIELD_COUNT_SHIFT | scanner.getKind().ordinal());
    }
    operationCounts.add(headers.size - previousOperationCount);
  }

  private static void addString(String name, SymbolSequence names) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    names.addSymbol(bytes, 0, bytes.length);
  }

  private static void addName(ByteReader source, SymbolSequence names) {
    int length = source.readCount();
    names.addSymbol(source.getArray(), source.skip(length), length);
  }
}
