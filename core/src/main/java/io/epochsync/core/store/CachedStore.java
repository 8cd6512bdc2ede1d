package io.epochsync.core.store;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's store as its state thread sees it: through caches.
 *
 * <p>A miss under {@link #attempt} is collected for a worker. Any other miss reads the store at
 * once, so results never depend on a complete prefetch; it is counted, because it blocks the
 * thread. Owned by the thread that loads the partition, and from {@link #attachCaches} on by the
 * state thread.
 */
public final class CachedStore {
  public final StateCaches caches;
  public final ChangeTracker changes;
  private final Store store;
  private @Nullable Map<Cache.Item, Long> deferredCharges = new LinkedHashMap<>();
  private @Nullable Prefetch prefetch;
  private long blockingLoadCount;
  private boolean isReplaced;
  private boolean isIncomplete;
  long changedPageBytes;

  /** Unwinds an attempt. */
  private static final class MissException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MissException() {
      super(null, null, false, false);
    }
  }

  public CachedStore(Store store, StateCaches caches, ChangeTracker changes) {
    this.store = store;
    this.caches = caches;
    this.changes = changes;
  }

  /** Returns the store for work that runs on a worker. */
  public Store getRows() {
    return store;
  }

  /** Starts to account for the partition's items in the node's caches. */
  public void attachCaches() {
    Map<Cache.Item, Long> charges = Objects.requireNonNull(deferredCharges);
    deferredCharges = null;
    charges.forEach(Cache.Item::chargeBytes);
  }

  /** Removes the items of a discarded partition from the node's caches. */
  public void detachCaches() {
    caches.listCaches().forEach(cache -> cache.removeItems(this));
    deferredCharges = new LinkedHashMap<>();
  }

  /** Records that a snapshot replaces the rows, which then no longer match this state. */
  public void markReplaced() {
    isReplaced = true;
  }

  public boolean isReplaced() {
    return isReplaced;
  }

  /** Sets whether the state has only a part of an entry, which no reader may see. */
  public void setIncomplete(boolean hasPartOfEntry) {
    isIncomplete = hasPartOfEntry;
  }

  public boolean isIncomplete() {
    return isIncomplete;
  }

  /** Returns how often the state thread has read the store. */
  public long getBlockingLoadCount() {
    return blockingLoadCount;
  }

  /** Returns the memory of the pages that only a checkpoint with a flush can release. */
  public long getChangedPageBytes() {
    return changedPageBytes;
  }

  /**
   * Returns the result of {@code lookup}, which must change nothing. At its first miss, adds a load
   * to {@code target} and returns null.
   */
  public <T> @Nullable T attempt(Prefetch target, Supplier<? extends @Nullable T> lookup) {
    Prefetch outer = prefetch;
    prefetch = target;
    try {
      return lookup.get();
    } catch (MissException e) {
      return null;
    } finally {
      prefetch = outer;
    }
  }

  /** Returns the result of {@code lookup}, or null if it misses or {@link #isIncomplete}. */
  public <T> @Nullable T findLoaded(Supplier<? extends @Nullable T> lookup) {
    return isIncomplete ? null : attempt(new Prefetch(), lookup);
  }

  /** Returns only after {@code load} has run. */
  public void handleMiss(Prefetch.Load load) {
    if (prefetch != null) {
      prefetch.addLoad(load);
      throw new MissException();
    }
    readBlocking(load.job()).install();
  }

  /** Runs {@code reader} on the state thread, and counts it as a blocking load. */
  public <T> T readBlocking(Function<Store, T> reader) {
    blockingLoadCount += isAttached() ? 1 : 0;
    return reader.apply(store);
  }

  /** Adds {@code load}, which will probably be needed next, to the running attempt. */
  void readAhead(Prefetch.Load load) {
    if (prefetch != null) {
      prefetch.addLoad(load);
    }
  }

  void retainItem(Cache.Item item) {
    if (prefetch != null) {
      prefetch.retainItem(item);
    }
  }

  /** Returns whether the state thread owns the store, and its items are in the caches. */
  public boolean isAttached() {
    return deferredCharges == null;
  }

  void deferCharge(Cache.Item item, long byteCount) {
    Objects.requireNonNull(deferredCharges).put(item, byteCount);
  }
}
