package io.epochsync.cluster.control.discovery;

import io.epochsync.cluster.control.planning.InitialPlacement;
import io.epochsync.cluster.control.state.ClusterSettings;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.CursorKeyRing;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.OriginRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.core.recovery.ClusterManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Validates the founders of a cluster and creates its first {@link ClusterState}. */
final class InitialState {
  private InitialState() {}

  /** Returns why the node with {@code config} cannot create a cluster of {@code founders}. */
  static Optional<String> findConfigurationError(
      ClusterNodeConfig config, List<Announcement> founders) {
    int featureLevel = selectFeatureLevel(founders);
    Set<Integer> nodeIds = new HashSet<>();
    for (Announcement founder : founders) {
      int node = founder.descriptor().id();
      boolean isOtherNodeWithLocalId =
          node == config.nodeId()
              && !founder.descriptor().peerAddress().equals(config.peerAddress());
      if (!nodeIds.add(node) || isOtherNodeWithLocalId) {
        return Optional.of("cannot create the cluster: two nodes have nodeId " + node);
      }
      if (!founder.supportedLevels().contains(featureLevel)) {
        return Optional.of(
            "cannot create the cluster: node "
                + node
                + " supports "
                + founder.supportedLevels()
                + ", but another seed supports at most level "
                + featureLevel);
      }
      if (founder.diskId() == StateCache.NO_DISK_ID) {
        return Optional.of(
            "cannot create the cluster: the data directory of node "
                + node
                + " is damaged, not empty");
      }
      if (founder.restoreDataId() != config.restoreDataId()) {
        return Optional.of(
            "cannot create the cluster: nodes "
                + node
                + " and "
                + config.nodeId()
                + " differ in cluster.restoreDataId");
      }
      if (founder.partitionCount() != config.partitionCount()
          || founder.replicationFactor() != config.replicationFactor()) {
        return Optional.of(
            "cannot create the cluster: node "
                + node
                + " is configured for "
                + founder.partitionCount()
                + " partitions of "
                + founder.replicationFactor()
                + " replicas, expected "
                + config.partitionCount()
                + " of "
                + config.replicationFactor());
      }
    }
    int activeCount = getActiveNodes(founders).size();
    return activeCount < config.replicationFactor()
        ? Optional.of(
            "cannot create the cluster: "
                + config.replicationFactor()
                + " replicas need as many seeds that are not spares, but there are "
                + activeCount)
        : Optional.empty();
  }

  static ClusterState createState(
      ClusterNodeConfig config, List<Announcement> founders, RandomGenerator secureRandom) {
    List<StateRecord> records = new ArrayList<>();
    records.add(new FeatureLevelRecord(selectFeatureLevel(founders)));
    records.add(
        new ClusterSettings(
            secureRandom.nextLong(1, Long.MAX_VALUE),
            config.partitionCount(),
            config.replicationFactor(),
            founders.stream().map(Announcement::diskId).toList()));
    records.add(CursorKeyRing.createInitial(secureRandom));
    if (config.restoreDataId() != 0) {
      // A tablet that reached the empty cluster would erase its copies.
      records.add(new HistoryRecord(List.of(), true));
      records.add(
          new OriginRecord(config.restoreDataId(), new ClusterManifest.Progress("", 0, false)));
    }
    founders.forEach(founder -> records.add(NodeRecord.createJoined(founder.descriptor())));
    records.addAll(
        InitialPlacement.placeGroups(
            getActiveNodes(founders),
            config.partitionCount(),
            config.replicationFactor(),
            new SplittableRandom(secureRandom.nextLong())));
    ClusterState state = new ClusterState();
    state.appendRecords(records);
    return state;
  }

  private static int selectFeatureLevel(List<Announcement> founders) {
    return founders.stream()
        .mapToInt(founder -> founder.supportedLevels().maximum())
        .min()
        .orElseThrow();
  }

  private static List<NodeDescriptor> getActiveNodes(List<Announcement> founders) {
    return founders.stream().map(Announcement::descriptor).filter(node -> !node.isSpare()).toList();
  }
}
