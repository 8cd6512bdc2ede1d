package io.epochsync.core.store;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one operation needs in memory. Its caller repeats the operation's lookups under {@link
 * CachedStore#attempt} and runs the loads that they collect, until none remain. From the first miss
 * on, everything that the operation uses is pinned, so it progresses however small the caches are.
 * Owned by the state thread.
 */
public final class Prefetch {
  private final Map<Object, Load> loads = new LinkedHashMap<>();
  private final Set<Cache.Item> pinnedItems = new HashSet<>();
  private long requestedBytes;
  private BooleanSupplier cancellation = () -> false;

  /**
   * A read of the store.
   *
   * @param key equal for loads that can replace each other
   * @param byteCount about the memory that the job needs
   * @param isContent whether it reads the content of a patient
   * @param job runs on any thread
   */
  public record Load(
      Object key, long byteCount, boolean isContent, Function<Store, Installation> job) {}

  /** The part of a load that runs on the state thread. */
  public interface Installation {
    /** Returns the loaded item, or null if what was read is outdated. */
    Cache.@Nullable Item install();
  }

  /** Sets the condition under which a load that only this operation awaits fails without a read. */
  public void setCancellation(BooleanSupplier condition) {
    cancellation = condition;
  }

  public boolean isCanceled() {
    return cancellation.getAsBoolean();
  }

  public boolean hasLoads() {
    return !loads.isEmpty();
  }

  /** Returns the size of all loads so far. */
  public long getRequestedBytes() {
    return requestedBytes;
  }

  /** Removes and returns the collected loads. */
  public List<Load> takeLoads() {
    List<Load> taken = List.copyOf(loads.values());
    loads.clear();
    return taken;
  }

  public void retainItem(Cache.@Nullable Item item) {
    if (item != null && requestedBytes > 0 && pinnedItems.add(item)) {
      item.pinCount++;
    }
  }

  /** Unpins everything. Call it when the operation has run or failed. */
  public void releaseItems() {
    pinnedItems.forEach(item -> item.pinCount--);
    pinnedItems.clear();
    requestedBytes = 0;
  }

  void addLoad(Load load) {
    if (loads.putIfAbsent(load.key, load) == null) {
      requestedBytes += Math.max(1, load.byteCount);
    }
  }
}
