package io.epochsync.cluster.control.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The condition of a node's disks. Readiness and the stop check get it through the wait reasons of
 * the replicas, and the controller's repairs through the {@link NodeFaults}.
 *
 * @param hasShortage whether admission refuses new data for lack of disk space
 * @param isFull whether the log takes only the entries that cannot commit without it
 * @param isMissingEntries whether a leader withholds committed entries for that reason
 */
public record DiskHealth(
    boolean hasShortage,
    boolean isFull,
    boolean isMissingEntries,
    boolean isLogHung,
    boolean isStoreHung) {
  /** Returns the faults that either of two shards has measured. */
  public DiskHealth combineWith(DiskHealth other) {
    return new DiskHealth(
        hasShortage || other.hasShortage,
        isFull || other.isFull,
        isMissingEntries || other.isMissingEntries,
        isLogHung || other.isLogHung,
        isStoreHung || other.isStoreHung);
  }

  /** Returns why the disks keep a replica from serving, or null. The controller uses no store. */
  public @Nullable String findWaitReason(boolean usesStore) {
    if (isLogHung) {
      return "waiting for a write to the node's log, whose disk does not respond";
    }
    if (isStoreHung && usesStore) {
      return "waiting for the node's store, whose disk does not respond";
    }
    return isMissingEntries
        ? "waiting for free disk space, without which the node gets no log entries"
        : null;
  }

  public NodeFaults createFaults(
      List<Integer> unreachableNodes, List<Integer> longUnreachableNodes) {
    return new NodeFaults(
        hasShortage, isFull, isLogHung || isStoreHung, unreachableNodes, longUnreachableNodes);
  }
}
