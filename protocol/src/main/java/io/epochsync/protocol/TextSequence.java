package io.epochsync.protocol;

/**
 * The values of a block, as words and digits. Not thread-safe.
 *
 * <p>A value is its words, with a space before each further word that does not start with
 * punctuation. A word has {@code 0} in place of each digit, so that all numbers or times of one
 * shape are one word.
 */
final class TextSequence {
  private static final byte DIGIT_PLACEHOLDER = '0';

  final SymbolSequence words = new SymbolSequence();
  final ByteWriter digits = new ByteWriter();

  /** The number of placeholders in each word of the table, after {@link #readColumns}. */
  private final IntList digitCounts = new IntList();

  private final ByteWriter maskedValue = new ByteWriter();

  void clear() {
    words.clear();
    digits.clear();
  }

  /** Appends a value, and returns the number of its words, which is at least 1. */
  int addValue(byte[] source, int start, int length) {
    byte[] masked = maskDigits(source, start, length);
    int previousSize = words.ids.size;
    for (int wordStart = 0; wordStart <= length; ) {
      int end = wordStart;
      while (masked[end] != ' ') {
        end++;
      }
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

  /** Moves the digits of a value to {@link #digits}, and returns the rest followed by a space. */
  private byte[] maskDigits(byte[] source, int start, int length) {
    byte[] masked = maskedValue.reserve(length + 1);
    System.arraycopy(source, start, masked, 0, length);
    masked[length] = ' ';
    byte[] digitArray = digits.reserve(length);
    int digitCount = digits.size();
    for (int index = 0; index < length; index++) {
      byte next = masked[index];
      if ((char) (next - '0') <= 9) {
        digitArray[digitCount++] = next;
        masked[index] = DIGIT_PLACEHOLDER;
      }
    }
    digits.setSize(digitCount);
    return masked;
  }

  private static boolean isPunctuation(byte value) {
    return value <= ';' && (value == '.' || value == ',' || value >= ':');
  }
}
