package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Probes the nodes that share a group with this one, and times their answers. Two followers
 * exchange no message, so nothing else shows that they could not elect a leader. Runs on the main
 * shard's loop.
 */
final class LinkMonitor {
  private static final long PROBE_INTERVAL_MILLIS = 1_000;
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;
  private static final int MIN_FAILURE_COUNT = 3;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final StateCache cache;

  /** The consecutive failures of each node whose last probe has failed. */
  private final Map<Integer, FailedProbes> failuresByNode = new TreeMap<>();

  /** The previous and the latest round trip to each node whose last probe has succeeded. */
  private final Map<Integer, RoundTrips> roundTripsByNode = new TreeMap<>();

  private final Map<Integer, Long> unansweredSinceByNode = new TreeMap<>();
  private long responseMillis;

  private record FailedProbes(int count, long firstMillis) {}

  private record RoundTrips(long previousMillis, long latestMillis) {}

  LinkMonitor(EventLoop loop, PeerRpc rpc, StateCache cache) {
    this.loop = loop;
    this.rpc = rpc;
    this.cache = cache;
    responseMillis = loop.getMonotonicMillis();
  }

  /** Returns the peers that have failed several probes, and all for {@code minDurationMillis}. */
  List<Integer> listUnreachableNodes(long minDurationMillis) {
    long limitMillis = loop.getMonotonicMillis() - minDurationMillis;
    return failuresByNode.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().count() >= MIN_FAILURE_COUNT
                    && entry.getValue().firstMillis() <= limitMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the shorter of two round trips, because a busy thread at either end delays some. */
  List<NodePressure.RoundTrip> listRoundTrips() {
    return roundTripsByNode.entrySet().stream()
        .map(
            entry ->
                new NodePressure.RoundTrip(
                    entry.getKey(),
                    Math.min(entry.getValue().previousMillis, entry.getValue().latestMillis)))
        .toList();
  }

  /** Returns the time since any peer has answered, or since there was none to probe. */
  long getSilenceMillis() {
    return loop.getMonotonicMillis() - responseMillis;
  }

  /** Returns how long {@code node} has left its probes unanswered, or 0 if it gets none. */
  long getUnansweredMillis(int node) {
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis - unansweredSinceByNode.getOrDefault(node, nowMillis);
  }

  /** Probes from now on. A failed peer is probed until it answers, also without a shared group. */
  void probePeers() {
    loop.schedule(PROBE_INTERVAL_MILLIS, this::probePeers);
    failuresByNode
        .keySet()
        .removeIf(node -> cache.getState().getNode(node).mode() == ClusterStatus.NodeMode.REMOVED);
    Set<Integer> peers = new TreeSet<>(failuresByNode.keySet());
    cache.getState().getPlacements().stream()
        .filter(placement -> placement.findMember(cache.getLocalNode()) != null)
        .forEach(placement -> peers.addAll(placement.getHostedNodes()));
    peers.remove(cache.getLocalNode());
    roundTripsByNode.keySet().retainAll(peers);
    long sentMillis = loop.getMonotonicMillis();
    if (peers.isEmpty()) {
      responseMillis = loop.getMonotonicMillis();
    }
    for (int peer : peers) {
      unansweredSinceByNode.putIfAbsent(peer, sentMillis);
      Futures.onComplete(
          loop,
          rpc.call(
              peer,
              RaftHost.CONTROLLER_GROUP,
              RpcTypes.CHECK_RUNNING,
              new byte[0],
              PROBE_TIMEOUT_MILLIS),
          _ -> {
            failuresByNode.remove(peer);
            unansweredSinceByNode.remove(peer);
            responseMillis = loop.getMonotonicMillis();
            roundTripsByNode.merge(
                peer,
                new RoundTrips(0, responseMillis - sentMillis),
                (previous, next) -> new RoundTrips(previous.latestMillis, next.latestMillis));
          },
          _ -> recordFailure(peer));
    }
  }

  private void recordFailure(int peer) {
    roundTripsByNode.remove(peer);
    failuresByNode.merge(
        peer,
        new FailedProbes(1, loop.getMonotonicMillis()),
        (previous, _) -> new FailedProbes(previous.count() + 1, previous.firstMillis()));
  }
}
