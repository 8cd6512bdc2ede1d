package io.epochsync.core.store;

import java.util.Set;

/**
 * The stores of one node, one per Raft group. Every method is thread-safe and can block.
 *
 * <p>A group ID is any {@code int}: a partition's index (0 to 4095) or the controller's ID.
 */
public interface StoreProvider extends AutoCloseable {
  /**
   * Returns the store of {@code groupId}, which is empty if it was never written or was destroyed.
   * Repeated calls return the same store until {@link #destroyStore}. The rows that it has at the
   * first call are durable.
   */
  Store openStore(int groupId);

  /** Returns the IDs of the groups that have rows. */
  Set<Integer> listGroups();

  /**
   * Deletes all rows of {@code groupId} atomically and durably, and erases them from the disk.
   * Later calls on a store that was opened before throw {@link IllegalStateException}.
   */
  void destroyStore(int groupId);

  /** Deletes the files of damaged stores that were kept when empty ones replaced them. */
  default void deleteReplacedFiles() {}

  /** Returns whether the stores' volume has stopped responding. It never blocks; poll it. */
  default boolean isHung() {
    return false;
  }

  /** While {@code isInStorm}, the stores postpone their compactions. It never blocks. */
  default void setInStorm(boolean isInStorm) {}

  /** Releases the files. Batches written after the last {@link Store#sync} can be lost. */
  @Override
  void close();
}
