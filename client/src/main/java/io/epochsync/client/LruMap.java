package io.epochsync.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A map that evicts its least recently used entry when it exceeds its capacity. */
final class LruMap<K, V> extends LinkedHashMap<K, V> {
  private static final long serialVersionUID = 1L;

  private final int capacity;
  private final transient Consumer<V> evictionListener;

  LruMap(int capacity) {
    this(capacity, value -> {});
  }

  LruMap(int capacity, Consumer<V> evictionListener) {
    super(16, 0.75f, true);
    this.capacity = capacity;
    this.evictionListener = evictionListener;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    if (size() <= capacity) {
      return false;
    }
    evictionListener.accept(eldest.getValue());
    return true;
  }
}
