package io.epochsync.cluster.api;

import io.epochsync.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and replicas of the cluster, as their latest heartbeats describe them.
 *
 * @param clusterId 16 hexadecimal digits
 * @param isCurrent false if the controller did not answer. The placement then comes from the cache
 *     of {@code reportingNode}, and only that node's replicas have a known condition.
 * @param isSettled whether every replica serves, every group has a leader, and no move is under way
 *     or due
 * @param featureLevel the committed level, at which leaders write log entries
 * @param history the ID of the current history, which each declared restore changes
 * @param isClosed whether tablets are refused after a restore
 * @param controller the controller's Raft group, whose {@code id} is -1
 */
public record ClusterStatus(
    String clusterId,
    boolean isCurrent,
    int reportingNode,
    boolean isSettled,
    int replicationFactor,
    int teamCount,
    int signingKeyId,
    int featureLevel,
    String history,
    boolean isClosed,
    List<String> warnings,
    List<Node> nodes,
    Group controller,
    List<Group> partitions) {

  /** Whether a node takes replicas. */
  public enum NodeMode {
    /** It takes its share of replicas. */
    @Tag(0)
    ACTIVE,
    /** It holds no replicas until it replaces another node. */
    @Tag(1)
    SPARE,
    /** Its replicas move to other nodes, and it takes no new ones. */
    @Tag(2)
    DRAINING,
    /** As {@link #DRAINING}, and it leaves the cluster with its last replica. */
    @Tag(3)
    REMOVING,
    /** It has left the cluster, and cannot join again until it is added. */
    @Tag(4)
    REMOVED
  }

  /** What the controller concludes from a node's heartbeats. */
  public enum NodeHealth {
    @Tag(0)
    UP,
    /** It hands over its leaders because it is about to stop. */
    @Tag(1)
    STOPPING,
    /** Its heartbeats have stopped. */
    @Tag(2)
    DOWN,
    /** It has been down for longer than the replacement timeout. */
    @Tag(3)
    DEAD,
    @Tag(4)
    UNKNOWN,
    /** An operator has declared that it never returns. Only the status has this value. */
    @Tag(5)
    LOST
  }

  /** A replica's part in its Raft group. */
  public enum ReplicaRole {
    LEADER,
    FOLLOWER,
    /** It is catching up and does not vote. */
    LEARNER
  }

  /**
   * One node. The counts cover partitions only.
   *
   * @param loadPerSecond the work that its replicas served recently
   * @param version its release, or the empty string if it has not reported
   * @param minFeatureLevel the lowest level that its release supports, or 0 if it has not reported
   * @param maxFeatureLevel the highest such level
   * @param slowReason null unless the node leads fewer partitions because of its speed
   * @param history the highest values of each 5 s in the last 5 minutes, oldest first
   */
  public record Node(
      int id,
      String peerAddress,
      String clientUrl,
      String zone,
      NodeMode mode,
      NodeHealth health,
      int replicaCount,
      int leaderCount,
      long loadPerSecond,
      String version,
      int minFeatureLevel,
      int maxFeatureLevel,
      long requestMillis,
      int cpuPressurePercent,
      @Nullable String slowReason,
      List<Sample> history) {}

  /**
   * The performance of a node at one time.
   *
   * @param requestMillis the median latency of its live pushes, or 0 if it had none
   * @param cpuPressurePercent the time in which its request threads ran or waited for a core, as a
   *     share of its cores
   */
  public record Sample(long requestMillis, int cpuPressurePercent) {}

  /**
   * One Raft group.
   *
   * @param leader the leader's node, or -1
   */
  public record Group(int id, int leader, int teamCount, List<Replica> replicas) {}

  /**
   * One replica.
   *
   * @param lag how many entries it is behind the group's most advanced replica. Replicas report at
   *     different times, so a busy group shows up to one heartbeat interval of entries.
   * @param waitingFor what it waits for before it serves, or null if it serves
   * @param isCaughtUp whether it leads, or is a voter that keeps up with the leader's log and has
   *     the disk space to continue
   */
  public record Replica(
      int node,
      ReplicaRole role,
      long appliedIndex,
      long lag,
      @Nullable String waitingFor,
      boolean isCaughtUp) {}
}
