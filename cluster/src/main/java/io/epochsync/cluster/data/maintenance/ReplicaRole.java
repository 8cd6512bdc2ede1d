package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.spi.ClusterView;

/** In descending order of a replica's claim to memory and disk space for derived data. */
enum ReplicaRole {
  LEADER,
  /** Wins the election if the leader fails. */
  SUCCESSOR,
  FOLLOWER;

  static ReplicaRole of(PartitionReplica replica, ClusterView view) {
    if (replica.isLeader()) {
      return LEADER;
    }
    // A follower comes first while it knows no leader.
    int index = view.getReplicaNodes(replica.partition).indexOf(view.getLocalNode());
    return index == 0 || index == 1 ? SUCCESSOR : FOLLOWER;
  }
}
