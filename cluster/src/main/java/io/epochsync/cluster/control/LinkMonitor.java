package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.protocol.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Probes the nodes that share a group with this one, and replaces a connection that is stalled or
 * slow. Two followers exchange no message, so nothing else shows that they could not elect a
 * leader. Runs on the main shard's loop.
 */
final class LinkMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final Network network;
  private final StateCache cache;
  private final JoinedShards shards;
  private final Map<Integer, LinkHistory> linksByNode = new TreeMap<>();
  private List<Integer> degradedPeers = List.of();
  private long responseMillis;

  LinkMonitor(EventLoop loop, PeerRpc rpc, Network network, StateCache cache, JoinedShards shards) {
    this.loop = loop;
    this.rpc = rpc;
    this.network = network;
    this.cache = cache;
    this.shards = shards;
    responseMillis = loop.getMonotonicMillis();
  }

  /** Returns the peers whose links have been cut or degraded for {@code minDurationMillis}. */
  List<Integer> listUnreachableNodes(long minDurationMillis) {
    return listPeers(link -> link.isUnusableSince(loop.getMonotonicMillis() - minDurationMillis));
  }

  List<NodePressure.RoundTrip> listRoundTrips() {
    return linksByNode.entrySet().stream()
        .filter(entry -> !entry.getValue().hasFailedLastProbe())
        .map(
            entry ->
                new NodePressure.RoundTrip(entry.getKey(), entry.getValue().getRoundTripMillis()))
        .toList();
  }

  /** Returns the time since any peer has answered, or since there was none to probe. */
  long getSilenceMillis() {
    return loop.getMonotonicMillis() - responseMillis;
  }

  /** Returns how long {@code node} has left its probes unanswered, or 0 if it gets none. */
  long getUnansweredMillis(int node) {
    LinkHistory link = linksByNode.get(node);
    return link == null ? 0 : link.getUnansweredMillis(loop.getMonotonicMillis());
  }

  /** Probes from now on. A failed peer is probed until it answers, also without a shared group. */
  void probePeers() {
    loop.schedule(PROBE_INTERVAL_MILLIS, this::probePeers);
    Set<Integer> peers = new TreeSet<>(listPeers(LinkHistory::hasFailedLastProbe));
    peers.removeIf(node -> cache.getState().getNode(node).mode() == ClusterStatus.NodeMode.REMOVED);
    cache.getState().getPlacements().stream()
        .filter(placement -> placement.findMember(cache.getLocalNode()) != null)
        .forEach(placement -> peers.addAll(placement.getHostedNodes()));
    peers.remove(cache.getLocalNode());
    linksByNode.keySet().retainAll(peers);
    if (peers.isEmpty()) {
      responseMillis = loop.getMonotonicMillis();
    }
    compareLinks();
    for (int peer : peers) {
      LinkHistory link = linksByNode.computeIfAbsent(peer, _ -> new LinkHistory());
      // A reset would fail a probe that left with it.
      if (link.takeReset(loop.getMonotonicMillis())) {
        network.resetConnection(peer);
      } else {
        sendProbe(peer, link);
      }
    }
  }

  private void compareLinks() {
    long nowMillis = loop.getMonotonicMillis();
    List<Long> roundTrips =
        listRoundTrips().stream().map(NodePressure.RoundTrip::millis).sorted().toList();
    long usualMillis = roundTrips.isEmpty() ? 0 : roundTrips.get((roundTrips.size() - 1) / 2);
    linksByNode.values().forEach(link -> link.compareRoundTrip(usualMillis, nowMillis));
    List<Integer> degraded = listPeers(LinkHistory::isDegraded);
    if (!degraded.equals(degradedPeers)) {
      degradedPeers = degraded;
      shards.sendToAll(shard -> shard.setDegradedPeers(degraded));
    }
  }

  private void sendProbe(int peer, LinkHistory link) {
    long sentMillis = loop.getMonotonicMillis();
    link.recordProbe(sentMillis);
    Futures.onComplete(
        loop,
        rpc.call(
                peer,
                RaftHost.CONTROLLER_GROUP,
                RpcTypes.CHECK_RUNNING,
                new byte[0],
                PROBE_TIMEOUT_MILLIS)
            .thenApply(response -> new ByteReader(response).readVarint()),
        uptimeMillis -> {
          responseMillis = loop.getMonotonicMillis();
          link.recordResponse(sentMillis, responseMillis, uptimeMillis);
        },
        _ -> link.recordFailure(loop.getMonotonicMillis()));
  }

  private List<Integer> listPeers(Predicate<LinkHistory> condition) {
    return linksByNode.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
