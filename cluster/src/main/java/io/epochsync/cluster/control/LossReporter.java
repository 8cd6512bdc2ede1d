package io.epochsync.cluster.control;

import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.HistoryLoss;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Retrier;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the cluster on a {@link HistoryLoss}. Each node that learns of it closes at once, also
 * without the controller, and then repeats the declaration until that is committed. Runs on the
 * main shard's loop.
 */
record LossReporter(EventLoop loop, PeerRpc rpc, StateCache cache, ControllerClient controller) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LossReporter.class);
  private static final long PEER_TIMEOUT_MILLIS = 2_000;

  void registerHandler() {
    rpc.registerHandler(
        RpcTypes.REPORT_LOSS,
        (_, request) -> {
          acceptLoss(HistoryLoss.CODEC.decode(request));
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /** Completes when every node has closed or has failed to answer. */
  CompletableFuture<Void> reportLoss(HistoryLoss loss) {
    acceptLoss(loss);
    byte[] request = HistoryLoss.CODEC.encode(loss);
    return Futures.callAll(
            cache.getState().getNodes(),
            node ->
                rpc.call(
                        node.getId(),
                        RaftHost.CONTROLLER_GROUP,
                        RpcTypes.REPORT_LOSS,
                        request,
                        PEER_TIMEOUT_MILLIS)
                    .handle((_, failure) -> failure == null))
        .thenAccept(_ -> {});
  }

  private void acceptLoss(HistoryLoss loss) {
    if (cache.getLosses().addLoss(loss)) {
      LOGGER.error(
          "History {} is closed to tablets, because {}. See docs/operations/restore-disks.md",
          Long.toHexString(loss.historyId()),
          loss.evidence());
      declareLoss(loss);
    }
  }

  private void declareLoss(HistoryLoss loss) {
    new Retrier(loop, Backoff.DELIVERY, "The declaration of a lost history")
        .runUntilSuccess(() -> controller.declareLoss(loss), _ -> false);
  }
}
