package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.core.model.TeamRef;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FormationTest {
  @Test
  void emptyNodesCreateNoClusterWithoutPermission() {
    TestCluster cluster = new TestCluster(1, 3, 1, 4, 3);
    cluster.getNodes().forEach(node -> node.startProcess(false));
    cluster.runFor(20_000);
    assertThat(cluster.getNodes())
        .allSatisfy(node -> assertThat(node.getWaitReason()).contains("--create-cluster"));
  }

  @Test
  void creationWaitsForEverySeedAndNamesTheMissingOne() {
    TestCluster cluster = new TestCluster(1, 4, 1, 4, 3);
    cluster.getNodes().subList(0, 3).forEach(node -> node.startProcess(true));
    cluster.runFor(20_000);
    assertThat(cluster.getNode(0).getWaitReason()).contains("seed machine3:7500 did not answer");

    cluster.getNode(3).startProcess(false);
    assertThat(cluster.waitUntilSettled().nodes())
        .extracting(ClusterStatus.Node::replicaCount)
        .containsExactly(3, 3, 3, 3);
  }

  @Test
  void creationNeedsAsManySeedsAsReplicas() {
    TestCluster cluster = new TestCluster(1, 2, 1, 4, 3);
    cluster.getNodes().forEach(node -> node.startProcess(true));
    cluster.runFor(10_000);
    assertThat(cluster.getNode(0).getWaitReason()).contains("3 replicas need as many seeds");
  }

  @Test
  void singleNodeFormsAndRestarts() {
    TestCluster cluster = new TestCluster(1, 1, 1, 4, 1).formCluster().startWrites();
    cluster.stopNode(cluster.getNode(0));
    cluster.getNode(0).startProcess(false);
    cluster.assertFullyReplicated();
  }

  @Test
  void wholeClusterRestartKeepsIdentityTeamsAndWrites() {
    TestCluster cluster = TestCluster.createRunning(3, 4);
    TeamRef team = cluster.awaitResult(cluster.getNode(0).getView().createTeam("north"));
    String clusterId = cluster.getStatus().clusterId();
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNodes().forEach(node -> node.startProcess(true));

    assertThat(cluster.assertFullyReplicated().clusterId()).isEqualTo(clusterId);
    assertThat(cluster.awaitResult(cluster.getNode(2).getView().resolveTeam("north")))
        .contains(team);
  }

  @Test
  void wipedCreatorRejoinsEvenWithPermissionToCreate() {
    TestCluster cluster = TestCluster.createRunning(3, 4);
    String clusterId = cluster.getStatus().clusterId();
    TestNode creator = cluster.getNode(0);
    creator.killProcess();
    creator.wipeDisk();
    creator.startProcess(true);
    assertThat(cluster.assertFullyReplicated().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void emptyNodeCannotTakeTheIdOfAnotherAddress() {
    TestCluster cluster = TestCluster.createRunning(3, 4);
    TestNode duplicate = cluster.addNode(1, "zone-0", false);
    duplicate.startProcess(false);
    cluster.runFor(10_000);
    assertThat(duplicate.getWaitReason()).contains("nodeId 1 belongs to the node at machine1:7500");
    assertThat(cluster.getStatus().nodes().get(1).peerAddress()).isEqualTo("machine1:7500");
  }

  @Test
  void nodeWithItsDiskCanChangeItsAddress() {
    TestCluster cluster = TestCluster.createRunning(3, 4);
    cluster.stopNode(cluster.getNode(1));
    TestNode moved = cluster.addNode(1, "zone-0", false);
    moved.restoreDisk(cluster.getNode(1).copyDisk());
    moved.startProcess(false);
    assertThat(cluster.assertFullyReplicated().nodes().get(1).peerAddress())
        .isEqualTo("machine3:7500");
  }

  @Test
  void dataDirectoryOfAnotherNodeHaltsTheProcess() {
    TestCluster cluster = TestCluster.createRunning(3, 1);
    TestNode node = cluster.addNode(3, "zone-0", false);
    CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
    node.getMachine().setHaltHandler(haltCause::complete);
    node.restoreDisk(cluster.getNode(1).copyDisk());
    node.startProcess(false);
    assertThat(cluster.awaitResult(haltCause))
        .hasMessage("nodeId is 3, but the data directory belongs to node 1");
  }

  @Test
  void twoHundredNodesFormWithEvenPlacement() {
    ClusterStatus status = new TestCluster(1, 200, 4, 1_024, 3).formCluster().getStatus();
    assertThat(status.nodes())
        .hasSize(200)
        .allSatisfy(node -> assertThat(node.replicaCount()).isBetween(15, 16));
    assertThat(status.partitions())
        .allSatisfy(
            partition ->
                assertThat(partition.replicas())
                    .extracting(replica -> replica.node() % 4)
                    .doesNotHaveDuplicates());
  }
}
