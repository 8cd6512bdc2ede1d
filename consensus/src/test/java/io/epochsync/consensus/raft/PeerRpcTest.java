package io.epochsync.consensus.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Network;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PeerRpcTest {
  private static final int TYPE = 16;

  private final TestCluster cluster = TestCluster.start(3, 0);

  @Test
  void reachesRemoteAndLocalHandlers() {
    for (int node = 0; node < 2; node++) {
      registerHandler(
          node, (source, request) -> completedFuture(new byte[] {(byte) source, request[0]}));
      assertThat(cluster.await(callNode(node, new byte[] {9}))).containsExactly(0, 9);
    }
  }

  @Test
  void reportsMissingAndFailingHandlers() {
    registerHandler(
        1,
        (_, _) -> {
          throw new IllegalStateException("handler failure");
        });
    assertThatThrownBy(() -> cluster.await(callNode(1, new byte[0])))
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContaining("handler failure");
    assertThatThrownBy(() -> cluster.await(callNode(2, new byte[0])))
        .hasMessageContaining("no handler for request type 16");
  }

  @Test
  void failsOnTimeoutAndOnConnectionLoss() {
    registerHandler(1, (_, _) -> new CompletableFuture<>());
    assertThatThrownBy(() -> cluster.await(callNode(1, new byte[0])))
        .hasMessageContaining("within 500 ms");
    CompletableFuture<byte[]> call = callNode(1, new byte[0]);
    cluster.getNode(1).machine.killProcess();
    assertThatThrownBy(() -> cluster.await(call))
        .hasMessageContaining("connection to node 1 failed");
  }

  @Test
  void refusesOversizedRequest() {
    assertThatThrownBy(callNode(1, new byte[Network.MAX_FRAME_BYTES])::join)
        .hasMessageContaining("exceeds the limit");
  }

  private void registerHandler(int node, PeerRpc.Handler handler) {
    cluster.getNode(node).getHost().getRpc().registerHandler(TYPE, handler);
  }

  private CompletableFuture<byte[]> callNode(int node, byte[] request) {
    return cluster.getNode(0).getHost().getRpc().call(node, 0, TYPE, request, 500);
  }
}
