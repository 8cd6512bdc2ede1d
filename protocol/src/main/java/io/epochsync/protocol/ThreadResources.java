package io.epochsync.protocol;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One native resource for each thread. A thread's first call releases those of the threads that
 * have ended, so their number never exceeds the peak number of live users. Android 8 lacks {@code
 * Cleaner}, which would also wait for a garbage collection. Thread-safe.
 */
final class ThreadResources<T> {
  private final Supplier<T> factory;
  private final Consumer<T> releaser;
  private final Map<Thread, T> resourcesByThread = new HashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // Every instance is a constant.
  private final ThreadLocal<T> cache = ThreadLocal.withInitial(this::acquireResource);

  ThreadResources(Supplier<T> factory, Consumer<T> releaser) {
    this.factory = factory;
    this.releaser = releaser;
  }

  /** Returns the resource of the current thread, which no other thread may use. */
  T getResource() {
    return cache.get();
  }

  synchronized void releaseEndedThreads() {
    for (Iterator<Map.Entry<Thread, T>> entries = resourcesByThread.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Thread, T> entry = entries.next();
      if (!entry.getKey().isAlive()) {
        releaser.accept(entry.getValue());
        entries.remove();
      }
    }
  }

  /**
   * A worker of the common pool loses its thread-local values, and then finds its resource here.
   */
  private synchronized T acquireResource() {
    releaseEndedThreads();
    return resourcesByThread.computeIfAbsent(Thread.currentThread(), unused -> factory.get());
  }
}
