package io.epochsync.cluster;

/**
 * The condition of one node's replicas, for metrics.
 *
 * @param voterCount the node's voting replicas, including that of the controller
 * @param waitingVoterCount those that do not serve or have no leader
 * @param oldestUnerasedPurgeAgeMillis among the purges in the node's directories; 0 if all are
 *     erased
 */
public record NodeStatistics(
    int voterCount, int waitingVoterCount, long oldestUnerasedPurgeAgeMillis) {}
