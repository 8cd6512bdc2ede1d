package io.epochsync.core.model;

import java.util.List;
import java.util.stream.Stream;

/** Operations on short immutable lists. Each keeps the order of its first argument. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  public static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  public static <T> List<T> subtract(List<T> first, List<T> second) {
    return first.stream().filter(element -> !second.contains(element)).toList();
  }
}
