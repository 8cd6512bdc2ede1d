package io.epochsync.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Operations on immutable lists. Each keeps the order of its first argument. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  public static <T> List<T> union(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  public static <T> List<T> subtract(List<T> first, List<T> second) {
    Set<T> excluded = new HashSet<>(second);
    return first.stream().filter(element -> !excluded.contains(element)).toList();
  }
}
