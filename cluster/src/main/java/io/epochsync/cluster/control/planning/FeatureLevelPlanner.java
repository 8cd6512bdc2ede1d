package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.consensus.LevelRange;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.List;

/** Decides whether the cluster can commit a feature level. */
public final class FeatureLevelPlanner {
  private FeatureLevelPlanner() {}

  /**
   * Returns the records that raise the feature level to {@code level}.
   *
   * @throws ApiException unless every node that is not removed is up and supports {@code level}
   */
  public static List<StateRecord> raiseLevel(
      ClusterState state, Observation observation, int level) {
    if (level == state.getFeatureLevel()) {
      return List.of();
    }
    if (level < state.getFeatureLevel()) {
      throw createRefusal(
          level, "level " + state.getFeatureLevel() + " is committed, and cannot be lowered");
    }
    for (NodeRecord node : state.getNodes()) {
      if (node.mode() == NodeMode.REMOVED) {
        continue;
      }
      if (!observation.isUp(node.getId())) {
        throw createRefusal(level, "node " + node.getId() + " is not up; start it or remove it");
      }
      LevelRange levels = observation.getNode(node.getId()).supportedLevels();
      if (!levels.contains(level)) {
        throw createRefusal(level, "node " + node.getId() + " supports " + levels);
      }
    }
    return List.of(new FeatureLevelRecord(level));
  }

  private static ApiException createRefusal(int level, String reason) {
    return new ApiException(
        ErrorCode.CONFLICT, "cannot commit feature level " + level + ": " + reason);
  }
}
