package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.rpc.HintRequest;
import io.epochsync.cluster.control.rpc.HintUpdate;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.consensus.RaftGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The leader of each partition and the capacity of each node, in the memory of one leader of the
 * controller. The answer to a heartbeat has only the entries that have changed since the node's
 * previous one. Runs on the event loop.
 */
final class HintTable {
  private final long id;

  private final Entries<HintUpdate.Leader> leaders = new Entries<>();
  private final Entries<NodeCapacity.Report> capacities = new Entries<>();
  private final Map<Integer, Long> removalCountsByNode = new HashMap<>();
  private List<Integer> slowNodes = List.of();
  private long version;
  private long removalVersion;

  HintTable(long id) {
    this.id = id;
  }

  HintUpdate exchangeHints(int node, HintRequest request) {
    capacities.putEntry(node, new NodeCapacity.Report(node, request.capacity()));
    long removalCount = request.removalCount();
    if (removalCount > 0 && removalCount != removalCountsByNode.getOrDefault(node, 0L)) {
      removalVersion = ++version;
    }
    removalCountsByNode.put(node, removalCount);

    long knownVersion = request.position().tableId() == id ? request.position().version() : -1;
    return new HintUpdate(
        new HintUpdate.Position(id, version),
        leaders.listChanges(knownVersion),
        capacities.listChanges(knownVersion),
        slowNodes,
        removalVersion > knownVersion);
  }

  /** A partition without a leader keeps its last one. */
  void recordLeaders(Observation observation, int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      int node = observation.getLeaderNode(partition);
      if (node != RaftGroup.NO_LEADER) {
        leaders.putEntry(partition, new HintUpdate.Leader(partition, node));
      }
    }
  }

  void setSlowNodes(List<Integer> slowNodes) {
    this.slowNodes = slowNodes;
  }

  void withdrawCapacity(int node) {
    capacities.putEntry(node, new NodeCapacity.Report(node, null));
  }

  /** The latest value of each key, in the order of their changes. */
  private final class Entries<V> {
    private final Map<Integer, Long> versionsByKey = new HashMap<>();
    private final NavigableMap<Long, V> valuesByVersion = new TreeMap<>();

    void putEntry(int key, V value) {
      long oldVersion = versionsByKey.getOrDefault(key, 0L);
      if (!value.equals(valuesByVersion.get(oldVersion))) {
        valuesByVersion.remove(oldVersion);
        versionsByKey.put(key, ++version);
        valuesByVersion.put(version, value);
      }
    }

    List<V> listChanges(long knownVersion) {
      return List.copyOf(valuesByVersion.tailMap(knownVersion, false).values());
    }
  }
}
