package io.epochsync.core.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps items of all partitions of a node within a byte budget, by the clock algorithm. Items
 * shrink only in {@link #trim}, so whatever a task has looked up stays valid until the task ends.
 * Owned by the state thread.
 */
public final class Cache {
  private static final int MAX_VISITS_PER_TRIM = 256;

  private final long budgetBytes;
  private final List<Runnable> trimActions = new ArrayList<>();
  private long usedBytes;
  private int itemCount;
  private BooleanSupplier spareItemEvictor = () -> false;

  /** The next item to visit in a circular list. */
  private @Nullable Item hand;

  /** The only item that may stay beyond the budget although nothing else is charged for it. */
  private @Nullable Item exemptItem;

  /** Memory that can be loaded again from a partition's store. */
  public abstract static class Item {
    final CachedStore store;
    private final Cache cache;
    private Item previous = this;
    private Item next = this;
    private long chargedBytes;
    private boolean wasUsed = true;
    int pinCount;

    protected Item(CachedStore store, Cache cache) {
      this.store = store;
      this.cache = cache;
    }

    /** Notes a use, and pins the item if a {@link Prefetch} is running. */
    public final void markUsed() {
      wasUsed = true;
      store.retainItem(this);
    }

    /** Takes the cache's only exemption, if this item has more than half of the budget. */
    protected final void takeExemption() {
      if (chargedBytes > cache.budgetBytes / 2) {
        cache.exemptItem = this;
      }
    }

    protected final boolean isExempt() {
      return equals(cache.exemptItem);
    }

    /** Sets the item's size. With 0, it leaves the cache. */
    protected final void chargeBytes(long byteCount) {
      if (store.isAttached()) {
        cache.updateItem(this, byteCount);
      } else {
        store.deferCharge(this, byteCount);
      }
    }

    /** Releases memory if the item can. {@code wasRecentlyUsed} refers to the previous call. */
    protected abstract void shrink(boolean wasRecentlyUsed);

    /** Frees what the collector would not, because the item's partition has been discarded. */
    protected void onDetached() {}
  }

  public Cache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /**
   * Sets what evicts some of the items that were only loaded in advance, before any other item
   * shrinks. It returns false if none is left.
   */
  public void setSpareItemEvictor(BooleanSupplier evictor) {
    spareItemEvictor = evictor;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns whether the cache uses less than {@code fraction} of its budget. */
  public boolean isBelow(double fraction) {
    return usedBytes < fraction * getBudgetBytes();
  }

  public int getItemCount() {
    return itemCount;
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Ends the exemption if a starting load of {@code byteCount} exceeds the budget too. */
  public void recordLoad(long byteCount) {
    if (byteCount > budgetBytes) {
      exemptItem = null;
    }
  }

  /** Runs {@code action} when no task uses what it has looked up so far. */
  void runAtNextTrim(Runnable action) {
    trimActions.add(action);
  }

  /** Visits a bounded number of items, while the cache exceeds its budget. */
  public void trim() {
    trimActions.forEach(Runnable::run);
    trimActions.clear();
    if (usedBytes > budgetBytes && spareItemEvictor.getAsBoolean()) {
      return;
    }
    for (long count = Math.min(MAX_VISITS_PER_TRIM, 2L * itemCount);
        count > 0 && usedBytes > budgetBytes;
        count--) {
      Item item = advanceHand();
      boolean wasUsed = item.wasUsed;
      item.wasUsed = false;
      if (item.pinCount == 0) {
        item.shrink(wasUsed);
      }
    }
  }

  void removeItems(CachedStore store) {
    for (int count = itemCount; count > 0; count--) {
      Item item = advanceHand();
      if (item.store.equals(store)) {
        updateItem(item, 0);
        item.onDetached();
      }
    }
  }

  private Item advanceHand() {
    Item item = Objects.requireNonNull(hand);
    hand = item.next;
    return item;
  }

  private void updateItem(Item item, long byteCount) {
    if (item.chargedBytes == 0 && byteCount > 0) {
      hand = hand == null ? item : hand;
      item.next = hand;
      item.previous = hand.previous;
      item.previous.next = item;
      hand.previous = item;
      itemCount++;
    } else if (item.chargedBytes > 0 && byteCount == 0) {
      if (item.equals(hand)) {
        hand = itemCount == 1 ? null : item.next;
      }
      if (item.isExempt()) {
        exemptItem = null;
      }
      item.previous.next = item.next;
      item.next.previous = item.previous;
      item.previous = item;
      item.next = item;
      itemCount--;
    }
    usedBytes += byteCount - item.chargedBytes;
    item.chargedBytes = byteCount;
  }
}
