package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.cluster.control.state.SupportedLevelsRecord;
import io.epochsync.consensus.LevelRange;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether the cluster can commit a feature level. */
public final class FeatureLevelPlanner {
  private FeatureLevelPlanner() {}

  /** Returns the records of the running nodes whose levels matter and have changed. */
  public static List<StateRecord> recordSupportedLevels(
      ClusterState state, Observation observation) {
    List<StateRecord> records = new ArrayList<>();
    for (NodeRecord node : state.getNodes()) {
      LevelRange stored = state.findSupportedLevels(node.getId());
      LevelRange levels = findLevels(state, observation, node.getId());
      if (levels != null
          && (stored == null
              ? levels.maximum() > state.getFeatureLevel()
              : !stored.equals(levels))) {
        records.add(new SupportedLevelsRecord(node.getId(), levels));
      }
    }
    return records;
  }

  /**
   * Returns the records that raise the feature level to {@code level}.
   *
   * @throws ApiException unless every node that is not removed supports {@code level}, or did when
   *     it was last up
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
      LevelRange levels = findLevels(state, observation, node.getId());
      if (levels == null || !levels.contains(level)) {
        String reason =
            observation.isUp(node.getId())
                ? "supports " + levels
                : "is not up, and did not support it when it was last up; upgrade it or remove it";
        throw createRefusal(level, "node " + node.getId() + " " + reason);
      }
    }
    return List.of(new FeatureLevelRecord(level));
  }

  /** Throws {@link ApiException} if {@code node} is known not to support the committed level. */
  static void requireCommittedLevel(ClusterState state, Observation observation, int node) {
    LevelRange levels = findLevels(state, observation, node);
    if (levels != null && !levels.contains(state.getFeatureLevel())) {
      throw new ApiException(
          ErrorCode.CONFLICT,
          "node "
              + node
              + " supported "
              + levels
              + " when it was last up, but level "
              + state.getFeatureLevel()
              + " is committed; upgrade it and start it first");
    }
  }

  /**
   * Returns the levels of the last heartbeat that this controller has got, or else the stored ones.
   */
  private static @Nullable LevelRange findLevels(
      ClusterState state, Observation observation, int node) {
    LevelRange reported = observation.getNode(node).supportedLevels();
    return reported.equals(LevelRange.UNKNOWN) ? state.findSupportedLevels(node) : reported;
  }

  private static ApiException createRefusal(int level, String reason) {
    return new ApiException(
        ErrorCode.CONFLICT, "cannot commit feature level " + level + ": " + reason);
  }
}
