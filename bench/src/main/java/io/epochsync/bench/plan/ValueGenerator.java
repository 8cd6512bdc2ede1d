package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates field values as JSON strings that need no escapes. Immutable. */
final class ValueGenerator {
  private static final int WORD_COUNT = 4096;

  /** Printable ASCII characters, the densest alphabet that JSON text holds in one byte each. */
  private static final int[] RANDOM_ALPHABET =
      IntStream.rangeClosed(' ', '~')
          .filter(character -> character != '"' && character != '\\')
          .toArray();

  private final byte[][] words = new byte[WORD_COUNT][];
  private final AliasTable wordTable = AliasTable.createZipf(WORD_COUNT, 1);

  ValueGenerator(long seed) {
    SplittableRandom random = Seeds.createRandom(seed, Seeds.Purpose.VOCABULARY, 0);
    for (int index = 0; index < WORD_COUNT; index++) {
      byte[] word = new byte[random.nextInt(2, 10) + 1];
      for (int position = 0; position < word.length - 1; position++) {
        word[position] = (byte) random.nextInt('a', 'z' + 1);
      }
      word[word.length - 1] = ' ';
      words[index] = word;
    }
  }

  /** Returns a JSON string with {@code length} bytes between its quotes. */
  byte[] generateJson(Workload.Content content, int length, SplittableRandom random) {
    byte[] json = new byte[length + 2];
    for (int position = 1; position <= length; ) {
      switch (content) {
        case DIGITS -> json[position++] = (byte) ('0' + random.nextInt(10));
        case RANDOM ->
            json[position++] = (byte) RANDOM_ALPHABET[random.nextInt(RANDOM_ALPHABET.length)];
        case TEXT -> {
          byte[] word = words[wordTable.drawIndex(random)];
          System.arraycopy(word, 0, json, position, Math.min(word.length, length + 1 - position));
          position += word.length;
        }
      }
    }
    json[0] = '"';
    json[length + 1] = '"';
    return json;
  }
}
