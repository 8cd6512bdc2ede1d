package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.FileOrigin;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.RecordCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node that has started on copied files was moved, or belongs to a restored
 * cluster; see {@link #isRestore}. Until the decision the node activates only the replicas of
 * partitions with a majority of voters on current files, so no other node serves outdated data or
 * catches up with it. Runs on the main shard's loop.
 */
public final class CloneCheck {
  private static final RecordCodec<Response> CODEC = RecordCodec.of(Response.class);
  private static final long PEER_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_MILLIS = 100;

  /** Limits each node to about 1,000 requests per second, whatever the number of copies. */
  private static final long POLL_MILLIS_PER_NODE = 1;

  private final EventLoop loop;
  private final StateCache cache;
  private final CompletableFuture<Void> completion;
  private final CompletableFuture<Void> adoption;
  private final @Nullable String restoreName;
  private final FileOrigin origin;

  /** The partitions of which a majority of the voters has answered from current files. */
  private final Set<Integer> currentPartitions = ConcurrentHashMap.newKeySet();

  /** The history of the copied files, and the restores that had ended before the node's start. */
  private volatile HistoryRecord startHistory;

  /** The most nodes that have answered in one round, all without a later restore. */
  private int agreeingNodeCount;

  private volatile boolean hasAgreeingMajority;

  /**
   * @param hasCurrentFiles false for a node that has started on copied files or on none, and has
   *     not caught up
   * @param isRestoredInPlace whether those files have replaced its own later ones
   * @param restoreCount that of the node's history
   * @param topologyVersion that of the node's cluster state
   */
  private record Response(
      boolean hasCurrentFiles, boolean isRestoredInPlace, int restoreCount, long topologyVersion) {}

  /**
   * @param completion is complete already unless the files are copies. Otherwise this check
   *     completes it once the node's cluster state says whether the cluster is closed.
   * @param adoption as {@code completion}, but after a move it also waits until the node has caught
   *     up
   */
  public CloneCheck(
      EventLoop loop,
      StateCache cache,
      @Nullable String restoreName,
      FileOrigin origin,
      CompletableFuture<Void> completion,
      CompletableFuture<Void> adoption) {
    this.adoption = adoption;
    this.loop = loop;
    this.cache = cache;
    this.completion = completion;
    this.origin = origin;
    startHistory = cache.getState().getHistory();
    this.restoreName = restoreName;
  }

  /** Returns whether {@code cluster.restoreName} is about to close the cluster anyway. */
  private boolean isDeclaring() {
    return restoreName != null && !startHistory.hasRestore(restoreName);
  }

  /** Returns whether the node has started on copied files. */
  boolean hasCopiedFiles() {
    return origin != FileOrigin.ORIGINAL;
  }

  /**
   * A declaring node connects only to nodes that know its {@code cluster.restoreName}, so none of
   * them serves before the declaration, unless that is an earlier one. Any thread may call this
   * method.
   */
  boolean mayOpenPartition(int partition) {
    return (isDeclaring() && hasAgreeingMajority)
        || completion.isDone()
        || currentPartitions.contains(partition);
  }

  /** Returns whether the files no longer count as copies. */
  boolean isAdopted() {
    return adoption.isDone();
  }

  /** Call it when every voter of this node serves. Until then, a moved copy can be outdated. */
  void recordCatchUp() {
    if (completion.isDone()) {
      adoption.complete(null);
    }
  }

  /**
   * Returns the nodes whose files decide the check. A node without a voter of a partition has
   * nothing to catch up with, so its files prove nothing.
   */
  private static List<Integer> listVoterNodes(ClusterState state, RaftHost host) {
    return state.getPartitionPlacements().stream()
        .flatMap(placement -> placement.voters().stream())
        .map(Member::node)
        .distinct()
        .filter(node -> !host.getLostNodes().contains(node))
        .toList();
  }

  void start(RaftHost host, LossReporter reporter) {
    host.getRpc()
        .registerHandler(
            RpcTypes.READ_CLONE_STATUS,
            (_, _) ->
                CompletableFuture.completedFuture(
                    CODEC.encode(
                        new Response(
                            isAdopted() && cache.getDiskId() == StateCache.NO_DISK_ID,
                            isRestoredInPlace(),
                            countRestores(),
                            cache.getState().getTopologyVersion()))));
    loop.execute(() -> askNodes(host, reporter));
  }

  private void askNodes(RaftHost host, LossReporter reporter) {
    HistoryRecord history = cache.getState().getHistory();
    List<Integer> nodes = listVoterNodes(cache.getState(), host);
    if (!history.isClosed() && agreeingNodeCount < nodes.size()) {
      // The files can be from before a restore that has ended, and need a closure of their own.
      startHistory = history;
    }
    // A permanently closed cluster declares no further restore.
    if (countRestores() > startHistory.restores().size()
        || cache.getState().findInconsistency() != null) {
      completion.complete(null);
      adoption.complete(null);
    }
    if (isAdopted()) {
      return;
    }
    if (completion.isDone()) {
      loop.schedule(POLL_MILLIS, () -> askNodes(host, reporter));
      return;
    }
    long topologyVersion = cache.getState().getTopologyVersion();
    Map<Integer, Response> responses = new HashMap<>();
    Futures.continueOnLoop(
        loop,
        Futures.callAll(
            nodes,
            node ->
                askNode(host, node)
                    .thenAccept(
                        answer -> {
                          answer.ifPresent(value -> responses.put(node, value));
                          if (hasLatestTopology(responses, topologyVersion)
                              && isMove(responses, nodes)) {
                            completion.complete(null);
                          }
                        })),
        _ -> {
          if (responses.values().stream()
              .allMatch(answer -> answer.restoreCount <= startHistory.restores().size())) {
            agreeingNodeCount = Math.max(agreeingNodeCount, responses.size());
            hasAgreeingMajority |= 2 * responses.size() > nodes.size();
          }
          boolean hasLatestTopology = hasLatestTopology(responses, topologyVersion);
          if (hasLatestTopology) {
            recordCurrentPartitions(responses);
          }
          IntPredicate isStale =
              node -> responses.containsKey(node) && !hasCurrentFiles(responses, node);
          if (!completion.isDone()
              && !isDeclaring()
              && isRestore(responses, nodes, isStale)
              && hasLatestTopology) {
            var _ =
                reporter.reportLoss(
                    new HistoryLoss(
                        startHistory.getId(),
                        HistoryLoss.Kind.COPIES,
                        nodes.stream().filter(isStale::test).count()
                            + " of "
                            + nodes.size()
                            + " nodes have started on copied files or on none"));
          }
          loop.schedule(
              Math.max(POLL_MILLIS, POLL_MILLIS_PER_NODE * nodes.size()),
              () -> askNodes(host, reporter));
        },
        loop::halt);
  }

  private boolean isMove(Map<Integer, Response> responses, List<Integer> nodes) {
    return hasLatestHistory(responses)
        && !isRestore(responses, nodes, node -> !hasCurrentFiles(responses, node));
  }

  private void recordCurrentPartitions(Map<Integer, Response> responses) {
    if (hasLatestHistory(responses)) {
      cache.getState().getPartitionPlacements().stream()
          .filter(placement -> hasMajority(placement, node -> hasCurrentFiles(responses, node)))
          .forEach(placement -> currentPartitions.add(placement.group()));
    }
  }

  /** Outdated placements can count a node that has no replica any more, or omit one that has. */
  private static boolean hasLatestTopology(Map<Integer, Response> responses, long topologyVersion) {
    return responses.values().stream()
        .allMatch(answer -> answer.topologyVersion <= topologyVersion);
  }

  /** A node that has decided may have closed the cluster, which this one must learn first. */
  private boolean hasLatestHistory(Map<Integer, Response> responses) {
    return responses.values().stream().allMatch(answer -> answer.restoreCount <= countRestores());
  }

  private boolean isRestore(
      Map<Integer, Response> responses, List<Integer> nodes, IntPredicate isStale) {
    return hasStaleHalf(cache.getState(), nodes, isStale)
        || hasRestoredPartition(responses, node -> isStale.test(node) && nodes.contains(node));
  }

  /**
   * Returns whether half of {@code nodes} are stale, and a group has no majority on the others.
   * Such a majority includes a voter of each commit, so that group has lost nothing.
   */
  private static boolean hasStaleHalf(
      ClusterState state, List<Integer> nodes, IntPredicate isStale) {
    Set<Integer> currentNodes =
        nodes.stream().filter(node -> !isStale.test(node)).collect(Collectors.toSet());
    int staleCount = nodes.size() - currentNodes.size();
    // One of two nodes is half of them too, and must be able to move.
    return 2 * staleCount >= nodes.size()
        && staleCount >= Math.min(2, nodes.size())
        && !state.getPlacements().stream()
            .allMatch(placement -> hasMajority(placement, currentNodes::contains));
  }

  /**
   * A removal renews the markers of the partitions that it changes, and the other nodes only a
   * second later. A restore in place can therefore leave only the voters of one partition stale.
   */
  private boolean hasRestoredPartition(Map<Integer, Response> responses, IntPredicate isStale) {
    IntPredicate isRestored =
        node -> {
          Response response = responses.get(node);
          return node == cache.getLocalNode()
              ? isRestoredInPlace()
              : response != null && response.isRestoredInPlace;
        };
    return cache.getState().getPartitionPlacements().stream()
        .filter(
            placement -> placement.voters().stream().mapToInt(Member::node).anyMatch(isRestored))
        .anyMatch(placement -> hasMajority(placement, isStale));
  }

  private boolean isRestoredInPlace() {
    return origin == FileOrigin.RESTORED_IN_PLACE && !isAdopted();
  }

  private static boolean hasMajority(Placement placement, IntPredicate isCounted) {
    List<Member> voters = placement.voters();
    return 2 * voters.stream().mapToInt(Member::node).filter(isCounted).count() > voters.size();
  }

  private static boolean hasCurrentFiles(Map<Integer, Response> responses, int node) {
    Response response = responses.get(node);
    return response != null && response.hasCurrentFiles;
  }

  private CompletableFuture<Optional<Response>> askNode(RaftHost host, int node) {
    return host.getRpc()
        .call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.READ_CLONE_STATUS,
            new byte[0],
            PEER_TIMEOUT_MILLIS)
        .thenApply(response -> Optional.of(CODEC.decode(response)))
        .exceptionally(_ -> Optional.empty());
  }

  private int countRestores() {
    return cache.getState().getHistory().restores().size();
  }
}
