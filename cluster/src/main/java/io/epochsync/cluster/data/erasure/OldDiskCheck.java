package io.epochsync.cluster.data.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds a node whose disk is a copy from before the end of a sweep. Each node records the purges of
 * a finished sweep before they are marked as erased, unless it lacks earlier ones.
 */
public record OldDiskCheck(PeerRpc rpc, ClusterView view) {
  private static final RecordCodec<Request> REQUEST_CODEC = RecordCodec.of(Request.class);
  private static final RecordCodec<Boolean> RESPONSE_CODEC = RecordCodec.of(Boolean.class);

  /**
   * Expects that the node has recorded {@code expectedCounts}.
   *
   * @param baseCounts the purges of which the node then has no data, without a further sweep
   * @param sweepId the sweep that has erased the further {@code purgeCounts} on every node, or
   *     {@link Sweep#NO_ID} if any sweep that covers them suffices
   */
  record Request(
      List<Long> expectedCounts, List<Long> baseCounts, long sweepId, List<Long> purgeCounts) {
    boolean isCoveredBy(ShardEraser.Report report) {
      return sweepId != Sweep.NO_ID
          ? sweepId == report.completedSweepId()
          : IntStream.range(0, purgeCounts.size())
              .allMatch(
                  partition ->
                      purgeCounts.get(partition)
                          <= Math.max(baseCounts.get(partition), report.getPurgeCount(partition)));
    }
  }

  public void registerHandler() {
    rpc.registerHandler(
        RpcTypes.CHECK_ERASURE_RECORD,
        (_, request) ->
            handleRequest(REQUEST_CODEC.decode(request)).thenApply(RESPONSE_CODEC::encode));
  }

  /** Returns false if the disk of {@code node} can have data of the request's base. */
  CompletableFuture<Boolean> checkNode(int node, Request request) {
    if (view.getFeatureLevel() < FeatureLevel.DEPENDENT_WRITES) {
      return completedFuture(true);
    }
    return rpc.call(
            node,
            RaftHost.CONTROLLER_GROUP,
            RpcTypes.CHECK_ERASURE_RECORD,
            REQUEST_CODEC.encode(request),
            ShardEraser.POLL_TIMEOUT_MILLIS)
        .thenApply(RESPONSE_CODEC::decode);
  }

  private CompletableFuture<Boolean> handleRequest(Request request) {
    // The disk can have been replaced since the node reported the sweep.
    return ShardEraser.pollNode(rpc, view.getLocalNode(), null)
        .thenCompose(
            report ->
                request.isCoveredBy(report)
                    ? view.advanceErasedCounts(request.expectedCounts, request.purgeCounts)
                    : Failures.createUnavailable(
                        "node " + view.getLocalNode() + " repeats its erasure sweep"));
  }
}
