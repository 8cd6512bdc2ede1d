package io.epochsync.cluster.runtime;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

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
 * @param backupLagMillis see {@code DataPlane.getBackupLagMillis}
 * @param movedReaderCount the pulls that the node has passed to a follower since it started
 */
public record NodeStatistics(
    int voterCount,
    int waitingVoterCount,
    int stoppedReplicaCount,
    int digestMismatchCount,
    long oldestUnerasedPurgeAgeMillis,
    long backupLagMillis,
    long movedReaderCount,
    boolean leadsFirstPartition,
    Map<SchedulingDecision, Long> decisionCounts,
    Map<RuleViolation, Long> violationCounts,
    List<QueueStatistics> queues) {
  /** The statistics of a node that has not joined a cluster. */
  public static final NodeStatistics EMPTY =
      new NodeStatistics(0, 0, 0, 0, 0, 0, 0, false, Map.of(), Map.of(), List.of());

  /** Returns the statistics of two shards together. Both have the same queues. */
  public NodeStatistics combineWith(NodeStatistics other) {
    Map<SchedulingDecision, Long> counts = new EnumMap<>(SchedulingDecision.class);
    counts.putAll(decisionCounts);
    other.decisionCounts.forEach((decision, count) -> counts.merge(decision, count, Long::sum));
    Map<RuleViolation, Long> violations = new HashMap<>(violationCounts);
    other.violationCounts.forEach((labels, count) -> violations.merge(labels, count, Long::sum));
    return new NodeStatistics(
        voterCount + other.voterCount,
        waitingVoterCount + other.waitingVoterCount,
        stoppedReplicaCount + other.stoppedReplicaCount,
        digestMismatchCount + other.digestMismatchCount,
        Math.max(oldestUnerasedPurgeAgeMillis, other.oldestUnerasedPurgeAgeMillis),
        Math.max(backupLagMillis, other.backupLagMillis),
        movedReaderCount + other.movedReaderCount,
        leadsFirstPartition || other.leadsFirstPartition,
        counts,
        violations,
        IntStream.range(0, queues.size())
            .mapToObj(index -> queues.get(index).combineWith(other.queues.get(index)))
            .toList());
  }
}
