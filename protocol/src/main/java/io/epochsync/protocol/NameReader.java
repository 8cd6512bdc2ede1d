package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the two columns that a {@link NameWriter} wrote. Not thread-safe. */
final class NameReader {
  private final ByteReader references;
  private final ByteReader names;

  /** The start and the length of each name, in adjacent elements. */
  private int[] ranges = new int[16];

  private int nameCount;

  NameReader(ByteReader references, ByteReader names) {
    this.references = references;
    this.names = names;
  }

  /** Reads a reference and returns the index of its name, in order of first use. */
  int readIndex() {
    int reference = references.readBoundedInt(nameCount);
    return reference > 0 ? reference - 1 : readNewName();
  }

  private int readNewName() {
    if (2 * nameCount == ranges.length) {
      ranges = Arrays.copyOf(ranges, 2 * ranges.length);
    }
    int length = names.readCount();
    ranges[2 * nameCount] = names.skip(length);
    ranges[2 * nameCount + 1] = length;
    return nameCount++;
  }

  byte[] getArray() {
    return names.getArray();
  }

  int getStart(int index) {
    return ranges[2 * index];
  }

  int getLength(int index) {
    return ranges[2 * index + 1];
  }

  String decodeName(int index) {
    return new String(getArray(), getStart(index), getLength(index), StandardCharsets.UTF_8);
  }
}
