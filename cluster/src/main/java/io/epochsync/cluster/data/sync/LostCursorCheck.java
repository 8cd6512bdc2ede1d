package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Closes the cluster when a cursor proves an undeclared restore: its HMAC is valid, no declaration
 * has followed its issue, and the current leader of its team lacks its log position. Only committed
 * positions are signed, so no failover or lagging replica gives that result. Owned by the event
 * loop.
 */
record LostCursorCheck(ClusterView view, PartitionRouter router) {
  /** Fails if {@code position} has closed the cluster. {@code replica} must hold a new lease. */
  CompletableFuture<Void> checkPosition(
      PartitionReplica replica, String team, StartPosition position) {
    if (!(position instanceof StartPosition.At(Cursor cursor))
        || !view.getHistory().isUndeclaredIfLost(cursor)) {
      return CompletableFuture.allOf();
    }
    return replica
        .loader
        .runQuery(state -> state.hasInHistory(cursor))
        .thenCompose(
            isKnown ->
                isKnown ? CompletableFuture.allOf() : askLeader(replica.partition, team, cursor));
  }

  private CompletableFuture<Void> askLeader(int partition, String team, Cursor cursor) {
    return router
        .callLeader(
            partition,
            RestoreQueries.FIND_DIVERGENCES,
            new RestoreQueries.CursorQuery(team, List.of(cursor)))
        .thenCompose(
            answer ->
                answer.verdicts().getFirst().divergence() == null
                    ? CompletableFuture.allOf()
                    : closeIfUndeclared(team, cursor));
  }

  /**
   * Fails if {@code cursor} has closed the cluster. It must have a valid HMAC, and be lost
   * according to the leader of {@code team} or, if that team is unknown, the controller.
   */
  CompletableFuture<Void> closeIfUndeclared(String team, Cursor cursor) {
    HistoryRecord history = view.getHistory();
    if (!history.isUndeclaredIfLost(cursor)) {
      return CompletableFuture.allOf();
    }
    String evidence =
        "it has signed a cursor of team "
            + team
            + " at log index "
            + cursor.timeline().index()
            + ", and lacks that entry";
    return view.reportLoss(new HistoryLoss(history.getId(), HistoryLoss.Kind.CURSOR, evidence))
        .thenCompose(_ -> failedFuture(HistoryRecord.createClosedError()));
  }
}
