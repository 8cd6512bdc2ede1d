package io.epochsync.cluster.data.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.RecordCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The capacity of each node, which the answers to heartbeats keep current. While this node or the
 * other one has no contact with the controller, the cache polls the nodes that it has been asked
 * about. Owned by the event loop.
 */
final class CapacityCache {
  private static final long POLL_TIMEOUT_MILLIS = 2 * ShortageGuard.INTERVAL_MILLIS;
  private static final int MAX_AGE_HEARTBEATS = 4;

  /** Longer than a client waits before it repeats a refused push. */
  private static final long POLL_DURATION_MILLIS = 60_000;

  private static final RecordCodec<NodeCapacity> CODEC = RecordCodec.of(NodeCapacity.class);

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final Supplier<NodeCapacity> localCapacity;
  private final Map<Integer, Entry> entriesByNode = new HashMap<>();

  /** By node, the time until which it is polled unless the controller reports it. */
  private final Map<Integer, Long> pollEndMillisByNode = new TreeMap<>();

  private long reportExpiryMillis = Long.MIN_VALUE;
  private long nextPollMillis = Long.MIN_VALUE;

  /** What is known about a node's present state. */
  enum Status {
    RUNNING,
    DOWN,
    /** Its capacity can be outdated, and the first poll has not ended. */
    UNKNOWN
  }

  private static final class Entry {
    @Nullable NodeCapacity latestCapacity;

    /** Null unless the node sends heartbeats. The controller repeats no report. */
    @Nullable NodeCapacity reportedCapacity;

    boolean isPolling;
    Status pollStatus = Status.UNKNOWN;
    long pollExpiryMillis = Long.MIN_VALUE;
  }

  CapacityCache(
      EventLoop loop, PeerRpc rpc, ClusterView view, Supplier<NodeCapacity> localCapacity) {
    this.loop = loop;
    this.rpc = rpc;
    this.view = view;
    this.localCapacity = localCapacity;
    rpc.registerHandler(
        RpcTypes.READ_CAPACITY, (_, _) -> completedFuture(CODEC.encode(localCapacity.get())));
  }

  void applyReports(List<NodeCapacity.Report> changes) {
    reportExpiryMillis = computeExpiryMillis();
    for (NodeCapacity.Report report : changes) {
      Entry entry = getEntry(report.node());
      entry.reportedCapacity = report.capacity();
      if (report.capacity() != null) {
        entry.latestCapacity = report.capacity();
      }
    }
  }

  /** Returns the last known capacity of {@code node}, or null if this process has had none. */
  @Nullable NodeCapacity findCapacity(int node) {
    if (node == view.getLocalNode()) {
      return localCapacity.get();
    }
    return isReported(node) ? getEntry(node).reportedCapacity : getEntry(node).latestCapacity;
  }

  /** Returns the status of {@code node}, and starts to poll it if the controller has none. */
  Status checkStatus(int node) {
    if (isReported(node)) {
      return Status.RUNNING;
    }
    long nowMillis = loop.getMonotonicMillis();
    if (pollEndMillisByNode.put(node, nowMillis + POLL_DURATION_MILLIS) == null) {
      pollNode(node);
    }
    Entry entry = getEntry(node);
    return nowMillis < entry.pollExpiryMillis ? entry.pollStatus : Status.UNKNOWN;
  }

  /** Call it periodically. The polls replace heartbeats, and are no more frequent. */
  void pollNodes() {
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis < nextPollMillis) {
      return;
    }
    nextPollMillis = nowMillis + view.getHeartbeatMillis() - ShortageGuard.INTERVAL_MILLIS / 2;
    pollEndMillisByNode
        .entrySet()
        .removeIf(poll -> poll.getValue() < nowMillis || isReported(poll.getKey()));
    List.copyOf(pollEndMillisByNode.keySet()).forEach(this::pollNode);
  }

  private boolean isReported(int node) {
    return node == view.getLocalNode()
        || (getEntry(node).reportedCapacity != null
            && loop.getMonotonicMillis() < reportExpiryMillis);
  }

  private void pollNode(int node) {
    Entry entry = getEntry(node);
    if (entry.isPolling) {
      return;
    }
    entry.isPolling = true;
    Futures.continueOnLoop(
        loop,
        rpc.call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.READ_CAPACITY,
            new byte[0],
            POLL_TIMEOUT_MILLIS),
        response -> {
          entry.latestCapacity = CODEC.decode(response);
          finishPoll(entry, Status.RUNNING);
        },
        _ -> finishPoll(entry, Status.DOWN));
  }

  private void finishPoll(Entry entry, Status status) {
    entry.isPolling = false;
    entry.pollStatus = status;
    entry.pollExpiryMillis = computeExpiryMillis();
  }

  private long computeExpiryMillis() {
    return loop.getMonotonicMillis() + MAX_AGE_HEARTBEATS * view.getHeartbeatMillis();
  }

  private Entry getEntry(int node) {
    return entriesByNode.computeIfAbsent(node, _ -> new Entry());
  }
}
