package io.epochsync.cluster.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the leaders of a stopping node's shard to its peers, without the controller. Peers that are
 * stopping too are skipped, so a cluster that stops as a whole does not pass leaders back and
 * forth. Runs on the event loop.
 */
public final class LeadershipHandover {
  private static final long PROBE_TIMEOUT_MILLIS = 500;
  private static final long RETRY_MILLIS = 50;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ReplicaManager replicas;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private boolean isStarted;

  public LeadershipHandover(EventLoop loop, PeerRpc rpc, ReplicaManager replicas) {
    this.loop = loop;
    this.rpc = rpc;
    this.replicas = replicas;
    rpc.registerHandler(
        RpcTypes.CHECK_RUNNING,
        (_, _) ->
            isStarted
                ? Failures.createUnavailable("the node is stopping")
                : completedFuture(new byte[0]));
  }

  /** Completes when no leader is left that could move, or after {@code timeoutMillis}. */
  public CompletableFuture<Void> transferLeaders(long timeoutMillis) {
    isStarted = true;
    loop.schedule(timeoutMillis, () -> completion.complete(null));
    startRound();
    return completion;
  }

  private List<RunningReplica> getLeaders() {
    return replicas.getRunningReplicas().stream()
        .filter(replica -> replica.getRaft().isLeader())
        .toList();
  }

  private void startRound() {
    if (completion.isDone()) {
      return;
    }
    Set<Integer> runningNodes = new HashSet<>();
    continueAfterAll(
        getLeaders().stream()
            .flatMap(leader -> leader.getRaft().getMemberNodes().stream())
            .distinct()
            .map(
                node ->
                    rpc.call(
                            node,
                            RaftHost.CONTROLLER_GROUP,
                            RpcTypes.CHECK_RUNNING,
                            new byte[0],
                            PROBE_TIMEOUT_MILLIS)
                        .thenRun(() -> runningNodes.add(node)))
            .toList(),
        () -> startTransfers(runningNodes));
  }

  private void startTransfers(Set<Integer> runningNodes) {
    List<RunningReplica> leaders =
        getLeaders().stream()
            .filter(
                leader -> !Collections.disjoint(leader.getRaft().getMemberNodes(), runningNodes))
            .toList();
    if (leaders.isEmpty()) {
      completion.complete(null);
      return;
    }
    Map<Integer, Integer> transferCounts = new HashMap<>();
    List<CompletableFuture<Void>> transfers = new ArrayList<>();
    for (RunningReplica leader : leaders) {
      leader.getSuccessorNodes().stream()
          .filter(runningNodes::contains)
          .min(Comparator.comparingInt(node -> transferCounts.getOrDefault(node, 0)))
          .ifPresent(
              node -> {
                transferCounts.merge(node, 1, Integer::sum);
                transfers.add(leader.getRaft().transferLeadership(node));
              });
    }
    continueAfterAll(transfers, () -> loop.schedule(RETRY_MILLIS, this::startRound));
  }

  private void continueAfterAll(List<CompletableFuture<Void>> futures, Runnable continuation) {
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> loop.execute(continuation));
  }
}
