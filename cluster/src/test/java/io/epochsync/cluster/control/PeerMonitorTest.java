package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.runtime.CpuUsage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerMonitorTest {
  private final TestCluster cluster = TestCluster.createRunning(3, 6);

  /** One of the nodes leads the controller. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsSilentNodeUntilItReturns(int silentIndex) {
    int peerIndex = (silentIndex + 1) % 3;
    CompletableFuture<Boolean> watch = watchPeer(peerIndex, silentIndex);
    cluster.runFor(3_000);
    assertThat(watch).isNotDone();

    isolateNode(silentIndex);
    cluster.runFor(4_000);
    assertThat(watch).isCompletedWithValue(true);
    CompletableFuture<Boolean> laterWatch = watchPeer(peerIndex, silentIndex);
    cluster.runFor(10);
    assertThat(laterWatch).isCompletedWithValue(true);

    cluster.getNetwork().unblockLinks();
    cluster.runFor(5_000);
    assertThat(cluster.awaitResult(watchPeer(peerIndex, silentIndex))).isFalse();
  }

  @Test
  void firstWatchOfALongSilentNodeEndsAtOnce() {
    int controller = cluster.getStatus().controller().leader();
    isolateNode((controller + 1) % 3);
    cluster.runFor(3_000);

    CompletableFuture<Boolean> watch = watchPeer(controller, (controller + 1) % 3);
    cluster.runFor(400);

    assertThat(watch).isCompletedWithValue(true);
  }

  @Test
  void reportsSlowNode() {
    CompletableFuture<Boolean> watch = watchPeer(0, 1);

    cluster.getNode(1).setCpuUsage(new CpuUsage(0, 4, 0, false, 800, 0));
    cluster.runFor(4_000);

    assertThat(watch).isCompletedWithValue(true);
  }

  @Test
  void isolatedNodeReportsNoOther() {
    isolateNode(0);
    assertThat(cluster.awaitResult(watchPeer(0, 1))).isFalse();
  }

  @Test
  void nodeThatHasTheUrlOfADeadOneIsLive() {
    cluster.getNode(2).killProcess();
    cluster.reuseMachine(cluster.getNode(2), 3).startProcess(false);
    cluster.waitForStatus(status -> status.nodes().size() == 4);
    cluster.runFor(5_000);
    assertThat(cluster.awaitResult(watchPeer(0, 2))).isFalse();
  }

  @Test
  void refusesUrlOfNoNode() {
    assertThat(cluster.awaitFailure(cluster.getService().watchPeer("http://unknown")))
        .hasMessageContaining("advertisedUrl");
  }

  private void isolateNode(int index) {
    cluster.getNetwork().isolateMachines(List.of(cluster.getNode(index).getMachine()));
  }

  private CompletableFuture<Boolean> watchPeer(int peerIndex, int watchedIndex) {
    TestNode peer = cluster.getNode(peerIndex);
    return peer.getService()
        .watchPeer(peer.getView().getClientUrl(cluster.getNode(watchedIndex).getId()));
  }
}
