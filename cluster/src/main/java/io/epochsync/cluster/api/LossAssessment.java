package io.epochsync.cluster.api;

import java.util.List;

/**
 * What could be lost if {@code node} never returns.
 *
 * @param confirmation identifies the node and each group's risk; see {@link
 *     ClusterService#declareLost}
 * @param groups the groups with a replica on {@code node}
 */
public record LossAssessment(int node, String confirmation, List<Group> groups) {
  /** Whether acknowledged writes can be missing from the remaining replicas. */
  public enum Risk {
    /** Every majority includes a replica that has caught up since its start. */
    NONE,
    /** Only if the disk of a restarted or unreachable node was wiped or restored from a copy. */
    IF_DISK_IS_OLD,
    /** The lost and the empty replicas are a majority, which may have committed further writes. */
    MAJORITY_LOST
  }

  /**
   * One Raft group, with its remaining replicas by condition.
   *
   * @param id the partition, or -1 for the controller
   * @param lastIndex the highest log index that a remaining replica has reported
   * @param currentNodes their replicas have caught up since their start
   * @param restartedNodes their replicas have data, but cannot tell whether it is current
   */
  public record Group(
      int id,
      int teamCount,
      Risk risk,
      long lastIndex,
      List<Integer> currentNodes,
      List<Integer> restartedNodes,
      List<Integer> emptyNodes,
      List<Integer> unreachableNodes) {}
}
