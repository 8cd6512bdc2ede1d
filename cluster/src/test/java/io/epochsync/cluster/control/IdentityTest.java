package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.discovery.Discovery;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.core.store.InMemoryStoreProvider;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private final TestCluster cluster = TestCluster.createRunning(3, 2);

  @Test
  void copiesWithRestoreNameFormClusterOfTheirOwn() {
    cluster.assertFullyReplicated();
    List<TestNode> copies = cluster.addFanOut("drill");
    for (TestNode copy : copies) {
      copy.startProcess(false);
      copy.getClusterNode().declareRestore("drill");
      cluster.runFor(15_000);
    }

    ClusterStatus original = cluster.awaitResult(cluster.getNode(0).getService().getStatus());
    assertThat(original.isClosed()).isFalse();
    assertThat(original.isSettled()).isTrue();
    assertThat(original.nodes())
        .extracting(ClusterStatus.Node::peerAddress)
        .containsExactly("machine0:7500", "machine1:7500", "machine2:7500");
    ClusterStatus restored = cluster.awaitResult(copies.getFirst().getService().getStatus());
    assertThat(restored.isClosed()).isTrue();
    assertThat(restored.nodes())
        .extracting(ClusterStatus.Node::peerAddress)
        .containsExactly("machine3:7500", "machine4:7500", "machine5:7500");
  }

  @Test
  void copyStaysApartFromTheOriginalAfterItsRestoreNameIsRemoved() {
    cluster.assertFullyReplicated();
    List<TestNode> copies = cluster.addFanOut("drill");
    copies.forEach(copy -> copy.startProcess(false));
    copies.getFirst().getClusterNode().declareRestore("drill");
    cluster.runFor(30_000);
    copies.forEach(TestNode::killProcess);
    cluster.getNode(0).killProcess();
    TestNode unnamed = cluster.addNode(0, "zone-0", false);
    unnamed.restoreDisk(copies.getFirst().copyDisk());
    unnamed.startProcess(false);
    cluster.runFor(30_000);

    assertThat(unnamed.getWaitReason()).contains("to report their logs");
    assertThat(
            cluster
                .awaitResult(cluster.getNode(1).getService().getStatus())
                .nodes()
                .getFirst()
                .peerAddress())
        .isEqualTo("machine0:7500");
  }

  @Test
  void announcementOfACopyDoesNotRedirectThePeersOfARunningNode() {
    TestNode copy = cluster.addNode(1, "zone-0", false);
    copy.restoreDisk(cluster.getNode(1).copyDisk());
    SimulatedMachine machine = copy.getMachine();
    machine.startProcess();
    NodeRuntime runtime =
        new NodeRuntime(
            List.of(machine.getLoop()),
            machine.getDisk(),
            machine.getNetwork(),
            new InMemoryStoreProvider(),
            NodeRuntime.RELEASE_LEVELS,
            () -> CpuUsage.UNKNOWN);
    CompletableFuture<Void> contact = new CompletableFuture<>();
    machine
        .getLoop()
        .execute(
            () ->
                StateCache.load(
                    runtime,
                    copy.getConfig(),
                    cache -> {
                      Discovery discovery =
                          new Discovery(
                              copy.getConfig(), machine.getLoop(), machine.getNetwork(), cache);
                      cluster
                          .getNodes()
                          .forEach(_ -> discovery.refreshFromPeers(() -> contact.complete(null)));
                    }));
    cluster.awaitResult(contact);
    cluster.runFor(1_500);

    assertThat(cluster.getStatus().partitions())
        .flatMap(ClusterStatus.Group::replicas)
        .allMatch(ClusterStatus.Replica::isCaughtUp);
  }

  @Test
  void emptyNodeWithUnknownRestoreNameIsNotRegistered() {
    TestNode node = cluster.addNode(3, "zone-0", false, List.of("machine0:7500"), "drill");
    node.startProcess(false);
    cluster.runFor(10_000);
    assertThat(node.getWaitReason()).contains("cluster.restoreName is not set on the peer");
    assertThat(cluster.getStatus().nodes()).hasSize(3);
  }

  @Test
  void copyAtAnotherAddressStartsOnlyIfTheOriginalIsStopped() throws IOException {
    TestNode copy = cluster.addNode(1, "zone-0", false);
    copy.restoreDisk(cluster.getNode(1).copyDisk());
    assertThatThrownBy(() -> checkIdentity(copy, true))
        .hasMessageContaining("node 1, which runs at machine1:7500");
    checkIdentity(copy, false);
  }

  @Test
  void logOfAnotherNodeIsRefusedWithoutTheCacheFile() throws IOException {
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNode(1).getMachine().getDisk().deleteFile("cluster-view");
    cluster.getNode(0).restoreDisk(cluster.getNode(1).copyDisk());
    assertThatThrownBy(() -> checkIdentity(cluster.getNode(0), false))
        .hasMessageContaining("nodeId is 0, but the data directory belongs to node 1");
    checkIdentity(cluster.getNode(1), true);
  }

  @Test
  void logOfAnotherClusterIsRefusedWithoutTheCacheFile() {
    TestNode foreign = new TestCluster(2, 3, 1, 2, 3).formCluster().getNode(1);
    foreign.killProcess();
    foreign.getMachine().getDisk().deleteFile("cluster-view");
    TestNode node = cluster.getNode(1);
    node.killProcess();
    node.restoreDisk(foreign.copyDisk());
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    node.getMachine().setHaltHandler(haltCause::complete);
    node.startProcess(false);
    assertThat(cluster.awaitResult(haltCause))
        .hasMessageContaining("the data directory belongs to cluster");
  }

  @Test
  void directoriesWithLogCreateNoCluster() {
    for (TestNode node : cluster.getNodes()) {
      node.killProcess();
      node.getMachine().getDisk().deleteFile("cluster-view");
    }
    cluster.getNodes().forEach(node -> node.startProcess(true));
    cluster.runFor(10_000);
    assertThat(cluster.getNode(0).getWaitReason()).contains("data directory");
  }

  private static void checkIdentity(TestNode node, boolean isOriginalRunning) throws IOException {
    StartupCheck.checkIdentity(
        node.getConfig(), node.getMachine().getDisk(), (_, _, _) -> isOriginalRunning);
  }
}
