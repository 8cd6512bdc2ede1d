package io.epochsync.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A map from partition numbers to values, in one array. Not thread-safe. */
public final class PartitionTable<T> {
  private final List<@Nullable T> slots = new ArrayList<>();
  private @Nullable List<T> values;

  public @Nullable T get(int partition) {
    return partition >= 0 && partition < slots.size() ? slots.get(partition) : null;
  }

  public T computeIfAbsent(int partition, IntFunction<T> factory) {
    T value = get(partition);
    if (value == null) {
      value = factory.apply(partition);
      put(partition, value);
    }
    return value;
  }

  public void put(int partition, T value) {
    while (slots.size() <= partition) {
      slots.add(null);
    }
    slots.set(partition, value);
    values = null;
  }

  /** Removes the value of {@code partition} if it equals {@code expected}. */
  public void remove(int partition, T expected) {
    if (expected.equals(get(partition))) {
      slots.set(partition, null);
      values = null;
    }
  }

  /** Returns an immutable copy of the values, in the order of their partitions. */
  public List<T> values() {
    if (values == null) {
      values = slots.stream().<T>flatMap(Stream::ofNullable).toList();
    }
    return values;
  }
}
