package io.epochsync.cluster.control.controller;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.ClusterStatus.NodeHealth;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeFaults;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.LevelRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Derives each node's health from the heartbeats that one leader of the controller has received.
 * Health only guides placement: no guarantee depends on it. Runs on the event loop.
 */
final class FailureDetector {
  /** A new leader gives nodes this many heartbeat intervals to find it. */
  private static final int UNKNOWN_HEARTBEATS = 10;

  private record Heartbeat(NodeReport report, long receivedMillis) {}

  private final Supplier<ControlConfig> configSupplier;
  private final Map<Integer, Long> firstObservedMillis = new HashMap<>();
  private final Map<Integer, Heartbeat> heartbeats = new TreeMap<>();

  FailureDetector(Supplier<ControlConfig> configSupplier) {
    this.configSupplier = configSupplier;
  }

  void recordHeartbeat(NodeReport report, long nowMillis) {
    heartbeats.put(report.descriptor().id(), new Heartbeat(report, nowMillis));
  }

  List<NodeDescriptor> getDescriptors() {
    return heartbeats.values().stream().map(heartbeat -> heartbeat.report().descriptor()).toList();
  }

  /** Returns the latest heartbeat of {@code node}, which must be up. */
  NodeReport getReport(int node) {
    return requireNonNull(heartbeats.get(node)).report();
  }

  /** Returns the version of the cluster state that {@code node} has on its disk, or 0. */
  long getDurableVersion(int node) {
    Heartbeat heartbeat = heartbeats.get(node);
    return heartbeat == null ? 0 : heartbeat.report().durableVersion();
  }

  Observation observeNodes(Collection<NodeRecord> nodes, long nowMillis) {
    return new Observation(
        nodes.stream().map(node -> observeNode(node.getId(), nowMillis)).toList());
  }

  private Observation.Node observeNode(int node, long nowMillis) {
    ControlConfig config = configSupplier.get();
    Heartbeat heartbeat = heartbeats.get(node);
    long silenceMillis =
        nowMillis
            - (heartbeat == null
                ? firstObservedMillis.computeIfAbsent(node, _ -> nowMillis)
                : heartbeat.receivedMillis());
    long missedCount = silenceMillis / config.heartbeatMillis();
    if (heartbeat != null && silenceMillis < config.getDownTimeoutMillis()) {
      NodeReport report = heartbeat.report();
      return new Observation.Node(
          node,
          report.isStopping() ? NodeHealth.STOPPING : NodeHealth.UP,
          silenceMillis,
          report.supportedLevels(),
          report.release(),
          report.faults(),
          report.replicas());
    }
    NodeHealth health = NodeHealth.DOWN;
    if (silenceMillis >= config.replacementTimeoutMillis()) {
      health = NodeHealth.DEAD;
    } else if (heartbeat == null && missedCount < UNKNOWN_HEARTBEATS) {
      health = NodeHealth.UNKNOWN;
    }
    return new Observation.Node(
        node,
        health,
        silenceMillis,
        heartbeat == null ? LevelRange.UNKNOWN : heartbeat.report().supportedLevels(),
        heartbeat == null ? "" : heartbeat.report().release(),
        NodeFaults.NONE,
        List.of());
  }
}
