package io.epochsync.bench.plan;

import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A growable list of {@code int}. Not thread-safe. */
public final class IntList {
  private static final int[] EMPTY = new int[0];

  private int[] values = EMPTY;
  private int size;

  public static IntList[] createLists(int count) {
    return Stream.generate(IntList::new).limit(count).toArray(IntList[]::new);
  }

  public int size() {
    return size;
  }

  public int get(int index) {
    return values[Objects.checkIndex(index, size)];
  }

  public void add(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size + size / 2 + 8);
    }
    values[size++] = value;
  }

  /** Returns the number of elements below {@code limit}, which must all precede the others. */
  public int countBelow(int limit) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (values[middle] < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Puts {@code value} at a uniformly drawn index and moves that index's element to the end. */
  void addAtRandomIndex(int value, SplittableRandom random) {
    add(value);
    int index = random.nextInt(size);
    values[size - 1] = values[index];
    values[index] = value;
  }

  /** Removes and returns the element at {@code index}, and moves the last element there. */
  int removeAt(int index) {
    int value = get(index);
    values[index] = values[--size];
    return value;
  }

  int removeRandom(SplittableRandom random) {
    return removeAt(random.nextInt(size));
  }

  void removeValue(int value) {
    int index = 0;
    while (get(index) != value) {
      index++;
    }
    removeAt(index);
  }

  int[] toArray() {
    return Arrays.copyOf(values, size);
  }

  static IntList copyOf(IntStream values) {
    IntList list = new IntList();
    values.forEachOrdered(list::add);
    return list;
  }
}
