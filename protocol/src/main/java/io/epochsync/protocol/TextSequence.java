package io.epochsync.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The values of a block, as words and digits. Not thread-safe.
 *
 * <p>A value is its words, with a space before each further word that does not start with
 * punctuation. A word has {@code 0} in place of each digit, so that all numbers or times of one
 * shape are one word. Each word needs more memory than its text, so a block with very many takes
 * the rest of each value as one word.
 */
final class TextSequence {
  private static final byte DIGIT_PLACEHOLDER = '0';
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final int PADDING_BYTES = 3 * Long.BYTES;
  private static final int MAX_SPLIT_WORD_COUNT = 1_000_000;

  final SymbolSequence words = new SymbolSequence();
  final ByteWriter digits = new ByteWriter();

  /** The number of placeholders in each word of the table, after {@link #readColumns}. */
  private final IntList digitCounts = new IntList();

  /** The current value without its digits, then a space and room for reading 8 bytes at a time. */
  private ByteBuffer maskedValue = ByteBuffer.allocate(0);

  void clear() {
    words.clear();
    digits.clear();
  }

  /** Appends a value, and returns the number of its words, which is at least 1. */
  int addValue(byte[] source, int start, int length) {
    byte[] masked = maskDigits(source, start, length);
    int previousSize = words.ids.size;
    for (int wordStart = 0; wordStart <= length; ) {
      int end = isFull() ? length : findSpace(wordStart);
      if (wordStart > 0 && isPunctuation(masked[wordStart])) {
        // An empty word keeps the space.
        words.addSymbol(masked, wordStart, 0);
      } else if (end - wordStart > 1 && isPunctuation(masked[end - 1])) {
        words.addSymbol(masked, wordStart, end - 1 - wordStart);
        wordStart = end - 1;
      }
      words.addSymbol(masked, wordStart, end - wordStart);
      wordStart = end + 1;
    }
    return words.ids.size - previousSize;
  }

  /** Returns the number of digits that a range of words takes, after {@link #readColumns}. */
  long countDigits(int startWord, int endWord) {
    int[] ids = words.ids.values;
    int[] counts = digitCounts.values;
    long digitCount = 0;
    for (int index = startWord; index < endWord; index++) {
      digitCount += counts[ids[index]];
    }
    return digitCount;
  }

  /**
   * Appends the value that consists of a range of words to {@code output}, and returns the index of
   * the next digit. {@code output} may grow to {@code maxOutputBytes}.
   */
  int expandValue(
      int startWord, int endWord, int startDigit, ByteWriter output, int maxOutputBytes) {
    byte[] symbols = words.table.bytes.getArray();
    int nextDigit = startDigit;
    for (int index = startWord; index < endWord; index++) {
      int id = words.ids.values[index];
      int start = words.table.getStart(id);
      int length = words.table.getLength(id);
      if (index > startWord && (length == 0 || !isPunctuation(symbols[start]))) {
        output.writeByte(' ');
      }
      BlockCursor.requireExpansionLimit(length, maxOutputBytes - output.size());
      output.writeRaw(symbols, start, length);
      if (digitCounts.values[id] > 0) {
        byte[] value = output.getArray();
        for (int position = output.size() - length; position < output.size(); position++) {
          if (value[position] == DIGIT_PLACEHOLDER) {
            value[position] = digits.getArray()[nextDigit++];
          }
        }
      }
    }
    return nextDigit;
  }

  void writeColumns(ColumnWriter output) {
    words.writeColumns(output);
    output.startColumn().writeRaw(digits);
  }

  /** Replaces the content with what {@link #writeColumns} wrote. */
  void readColumns(ByteReader content) {
    words.readColumns(content, false);
    ByteReader column = content.readSlice();
    digits.clear();
    digits.writeRaw(column.getArray(), column.getPosition(), column.getRemaining());
    int[] counts = digitCounts.fillZeros(words.table.getIdLimit());
    byte[] symbols = words.table.bytes.getArray();
    int[] starts = words.table.starts.values;
    for (int position = 0, id = 0, end = words.table.bytes.size(); position < end; position++) {
      if (symbols[position] == DIGIT_PLACEHOLDER) {
        while (starts[id + 1] <= position) {
          id++;
        }
        counts[id]++;
      }
    }
    SymbolSequence.requireEqual("digits", digits.size(), countDigits(0, words.ids.size));
  }

  /** Returns the heap bytes of the arrays. */
  long countRetainedBytes() {
    return words.countRetainedBytes()
        + digits.getArray().length
        + digitCounts.countRetainedBytes()
        + maskedValue.capacity();
  }

  private boolean isFull() {
    return words.ids.size >= MAX_SPLIT_WORD_COUNT
        || words.table.getIdLimit() >= SymbolTable.MAX_HASHED_ID_LIMIT;
  }

  /** Moves the digits of a value to {@link #digits}, and the rest to {@link #maskedValue}. */
  private byte[] maskDigits(byte[] source, int start, int length) {
    if (maskedValue.capacity() < length + PADDING_BYTES) {
      maskedValue = ByteBuffer.allocate(2 * length + PADDING_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }
    byte[] masked = maskedValue.array();
    System.arraycopy(source, start, masked, 0, length);
    maskedValue.putLong(length, ' ' * LOW_BITS);
    byte[] digitArray = digits.reserve(length);
    int digitCount = digits.size();
    for (int index = 0; index < length; index += Long.BYTES) {
      // A digit's byte becomes at most 9, and only such a byte keeps its high bit clear in the sum.
      long offsets = maskedValue.getLong(index) ^ ('0' * LOW_BITS);
      long digitBits = ~(((offsets & ~HIGH_BITS) + (0x7F - 9) * LOW_BITS) | offsets) & HIGH_BITS;
      for (; digitBits != 0; digitBits &= digitBits - 1) {
        int position = index + Long.numberOfTrailingZeros(digitBits) / Byte.SIZE;
        digitArray[digitCount++] = masked[position];
        masked[position] = DIGIT_PLACEHOLDER;
      }
    }
    digits.setSize(digitCount);
    return masked;
  }

  /** Returns the index of the first space in {@link #maskedValue} from {@code start}. */
  private int findSpace(int start) {
    for (int index = start; ; index += 2 * Long.BYTES) {
      int lowIndex = findSpaceInBytes(maskedValue.getLong(index));
      int highIndex = findSpaceInBytes(maskedValue.getLong(index + Long.BYTES));
      int distance = lowIndex + (lowIndex >>> 3) * highIndex;
      if (distance < 2 * Long.BYTES) {
        return index + distance;
      }
    }
  }

  /** Returns the index of the first space in eight bytes, or 8. */
  private static int findSpaceInBytes(long bytes) {
    long differences = bytes ^ (' ' * LOW_BITS);
    return Long.numberOfTrailingZeros((differences - LOW_BITS) & ~differences & HIGH_BITS) >>> 3;
  }

  private static boolean isPunctuation(byte value) {
    return value <= ';' && (value == '.' || value == ',' || value >= ':');
  }
}
