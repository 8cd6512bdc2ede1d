package io.epochsync.cluster.control.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The losses that this process has learned of. They close it before the controller has committed
 * them. Thread-safe.
 */
public final class DetectedLosses {
  private final Map<Long, HistoryLoss> lossesByHistoryId = new ConcurrentHashMap<>();
  private volatile @Nullable InconsistencyRecord inconsistency;

  /** Returns false if an equivalent loss is known. Only the main shard calls it. */
  public boolean addLoss(HistoryLoss loss) {
    if (inconsistency != null) {
      return false;
    }
    if (loss.kind() == HistoryLoss.Kind.PARTITIONS) {
      inconsistency = new InconsistencyRecord(loss.evidence());
      return true;
    }
    return lossesByHistoryId.putIfAbsent(loss.historyId(), loss) == null;
  }

  /** Returns the history of {@code state}, which is also closed if a loss applies to it. */
  public HistoryRecord getHistory(ClusterState state) {
    HistoryRecord history = state.getHistory();
    return inconsistency != null || findLoss(history) != null
        ? new HistoryRecord(history.restores(), true)
        : history;
  }

  /** Returns the loss that ends {@code history}, if the controller has not committed it yet. */
  public @Nullable HistoryLoss findLoss(HistoryRecord history) {
    return lossesByHistoryId.isEmpty() ? null : lossesByHistoryId.get(history.getId());
  }

  public @Nullable InconsistencyRecord findInconsistency(ClusterState state) {
    InconsistencyRecord committed = state.findInconsistency();
    return committed == null ? inconsistency : committed;
  }
}
