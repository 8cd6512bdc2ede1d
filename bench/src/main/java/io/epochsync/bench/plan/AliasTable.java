package io.epochsync.bench.plan;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Draws an index in proportion to its weight, in constant time. Immutable. */
final class AliasTable {
  private final float[] thresholds;
  private final int[] aliases;

  AliasTable(double[] weights) {
    int count = weights.length;
    double total = Arrays.stream(weights).sum();
    double[] shares = Arrays.stream(weights).map(weight -> weight * count / total).toArray();
    thresholds = new float[count];
    aliases = IntStream.range(0, count).toArray();
    IntList small = new IntList();
    IntList large = new IntList();
    for (int index = 0; index < count; index++) {
      (shares[index] < 1 ? small : large).add(index);
    }
    while (small.size() > 0 && large.size() > 0) {
      int column = small.removeAt(small.size() - 1);
      int donor = large.removeAt(large.size() - 1);
      thresholds[column] = (float) shares[column];
      aliases[column] = donor;
      shares[donor] -= 1 - shares[column];
      (shares[donor] < 1 ? small : large).add(donor);
    }
  }

  static <T> AliasTable of(List<T> entries, ToDoubleFunction<T> weight) {
    return new AliasTable(entries.stream().mapToDouble(weight).toArray());
  }

  /** Returns a table in which index {@code i} has the weight {@code (i + 1) ^ -exponent}. */
  static AliasTable createZipf(int count, double exponent) {
    return new AliasTable(
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  int drawIndex(SplittableRandom random) {
    long bits = random.nextLong();
    int column = (int) (((bits >>> 32) * aliases.length) >>> 32);
    return (bits & 0xFFFFFF) * 0x1p-24f < thresholds[column] ? column : aliases[column];
  }
}
