package io.epochsync.cluster.control;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node that has started on copied files was moved, or belongs to a restored
 * cluster. One node on its original files shows a move. A majority of copies without such a node
 * closes the cluster. Runs on the main shard's loop.
 */
public final class CopyCheck {
  private static final RecordCodec<Answer> CODEC = RecordCodec.of(Answer.class);
  private static final long PEER_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 100;

  private final EventLoop loop;
  private final StateCache cache;
  private final CompletableFuture<Void> completion;
  private final HistoryRecord startHistory;

  /** Whether {@code cluster.restoreName} is about to close the cluster anyway. */
  private final boolean isDeclaring;

  /**
   * @param hasCurrentFiles false for an undecided copy, and for a node that has started on an empty
   *     directory and has not caught up
   * @param restoreCount that of the node's history
   */
  private record Answer(boolean hasCurrentFiles, int restoreCount) {}

  /**
   * @param completion is complete already unless the files are copies. Otherwise this check
   *     completes it once the node's cluster state says whether the cluster is closed.
   */
  public CopyCheck(
      EventLoop loop,
      StateCache cache,
      @Nullable String restoreName,
      CompletableFuture<Void> completion) {
    this.loop = loop;
    this.cache = cache;
    this.completion = completion;
    startHistory = cache.getState().getHistory();
    isDeclaring = restoreName != null && !startHistory.hasRestore(restoreName);
  }

  void start(RaftHost host, LossReporter reporter) {
    host.getRpc()
        .registerHandler(
            RpcTypes.READ_COPY_STATUS,
            (_, _) ->
                CompletableFuture.completedFuture(
                    CODEC.encode(
                        new Answer(
                            completion.isDone() && cache.getDiskId() == StateCache.NO_DISK_ID,
                            countRestores()))));
    loop.execute(() -> askNodes(host, reporter));
  }

  private void askNodes(RaftHost host, LossReporter reporter) {
    if (countRestores() > startHistory.restores().size()) {
      completion.complete(null);
    }
    if (completion.isDone()) {
      return;
    }
    // A node without replicas has nothing to catch up with, so its files prove nothing.
    Set<Integer> hosts =
        cache.getState().getPlacements().stream()
            .flatMap(placement -> placement.getHostedNodes().stream())
            .collect(Collectors.toSet());
    List<Integer> nodes =
        cache.getState().getNodes().stream()
            .filter(node -> node.mode() != ClusterStatus.NodeMode.REMOVED)
            .map(NodeRecord::getId)
            .filter(hosts::contains)
            .filter(node -> !host.getLostNodes().contains(node))
            .toList();
    Futures.continueOnLoop(
        loop,
        Futures.callAll(nodes, node -> askNode(host, node)),
        results -> {
          List<Answer> answers = results.stream().flatMap(Optional::stream).toList();
          if (!completion.isDone()
              && !isDeclaring
              && answers.size() > nodes.size() / 2
              && answers.stream().noneMatch(Answer::hasCurrentFiles)) {
            var _ =
                reporter.reportLoss(
                    new HistoryLoss(
                        startHistory.getId(),
                        HistoryLoss.Kind.COPIES,
                        answers.size()
                            + " of "
                            + nodes.size()
                            + " nodes have started on copied files or on none"));
          }
          loop.schedule(RETRY_MILLIS, () -> askNodes(host, reporter));
        },
        loop::halt);
  }

  /** A node that has decided may have closed the cluster, which this one must learn first. */
  private CompletableFuture<Optional<Answer>> askNode(RaftHost host, int node) {
    return host.getRpc()
        .call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.READ_COPY_STATUS,
            new byte[0],
            PEER_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              Answer answer = CODEC.decode(response);
              if (answer.hasCurrentFiles && answer.restoreCount <= countRestores()) {
                completion.complete(null);
              }
              return Optional.of(answer);
            })
        .exceptionally(_ -> Optional.empty());
  }

  private int countRestores() {
    return cache.getState().getHistory().restores().size();
  }
}
