package io.epochsync.cluster.data.routing;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.Lists;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a shard's own calls have shown about the leaders of partitions. A call to a machine that has
 * vanished costs a whole timeout, so a failed call discards all hints that name its node. A probe
 * tells such a node from one whose call is only slow. Owned by the event loop.
 */
final class LeaderHints {
  /** Longer than the controller needs to report the successors of a failed node. */
  private static final int FAILURE_RETENTION_HEARTBEATS = 10;

  /** After this time, the controller's table in the view is at least as current as a hint. */
  private static final int HINT_LIFETIME_HEARTBEATS = 3;

  private static final long PROBE_INTERVAL_MILLIS = 500;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final int[] leaders;

  private final long[] responseMillis;

  private final Map<Integer, Long> failureMillisByNode = new HashMap<>();
  private final Map<Integer, Long> probeMillisByNode = new HashMap<>();
  private final Map<Integer, Long> probeResponseMillisByNode = new HashMap<>();

  LeaderHints(EventLoop loop, PeerRpc rpc, ClusterView view) {
    this.loop = loop;
    this.rpc = rpc;
    this.view = view;
    leaders = new int[view.getPartitionCount()];
    responseMillis = new long[leaders.length];
    Arrays.fill(leaders, RaftGroup.NO_LEADER);
  }

  /** Returns {@link RaftGroup#NO_LEADER} without a current hint. */
  int getLeader(int partition) {
    return loop.getMonotonicMillis() - responseMillis[partition]
            < HINT_LIFETIME_HEARTBEATS * view.getHeartbeatMillis()
        ? leaders[partition]
        : RaftGroup.NO_LEADER;
  }

  /** Returns the replicas that have not failed a call recently, or else all. */
  List<Integer> listCandidates(int partition) {
    List<Integer> nodes = view.getReplicaNodes(partition);
    List<Integer> candidates = Lists.subtract(nodes, listFailedNodes());
    return candidates.isEmpty() ? nodes : candidates;
  }

  /**
   * Returns the nodes that have failed a call recently, and have not responded since, and those
   * with degraded links.
   */
  List<Integer> listFailedNodes() {
    if (failureMillisByNode.isEmpty()) {
      return view.getDegradedPeers();
    }
    long expiryMillis =
        loop.getMonotonicMillis() - FAILURE_RETENTION_HEARTBEATS * view.getHeartbeatMillis();
    failureMillisByNode.values().removeIf(failureMillis -> failureMillis < expiryMillis);
    return Lists.union(List.copyOf(failureMillisByNode.keySet()), view.getDegradedPeers());
  }

  /** Records that {@code node} has responded, and has named {@code leader}. */
  void recordResponse(int partition, int node, int leader) {
    failureMillisByNode.remove(node);
    recordLeader(partition, leader);
  }

  void recordLeader(int partition, int leader) {
    leaders[partition] = leader;
    responseMillis[partition] = loop.getMonotonicMillis();
  }

  /** Call it while a call has waited for {@code node} since {@code sentMillis}. */
  void probeIfSilent(int node, long sentMillis) {
    long nowMillis = loop.getMonotonicMillis();
    long lastMillis = Math.max(sentMillis, probeMillisByNode.getOrDefault(node, sentMillis));
    if (nowMillis - lastMillis >= PROBE_INTERVAL_MILLIS) {
      probeMillisByNode.put(node, nowMillis);
      rpc.call(
              node,
              RaftHost.CONTROLLER_GROUP,
              RpcTypes.CHECK_RUNNING,
              new byte[0],
              2 * PROBE_INTERVAL_MILLIS)
          .thenRun(
              () -> {
                failureMillisByNode.remove(node);
                probeResponseMillisByNode.put(node, loop.getMonotonicMillis());
              });
    }
  }

  /** Records a failure, unless {@code node} has recently answered a probe. */
  void recordTimeout(int node) {
    long limitMillis = loop.getMonotonicMillis() - 2 * PROBE_INTERVAL_MILLIS;
    if (probeResponseMillisByNode.getOrDefault(node, Long.MIN_VALUE) < limitMillis) {
      recordFailure(node);
    }
  }

  void recordFailure(int node) {
    failureMillisByNode.put(node, loop.getMonotonicMillis());
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] == node) {
        leaders[partition] = RaftGroup.NO_LEADER;
      }
    }
  }
}
