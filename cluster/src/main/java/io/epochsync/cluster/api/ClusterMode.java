package io.epochsync.cluster.api;

/**
 * What a node knows of its cluster, which decides the services that it offers. Each mode permits
 * all that the earlier ones do. Each route declares its first mode, which is checked for each
 * request and each item of a batch. A service is checked again whenever a later step of a request
 * fetches it.
 */
public enum ClusterMode {
  /** The node has not joined a cluster. It offers no service. */
  JOINING,

  /**
   * Until the declaration of a restore is committed, the shards do not know that the cluster is
   * closed.
   */
  DECLARING_RESTORE,

  /** The node's files are a clone, which can be that of a moved node or of a restored cluster. */
  CHECKING_FILES,

  /** A restore writes the partitions one by one, so nothing else may use them. */
  RESTORING,

  /** Partitions disagree, and would acknowledge a write without effect. */
  INCONSISTENT,

  /**
   * The shards refuse tablets and team reviewers. They check that themselves, because a stream
   * outlasts its request.
   */
  CLOSED,

  OPEN;

  public boolean precedes(ClusterMode other) {
    return compareTo(other) < 0;
  }
}
