package io.epochsync.protocol;

/**
 * A sequence of byte strings, such as the field names or the words of a block, as IDs of a table.
 *
 * <p>The encoding has four columns. Two hold the used symbols in order of first use, each with the
 * logarithm of its frequency. Two hold a reference for each element, which is smaller for a more
 * frequent symbol, so that zstd's entropy coder needs only single bytes. The encoding depends on
 * the elements alone, and not on the IDs or on unused symbols. Not thread-safe.
 */
final class SymbolSequence {
  /** In place of an ID: the element equals one that the caller predicts. */
  static final int PREDICTED = 0;

  private static final int NEW_REFERENCE = 0;
  private static final int PREDICTED_REFERENCE = 1;
  private static final int FIRST_RANK_REFERENCE = 2;

  /** A lower code is a reference, and a higher one takes a byte from the column of suffixes. */
  private static final int FIRST_PREFIX_CODE = 200;

  /** The reference is an {@code int32} in the column of suffixes. */
  private static final int ESCAPE_CODE = 255;

  private static final int FIRST_ESCAPED_REFERENCE =
      FIRST_PREFIX_CODE + ((ESCAPE_CODE - FIRST_PREFIX_CODE) << Byte.SIZE);
  private static final int CLASS_BITS = 3;
  private static final int MAX_CLASS = (1 << CLASS_BITS) - 1;

  final SymbolTable table = new SymbolTable();
  final IntList ids = new IntList();

  private final IntList importedIds = new IntList();

  /** Whether {@link #importedIds} maps each ID to itself. */
  private boolean hasSourceIds;

  /** Two elements for each ID: the number of its uses, and the index of the first. */
  private final IntList uses = new IntList();

  private final IntList usedIds = new IntList();

  /** A bit for each element, which is set at the first use of a symbol. */
  private final IntList firstUseBits = new IntList();

  /** For each used symbol, {@code length << CLASS_BITS | frequencyClass}. */
  private final IntList descriptors = new IntList();

  private final IntList references = new IntList();

  void clear() {
    table.clear();
    ids.size = 0;
  }

  void addSymbol(byte[] source, int start, int length) {
    ids.add(table.internSymbol(source, start, length));
  }

  /** Returns the heap bytes of the arrays. */
  long countRetainedBytes() {
    return table.countRetainedBytes()
        + ids.countRetainedBytes()
        + importedIds.countRetainedBytes()
        + uses.countRetainedBytes()
        + usedIds.countRetainedBytes()
        + firstUseBits.countRetainedBytes()
        + descriptors.countRetainedBytes()
        + references.countRetainedBytes();
  }

  /** Prepares {@link #addRange} for ranges of {@code source}. */
  void importSymbols(SymbolSequence source) {
    hasSourceIds = table.getIdLimit() == 1;
    if (hasSourceIds) {
      table.copySymbols(source.table);
    } else {
      table.importSymbols(source.table, importedIds);
    }
  }

  void addRange(SymbolSequence source, int start, int end) {
    if (hasSourceIds) {
      ids.addRange(source.ids, start, end);
      return;
    }
    int[] target = ids.reserve(end - start);
    int[] sourceIds = source.ids.values;
    int[] idMap = importedIds.values;
    int shift = ids.size - start;
    for (int index = start; index < end; index++) {
      target[index + shift] = idMap[sourceIds[index]];
    }
    ids.size += end - start;
  }

  /** Writes the columns of descriptors, symbols, codes and suffixes, and overwrites the IDs. */
  void writeColumns(ColumnWriter output) {
    countUses();
    describeUsedSymbols();
    descriptors.writeVarints(output.startColumn());
    writeSymbols(output.startColumn());
    int[] encodings = references.fillZeros(table.getIdLimit() + 1);
    int[] nextReferences = computeFirstReferences();
    int[] used = usedIds.values;
    int[] described = descriptors.values;
    for (int index = 0, count = usedIds.size; index < count; index++) {
      encodings[used[index]] = encodeReference(nextReferences[described[index] & MAX_CLASS]++);
    }
    encodings[PREDICTED] = PREDICTED_REFERENCE;
    encodings[table.getIdLimit()] = NEW_REFERENCE;
    writeReferences(encodings, output.startColumn(), output.startColumn());
  }

  /** Replaces the content with what {@link #writeColumns} wrote. */
  void readColumns(ByteReader content, boolean hasPredictions) {
    clear();
    descriptors.readVarints(content.readSlice());
    ByteReader symbols = content.readSlice();
    requireEqual(
        "symbol bytes",
        symbols.getRemaining(),
        descriptors.sumRange(0, descriptors.size, CLASS_BITS));
    table.bytes.writeRaw(symbols.getArray(), symbols.getPosition(), symbols.getRemaining());
    int[] idsByReference = references.fillZeros(FIRST_RANK_REFERENCE + descriptors.size);
    int[] nextReferences = computeFirstReferences();
    for (int index = 0, end = 0; index < descriptors.size; index++) {
      int descriptor = descriptors.values[index];
      end += descriptor >>> CLASS_BITS;
      table.starts.add(end);
      idsByReference[nextReferences[descriptor & MAX_CLASS]++] = index + 1;
    }
    readReferences(content.readSlice(), content.readSlice());
    resolveReferences(idsByReference);
    for (int index = 0, size = hasPredictions ? 0 : ids.size; index < size; index++) {
      requireKnown(ids.values[index]);
    }
  }

  private void countUses() {
    int[] entries = uses.fillZeros(2 * table.getIdLimit());
    int[] elements = ids.values;
    int index = ids.size;
    // The loads of four elements precede the stores, which they would otherwise wait for.
    for (; index >= 4; index -= 4) {
      int fourth = elements[index - 1];
      int third = elements[index - 2];
      int second = elements[index - 3];
      int first = elements[index - 4];
      countUse(entries, fourth, index - 1);
      countUse(entries, third, index - 2);
      countUse(entries, second, index - 3);
      countUse(entries, first, index - 4);
    }
    for (; index > 0; index--) {
      countUse(entries, elements[index - 1], index - 1);
    }
  }

  private static void countUse(int[] entries, int id, int index) {
    entries[2 * id]++;
    entries[2 * id + 1] = index;
  }

  /**
   * Fills {@link #usedIds} and {@link #descriptors} in order of first use, and replaces each first
   * use by the table's ID limit.
   */
  private void describeUsedSymbols() {
    int[] entries = uses.values;
    int[] bits = firstUseBits.fillZeros(ids.size / Integer.SIZE + 1);
    int idLimit = table.getIdLimit();
    for (int id = 1; id < idLimit; id++) {
      int index = entries[2 * id + 1];
      bits[index >>> 5] |= (-entries[2 * id] >>> 31) << index;
    }
    int[] used = usedIds.fillZeros(idLimit);
    int[] described = descriptors.fillZeros(idLimit);
    int[] elements = ids.values;
    int[] starts = table.starts.values;
    int usedCount = 0;
    for (int word = 0; word < firstUseBits.size; word++) {
      for (int remaining = bits[word]; remaining != 0; remaining &= remaining - 1) {
        int index = word * Integer.SIZE + Integer.numberOfTrailingZeros(remaining);
        int id = elements[index];
        int frequencyClass = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(entries[2 * id]);
        described[usedCount] =
            (starts[id + 1] - starts[id]) << CLASS_BITS | Math.min(MAX_CLASS, frequencyClass);
        used[usedCount++] = id;
        elements[index] = idLimit;
      }
    }
    usedIds.size = usedCount;
    descriptors.size = usedCount;
  }

  /** Returns the first reference of each frequency class. Higher classes come first. */
  private int[] computeFirstReferences() {
    int[] firstReferences = new int[MAX_CLASS + 1];
    for (int index = 0; index < descriptors.size; index++) {
      firstReferences[descriptors.values[index] & MAX_CLASS]++;
    }
    for (int frequencyClass = MAX_CLASS, next = FIRST_RANK_REFERENCE;
        frequencyClass >= 0;
        frequencyClass--) {
      int symbolCount = firstReferences[frequencyClass];
      firstReferences[frequencyClass] = next;
      next += symbolCount;
    }
    return firstReferences;
  }

  private void writeSymbols(ByteWriter output) {
    int[] used = usedIds.values;
    for (int index = 0; index < usedIds.size; ) {
      int firstId = used[index++];
      int endId = firstId + 1;
      for (; index < usedIds.size && used[index] == endId; index++) {
        endId++;
      }
      int start = table.getStart(firstId);
      output.writeRaw(table.bytes.getArray(), start, table.getStart(endId) - start);
    }
  }

  private void writeReferences(int[] encodings, ByteWriter codes, ByteWriter suffixes) {
    int[] elements = ids.values;
    int size = ids.size;
    boolean hasEscapes = FIRST_RANK_REFERENCE + descriptors.size > FIRST_ESCAPED_REFERENCE;
    byte[] codeArray = codes.reserve(size);
    byte[] suffixArray = suffixes.reserve(hasEscapes ? Integer.BYTES * size : size);
    int suffixCount = 0;
    for (int index = 0; index < size; index++) {
      int encoding = encodings[elements[index]];
      if (encoding >= 0) {
        codeArray[index] = (byte) encoding;
        suffixArray[suffixCount] = (byte) (encoding >>> Byte.SIZE);
        suffixCount += encoding >>> Short.SIZE;
      } else {
        codeArray[index] = (byte) ESCAPE_CODE;
        suffixes.setSize(suffixCount);
        suffixCount = suffixes.writeInt(-encoding).size();
      }
    }
    codes.setSize(size);
    suffixes.setSize(suffixCount);
  }

  /** Returns {@code suffixCount << 16 | suffix << 8 | code}, or else the negated reference. */
  private static int encodeReference(int reference) {
    if (reference < FIRST_PREFIX_CODE) {
      return reference;
    }
    int excess = reference - FIRST_PREFIX_CODE;
    return reference >= FIRST_ESCAPED_REFERENCE
        ? -reference
        : 1 << Short.SIZE
            | (excess & 0xFF) << Byte.SIZE
            | (FIRST_PREFIX_CODE + (excess >>> Byte.SIZE));
  }

  /** Fills {@link #ids} with the references. */
  private void readReferences(ByteReader codes, ByteReader suffixes) {
    int size = codes.getRemaining();
    int[] elements = ids.reserve(size);
    byte[] array = codes.getArray();
    int codeStart = codes.getPosition();
    int suffixCount = 0;
    for (int index = 0; index < size; index++) {
      elements[index] = array[codeStart + index] & 0xFF;
    }
    int[] prefixIndexes = usedIds.fillZeros(suffixes.hasRemaining() ? size + 1 : 0);
    for (int index = 0; index + 1 < usedIds.size; index++) {
      prefixIndexes[suffixCount] = index;
      suffixCount += (FIRST_PREFIX_CODE - 1 - elements[index]) >>> 31;
    }
    for (int position = 0; position < suffixCount; position++) {
      int index = prefixIndexes[position];
      int code = elements[index];
      elements[index] =
          code == ESCAPE_CODE
              ? suffixes.readInt()
              : FIRST_PREFIX_CODE + ((code - FIRST_PREFIX_CODE) << Byte.SIZE) + suffixes.readByte();
    }
    ids.size = size;
  }

  /** Replaces the references in {@link #ids}. */
  private void resolveReferences(int[] idsByReference) {
    int[] elements = ids.values;
    int referenceLimit = references.size;
    int lastNewId = 0;
    for (int index = 0, size = ids.size; index < size; index++) {
      int reference = elements[index];
      if (reference < 0 || reference >= referenceLimit) {
        throw new MalformedDataException(
            "reference " + reference + " exceeds the maximum " + (referenceLimit - 1));
      }
      int newMask = (reference - NEW_REFERENCE - 1) >> 31;
      lastNewId -= newMask;
      elements[index] = idsByReference[reference] + (lastNewId & newMask);
    }
    requireEqual("symbols", descriptors.size, lastNewId);
  }

  /** Returns {@code id}, which must not be {@link #PREDICTED}. */
  static int requireKnown(int id) {
    if (id == PREDICTED) {
      throw new MalformedDataException("reference " + PREDICTED_REFERENCE + " has no prediction");
    }
    return id;
  }

  static void requireEqual(String elementName, long actualCount, long expectedCount) {
    if (actualCount != expectedCount) {
      throw new MalformedDataException(
          "block has " + actualCount + " " + elementName + ", expected " + expectedCount);
    }
  }
}
