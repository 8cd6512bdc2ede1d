package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import java.util.Arrays;

/** Reads what a {@link CompactWriter} wrote. Not thread-safe. */
final class CompactReader {
  final ByteReader input;
  private long[] dictionary = new long[16];
  private int hashCount;
  private long lastKeyPrefix;
  private long lastVersion;
  private long lastTimeMillis;

  CompactReader(ByteReader input) {
    this.input = input;
  }

  long readHash() {
    int index = input.readBoundedInt(hashCount + 1);
    if (index != CompactWriter.NEW_HASH) {
      return dictionary[index - 1];
    }
    if (++hashCount == dictionary.length) {
      dictionary = Arrays.copyOf(dictionary, 2 * hashCount);
    }
    dictionary[hashCount] = input.readLong();
    return dictionary[hashCount];
  }

  PackedKey readKey() {
    long tag = input.readSignedVarint();
    if (tag == CompactWriter.TEXT_KEY) {
      return new PackedKey(0, 0, input.readString());
    }
    lastKeyPrefix += tag >> 1;
    return new PackedKey(
        lastKeyPrefix << 16 | input.readByte() << 8 | input.readByte(), input.readLong(), null);
  }

  long readVersion() {
    lastVersion += input.readSignedVarint();
    return lastVersion;
  }

  long readTime() {
    lastTimeMillis += input.readSignedVarint();
    return lastTimeMillis;
  }
}
