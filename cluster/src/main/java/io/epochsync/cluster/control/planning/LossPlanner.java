package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.InconsistencyRecord;
import io.epochsync.cluster.control.state.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Plans the declaration of a loss that the cluster has detected. */
public final class LossPlanner {
  private LossPlanner() {}

  /** Returns no records if {@code loss} is outdated, so that a delayed report closes nothing. */
  public static List<StateRecord> planDeclaration(
      ClusterState state, HistoryLoss loss, RandomGenerator random) {
    HistoryRecord history = state.getHistory();
    boolean isInconsistent = loss.kind() == HistoryLoss.Kind.PARTITIONS;
    if (state.findInconsistency() != null
        || (!isInconsistent && loss.historyId() != history.getId())) {
      return List.of();
    }
    List<StateRecord> records = new ArrayList<>();
    records.add(history.withDetectedRestore(loss.kind(), random));
    if (isInconsistent) {
      records.add(new InconsistencyRecord(loss.evidence()));
    }
    return records;
  }
}
