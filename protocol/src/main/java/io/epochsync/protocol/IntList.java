package io.epochsync.protocol;

import java.util.Arrays;

/** A growable list of non-negative integers. The block codec's loops access its array directly. */
final class IntList {
  int[] values = new int[16];
  int size;

  void add(int value) {
    reserve(1)[size++] = value;
  }

  void addRange(IntList source, int start, int end) {
    System.arraycopy(source.values, start, reserve(end - start), size, end - start);
    size += end - start;
  }

  /** Returns the array, with room for {@code count} more values. */
  int[] reserve(int count) {
    if (values.length - size < count) {
      values = Arrays.copyOf(values, Math.max(2 * values.length, size + count));
    }
    return values;
  }

  /** Replaces the content with {@code count} zeros, and returns the array. */
  int[] fillZeros(int count) {
    size = 0;
    Arrays.fill(reserve(count), 0, count, 0);
    size = count;
    return values;
  }

  long countRetainedBytes() {
    return (long) Integer.BYTES * values.length;
  }

  /** Returns the sum of the values in a range, each shifted right by {@code shift} bits. */
  long sumRange(int start, int end, int shift) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += values[index] >>> shift;
    }
    return sum;
  }

  void writeVarints(ByteWriter output) {
    int[] source = values;
    byte[] target = output.reserve(size);
    int start = output.size();
    int bits = 0;
    for (int index = 0, count = size; index < count; index++) {
      target[start + index] = (byte) source[index];
      bits |= source[index];
    }
    if (bits <= Byte.MAX_VALUE) {
      output.setSize(start + size);
      return;
    }
    for (int index = 0; index < size; index++) {
      output.writeVarint(source[index]);
    }
  }

  /** Replaces the content with all remaining varints of {@code input}. */
  void readVarints(ByteReader input) {
    size = 0;
    int[] target = reserve(input.getRemaining());
    byte[] source = input.getArray();
    int count = 0;
    while (input.hasRemaining()) {
      int start = input.getPosition();
      int length = 0;
      for (int limit = input.getRemaining();
          length < limit && source[start + length] >= 0;
          length++) {
        target[count + length] = source[start + length];
      }
      input.skip(length);
      count += length;
      if (input.hasRemaining()) {
        target[count++] = input.readVarintAsInt();
      }
    }
    size = count;
  }
}
