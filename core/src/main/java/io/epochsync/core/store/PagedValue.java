package io.epochsync.core.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A value of a {@link PagedMap}, which is stored as a row of type {@code R}. */
public abstract class PagedValue<R> {
  @Nullable MapPage<?, ?> page;

  public abstract String getKey();

  /** Returns the immutable row for {@code checkpoint}, and adds any other changed rows to it. */
  protected abstract R captureRow(Checkpoint checkpoint);

  /** Returns about the memory of the value. After it grows, call {@link #markGrown}. */
  protected abstract long estimateBytes();

  /** Returns whether the value has state that its row lacks, so that it must stay in memory. */
  protected boolean isPinned() {
    return false;
  }

  /** Returns whether the value has changes that only a later checkpoint adds to its rows. */
  protected boolean hasDeferredChanges() {
    return false;
  }

  /** Keeps the value's page in memory until it is captured without deferred changes. */
  public final void markDeferred() {
    if (page != null) {
      page.setChanged(true);
    }
  }

  /** Makes the next checkpoint store the value, if it is in a map. */
  public final void markDirty() {
    if (page != null) {
      page.markDirty();
    }
  }

  /**
   * As {@link #markDirty}. Also charges the value's new size, and splits a page that is too large.
   */
  protected final void markGrown() {
    if (page != null) {
      page.measureGrowth();
    }
  }

  /** Notes a lookup that has bypassed the map. */
  public final void markUsed() {
    Objects.requireNonNull(page).markUsed();
  }
}
