package io.epochsync.cluster.control.state;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the latest heartbeats say about nodes and replicas, at one instant. Immutable. */
public final class Observation {
  /**
   * One node.
   *
   * @param silenceMillis the time since its last heartbeat or, without one, since the election
   * @param supportedLevels those of its last heartbeat, or {@link LevelRange#UNKNOWN}
   * @param release the version in its last heartbeat, or the empty string
   * @param replicas empty unless the node is running
   */
  public record Node(
      int id,
      NodeHealth health,
      long silenceMillis,
      LevelRange supportedLevels,
      String release,
      NodeFaults faults,
      List<ReplicaReport> replicas) {}

  private record ReplicaId(int group, int node) {}

  private record Leader(int node, ReplicaReport.Leadership leadership) {}

  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final Map<ReplicaId, ReplicaReport> replicas = new HashMap<>();
  private final Map<Integer, Leader> leaders = new HashMap<>();

  public Observation(List<Node> observedNodes) {
    for (Node node : observedNodes) {
      nodes.put(node.id(), node);
      for (ReplicaReport replica : node.replicas()) {
        replicas.put(new ReplicaId(replica.group(), node.id()), replica);
        ReplicaReport.Leadership leadership = replica.leadership();
        if (leadership != null) {
          leaders.merge(
              replica.group(),
              new Leader(node.id(), leadership),
              (first, second) ->
                  first.leadership().term() >= second.leadership().term() ? first : second);
        }
      }
    }
  }

  public static Observation read(ByteReader reader) {
    return new Observation(
        reader.readList(
            input ->
                new Node(
                    input.readVarintAsInt(),
                    input.readEnum(NodeHealth.values()),
                    input.readVarint(),
                    new LevelRange(input.readVarintAsInt(), input.readVarintAsInt()),
                    input.readString(),
                    NodeFaults.CODEC.decode(input.readBytes()),
                    input.readList(ReplicaReport::read))));
  }

  public void write(ByteWriter writer) {
    writer.writeList(
        nodes.values(),
        (node, output) ->
            output
                .writeVarint(node.id())
                .writeEnum(node.health())
                .writeVarint(node.silenceMillis())
                .writeVarint(node.supportedLevels().minimum())
                .writeVarint(node.supportedLevels().maximum())
                .writeString(node.release())
                .writeBytes(NodeFaults.CODEC.encode(node.faults()))
                .writeList(node.replicas(), ReplicaReport::write));
  }

  public Node getNode(int node) {
    Node observed = nodes.get(node);
    return observed != null
        ? observed
        : new Node(node, NodeHealth.UNKNOWN, 0, LevelRange.UNKNOWN, "", NodeFaults.NONE, List.of());
  }

  public NodeHealth getHealth(int node) {
    return getNode(node).health();
  }

  public boolean isUp(int node) {
    return getHealth(node) == NodeHealth.UP;
  }

  /**
   * Returns whether {@code node} and a running voter of {@code placement} cannot reach each other.
   * Both must report it, because one report can be from before the other node's restart.
   */
  public boolean hasCutLink(Placement placement, int node) {
    return isMutuallyListed(placement, node, NodeFaults::unreachableNodes);
  }

  /**
   * Returns the voters whose link to another has been cut for the replacement timeout. It omits the
   * leader, which may be the only current one of the two.
   */
  public List<Integer> listPersistentlyCutFollowers(Placement placement) {
    return placement.voters().stream()
        .map(Member::node)
        .filter(node -> isMutuallyListed(placement, node, NodeFaults::longUnreachableNodes))
        .filter(node -> node != getLeaderNode(placement.group()))
        .toList();
  }

  private boolean isMutuallyListed(
      Placement placement, int node, Function<NodeFaults, List<Integer>> listPeers) {
    List<Integer> peers = listPeers.apply(getNode(node).faults());
    return !peers.isEmpty()
        && placement.voters().stream()
            .map(Member::node)
            .filter(peers::contains)
            .anyMatch(voter -> listPeers.apply(getNode(voter).faults()).contains(node));
  }

  /** Returns whether a new replica of {@code placement} on {@code node} may never catch up. */
  public boolean isBlocked(Placement placement, int node) {
    return getNode(node).faults().hasDiskShortage() || isStalled(placement, node);
  }

  /** Returns whether a replica of {@code placement} on {@code node} cannot get its entries now. */
  public boolean isStalled(Placement placement, int node) {
    NodeFaults faults = getNode(node).faults();
    return faults.isDiskFull() || faults.isDiskHung() || hasCutLink(placement, node);
  }

  public @Nullable ReplicaReport findReplica(int group, int node) {
    return replicas.get(new ReplicaId(group, node));
  }

  public ReplicaReport.Load getLoad(int group, int node) {
    ReplicaReport replica = findReplica(group, node);
    return replica == null ? ReplicaReport.Load.NONE : replica.load();
  }

  /** Returns the running node that claims the highest term, or {@link RaftGroup#NO_LEADER}. */
  public int getLeaderNode(int group) {
    Leader leader = leaders.get(group);
    return leader == null ? RaftGroup.NO_LEADER : leader.node();
  }

  /** Returns whether the group's leader reports that its configuration equals {@code placement}. */
  public boolean hasReached(Placement placement) {
    Leader leader = leaders.get(placement.group());
    return leader != null && leader.leadership().reachedRevision() == placement.revision();
  }

  /** Returns whether {@code node} is up and its replica of {@code group} serves. */
  public boolean isServing(int group, int node) {
    ReplicaReport replica = findReplica(group, node);
    return replica != null && replica.waitingFor() == null && isUp(node);
  }

  /** Returns whether the group has a leader and no move, and all its voters serve. */
  public boolean isHealthy(Placement placement) {
    if (placement.isMoving() || !hasReached(placement)) {
      return false;
    }
    for (Member voter : placement.voters()) {
      if (!isServing(placement.group(), voter.node())) {
        return false;
      }
    }
    return true;
  }

  /** Returns the nodes to which the group's leadership can be transferred now. */
  public List<Integer> getSuccessorNodes(int group) {
    Leader leader = leaders.get(group);
    return leader == null
        ? List.of()
        : leader.leadership().successorNodes().stream()
            .filter(node -> isServing(group, node))
            .toList();
  }
}
