package io.epochsync.cluster.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.Succession;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the leaders of a stopping node's shard to its peers, without the controller. Peers that are
 * stopping too are skipped, so a cluster that stops as a whole does not pass leaders back and
 * forth. A partition goes to the next node of its succession, which clients try next and which has
 * its patients in memory, unless that node has just started. Runs on the event loop.
 */
public final class LeadershipHandover {
  private static final long PROBE_TIMEOUT_MILLIS = 500;
  private static final long ROUND_INTERVAL_MILLIS = 50;

  /** After this time, a node has compiled its code and filled its caches. */
  private static final long WARM_UPTIME_MILLIS = 60_000;

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ReplicaManager replicas;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private boolean isStarted;

  public LeadershipHandover(EventLoop loop, PeerRpc rpc, ReplicaManager replicas) {
    this.loop = loop;
    this.rpc = rpc;
    this.replicas = replicas;
    long startMillis = loop.getMonotonicMillis();
    rpc.registerHandler(
        RpcTypes.CHECK_RUNNING,
        (_, _) ->
            isStarted
                ? Failures.createUnavailable("the node is stopping")
                : completedFuture(
                    new ByteWriter()
                        .writeVarint(loop.getMonotonicMillis() - startMillis)
                        .toByteArray()));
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
    Map<Integer, Long> uptimesByNode = new HashMap<>();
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
                        .thenAccept(
                            response ->
                                uptimesByNode.put(node, new ByteReader(response).readVarint())))
            .toList(),
        () -> startTransfers(uptimesByNode));
  }

  private void startTransfers(Map<Integer, Long> uptimesByNode) {
    Set<Integer> runningNodes = uptimesByNode.keySet();
    List<RunningReplica> leaders =
        getLeaders().stream()
            .filter(
                leader -> !Collections.disjoint(leader.getRaft().getMemberNodes(), runningNodes))
            .toList();
    if (leaders.isEmpty()) {
      completion.complete(null);
      return;
    }

    List<CompletableFuture<Void>> transfers = new ArrayList<>();
    for (RunningReplica leader : leaders) {
      ReplicaStatus status = leader.getRaft().getStatus();
      leader.getSuccessorNodes().stream()
          .filter(runningNodes::contains)
          .min(
              Comparator.comparingLong(
                      (Integer node) ->
                          -Math.min(WARM_UPTIME_MILLIS, uptimesByNode.getOrDefault(node, 0L)))
                  .thenComparingInt(
                      node -> Succession.getRank(status.group(), status.voters(), node)))
          .ifPresent(node -> transfers.add(leader.getRaft().transferLeadership(node)));
    }
    continueAfterAll(transfers, () -> loop.schedule(ROUND_INTERVAL_MILLIS, this::startRound));
  }

  private void continueAfterAll(List<CompletableFuture<Void>> futures, Runnable continuation) {
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> loop.execute(continuation));
  }
}
