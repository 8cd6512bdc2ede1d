package io.epochsync.cluster;

import java.util.List;

/**
 * The condition of one node's replicas, for metrics.
 *
 * @param voterCount the node's voting replicas, including that of the controller
 * @param waitingVoterCount those that do not serve or have no leader
 * @param stoppedReplicaCount the replicas that have stopped and are not rebuilt automatically
 * @param digestMismatchCount the replicas that do not serve because their digest differs from a
 *     peer's
 * @param oldestUnerasedPurgeAgeMillis among the purges in the node's directories; 0 if all are
 *     erased
 * @param movedReaderCount the pulls that the node has passed to a follower since it started
 */
public record NodeStatistics(
    int voterCount,
    int waitingVoterCount,
    int stoppedReplicaCount,
    int digestMismatchCount,
    long oldestUnerasedPurgeAgeMillis,
    long movedReaderCount,
    List<QueueStatistics> queues) {
  /** The statistics of a node that has not joined a cluster. */
  public static final NodeStatistics EMPTY = new NodeStatistics(0, 0, 0, 0, 0, 0, List.of());
}
