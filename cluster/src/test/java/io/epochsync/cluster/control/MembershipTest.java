package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.api.ClusterStatus.Node;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final int PARTITION_COUNT = 12;

  private final TestCluster cluster = TestCluster.createRunning(3, PARTITION_COUNT);

  @Test
  void newNodesTakeTheirShareWithinTheMoveLimit() {
    IntStream.range(0, 3).forEach(_ -> cluster.startNewNode(false));
    List<Long> learnerCounts = new ArrayList<>();
    cluster.waitForStatus(
        status -> {
          learnerCounts.addAll(
              status.partitions().stream()
                  .flatMap(group -> group.replicas().stream())
                  .filter(replica -> replica.role() == ClusterStatus.ReplicaRole.LEARNER)
                  .collect(
                      Collectors.groupingBy(ClusterStatus.Replica::node, Collectors.counting()))
                  .values());
          return status.nodes().size() == 6 && status.isSettled();
        });

    assertThat(Collections.max(learnerCounts)).isEqualTo(TestCluster.CONTROL.maxMovesPerNode());
    List<Node> nodes = cluster.assertFullyReplicated().nodes();
    assertThat(nodes).extracting(Node::replicaCount).containsOnly(6);
    assertThat(nodes).extracting(Node::leaderCount).containsOnly(2);
  }

  @Test
  void grownClusterReturnsToCopysetsUnderWrites() {
    TestCluster grown = TestCluster.createRunning(9, 48);
    IntStream.range(0, 9).forEach(_ -> grown.startNewNode(false));
    Predicate<ClusterStatus> isGrown = status -> status.nodes().size() == 18 && status.isSettled();
    assertThat(countMostPeers(grown.waitForStatus(isGrown))).isGreaterThan(8);

    grown.waitForStatus(isGrown.and(status -> countMostPeers(status) <= 8));

    assertThat(grown.assertFullyReplicated().nodes())
        .extracting(Node::replicaCount)
        .containsOnly(8);
  }

  private static long countMostPeers(ClusterStatus status) {
    return status.nodes().stream()
        .mapToLong(
            node ->
                status.partitions().stream()
                    .filter(group -> hasReplica(group, node.id()))
                    .flatMap(group -> group.replicas().stream().map(ClusterStatus.Replica::node))
                    .filter(peer -> peer != node.id())
                    .distinct()
                    .count())
        .max()
        .orElseThrow();
  }

  @Test
  void drainedNodeDeletesItsData() {
    TestNode node = cluster.getNode(0);
    IntStream.range(0, PARTITION_COUNT)
        .forEach(partition -> node.getReplica(partition).makeDurable());
    cluster.startNewNode(false);
    cluster.waitUntilSettled();
    cluster.awaitResult(cluster.getService().drainNodes(AdminCall.of("admin"), 0));

    assertThat(cluster.assertFullyReplicated().controller().replicas())
        .extracting(ClusterStatus.Replica::node)
        .containsExactlyInAnyOrder(1, 2, 3);
    assertThat(IntStream.range(0, PARTITION_COUNT)).noneMatch(node::hasStoredState);
    assertThat(node.isReady()).isTrue();
  }

  @Test
  void batchOfNodesIsDrainedWholeOrNotAtAll() {
    cluster.startNewNode(false);
    cluster.startNewNode(false);
    cluster.waitForStatus(status -> status.nodes().size() == 5 && status.isSettled());
    AdminCall call = AdminCall.of("admin");

    assertThat(cluster.awaitFailure(cluster.getService().drainNodes(call, 0, 1, 2)))
        .hasMessageContaining("2 active nodes would remain");
    assertThat(cluster.assertFullyReplicated().nodes()).allMatch(node -> node.replicaCount() > 0);

    cluster.awaitResult(cluster.getService().drainNodes(call, 0, 1));
    ClusterStatus status = cluster.assertFullyReplicated();
    assertThat(status.nodes())
        .extracting(Node::replicaCount)
        .containsExactly(0, 0, PARTITION_COUNT, PARTITION_COUNT, PARTITION_COUNT);
    assertThat(status.controller().replicas())
        .extracting(ClusterStatus.Replica::node)
        .containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void statusWarnsWhenADrainLeavesTwoReplicasInOneZone() {
    cluster.addNode(3, "zone-1", false).startProcess(false);
    cluster.addNode(4, "zone-2", false).startProcess(false);
    cluster.waitForStatus(status -> status.nodes().size() == 5 && status.isSettled());
    assertThat(cluster.assertFullyReplicated().warnings()).isEmpty();

    cluster.awaitResult(cluster.getService().drainNodes(AdminCall.of("admin"), 4));

    ClusterStatus status = cluster.assertFullyReplicated();
    assertThat(status.warnings())
        .containsExactly("12 partitions have more than one replica in zone zone-0");
    assertThat(status.nodes()).extracting(Node::version).containsOnly(NodeRuntime.RELEASE_VERSION);
  }

  @Test
  void statusWarnsWhileTwoRunningNodesShareAUrl() {
    cluster.setClientUrl(3, "https://sync.example.org");
    cluster.setClientUrl(4, "https://SYNC.example.org:443");
    cluster.addNode(3, "zone-0", true).startProcess(false);
    TestNode second = cluster.addNode(4, "zone-0", true);
    second.startProcess(false);

    cluster.waitForStatus(status -> status.nodes().size() == 5 && !status.warnings().isEmpty());

    assertThat(cluster.assertFullyReplicated().warnings())
        .singleElement()
        .asString()
        .startsWith("nodes [3, 4] have the same client.advertisedUrl https://sync.example.org,");
    second.getMachine().killProcess();
    cluster.waitForStatus(status -> status.warnings().isEmpty());
  }

  @Test
  void spareReplacesOneEndOfALinkThatStaysCut() {
    cluster.startNewNode(true);
    cluster.waitForStatus(status -> status.nodes().size() == 4 && status.isSettled());
    cluster
        .getNetwork()
        .blockLink(cluster.getNode(1).getMachine(), cluster.getNode(2).getMachine());

    cluster.waitForStatus(
        status -> status.nodes().get(3).replicaCount() == PARTITION_COUNT && status.isSettled());

    assertThat(cluster.assertFullyReplicated().nodes().subList(1, 3))
        .extracting(Node::mode)
        .containsExactlyInAnyOrder(ClusterStatus.NodeMode.ACTIVE, ClusterStatus.NodeMode.SPARE);
  }

  @Test
  void everyFounderCanBeReplaced() {
    IntStream.range(0, 3).forEach(_ -> cluster.startNewNode(true));
    cluster.waitUntilSettled();
    IntStream.range(0, 3)
        .forEach(
            node ->
                cluster.awaitResult(
                    cluster.getService().replaceNode(AdminCall.of("admin"), node, node + 3)));

    ClusterStatus status = cluster.assertFullyReplicated();
    assertThat(status.nodes().subList(0, 3)).extracting(Node::mode).containsOnly(NodeMode.REMOVED);
    assertThat(status.controller().replicas())
        .extracting(ClusterStatus.Replica::node)
        .containsExactlyInAnyOrder(3, 4, 5);
    assertThat(cluster.getNode(0).getWaitReason()).contains("was removed from the cluster");
  }

  @Test
  void spareReplacesANodeOnlyAfterTheReplacementTimeout() {
    cluster.startNewNode(true);
    cluster.waitUntilSettled();
    cluster.getNode(0).killProcess();
    cluster.runFor(TestCluster.CONTROL.replacementTimeoutMillis() / 2);
    assertThat(cluster.getStatus().nodes().get(3).replicaCount()).isZero();

    assertThat(cluster.waitUntilSettled().nodes())
        .extracting(Node::replicaCount)
        .containsExactly(0, 12, 12, 12);
    cluster.getNode(0).startProcess(false);
    assertThat(cluster.assertFullyReplicated().nodes().getFirst().mode()).isEqualTo(NodeMode.SPARE);
  }

  @Test
  void spareWithAWorkingDiskIsPreferred() {
    cluster.startNewNode(true).markStoreHung();
    cluster.startNewNode(true);
    cluster.waitUntilSettled();

    cluster.getNode(0).killProcess();
    cluster.runFor(2 * TestCluster.CONTROL.replacementTimeoutMillis());

    assertThat(cluster.getStatus().nodes().subList(3, 5))
        .extracting(Node::mode)
        .containsExactly(NodeMode.SPARE, NodeMode.ACTIVE);
  }

  @Test
  void movesToANodeThatFailsAreUndone() {
    TestNode node = cluster.startNewNode(false);
    cluster.waitForStatus(
        status -> status.nodes().size() == 4 && status.nodes().get(3).replicaCount() > 0);
    node.killProcess();
    assertThat(cluster.assertFullyReplicated().nodes())
        .extracting(Node::replicaCount)
        .containsExactly(12, 12, 12, 0);
  }

  @Test
  void movesOfPartitionsWithoutALeaderBlockNoOtherRepair() {
    TestCluster largeCluster = TestCluster.createRunning(5, 20);
    int spareNode = largeCluster.startNewNode(true).getId();
    largeCluster.waitUntilSettled();
    // The controller is on nodes 0 to 2, and keeps its majority.
    int lostNode = 3;
    largeCluster.getNode(lostNode).killProcess();
    largeCluster.awaitResult(
        largeCluster.getService().replaceNode(AdminCall.of("admin"), lostNode, spareNode));
    int crashedNode =
        findNodeOfAllMoves(
                largeCluster.waitForStatus(
                    status -> findNodeOfAllMoves(status, spareNode).isPresent()),
                spareNode)
            .orElseThrow();

    largeCluster.getNode(crashedNode).killProcess();

    assertThat(countRepairablePartitions(largeCluster.getStatus(), lostNode, crashedNode))
        .isPositive();
    largeCluster.waitForStatus(
        status -> countRepairablePartitions(status, lostNode, crashedNode) == 0);
    largeCluster.getNode(crashedNode).startProcess(false);
    largeCluster.getNode(lostNode).startProcess(false);
    largeCluster.assertFullyReplicated();
  }

  /** Returns a running voter of all partitions that use up the moves to {@code spareNode}. */
  private static OptionalInt findNodeOfAllMoves(ClusterStatus status, int spareNode) {
    return IntStream.of(4, 2, 1, 0)
        .filter(node -> node != status.controller().leader())
        .filter(
            node ->
                status.partitions().stream()
                        .filter(group -> hasReplica(group, node))
                        .flatMap(group -> group.replicas().stream())
                        .filter(replica -> replica.node() == spareNode && !replica.isCaughtUp())
                        .count()
                    == TestCluster.CONTROL.maxMovesPerNode())
        .findFirst();
  }

  /** Returns the number of partitions that have a replica on exactly one of the two nodes. */
  private static long countRepairablePartitions(ClusterStatus status, int first, int second) {
    return status.partitions().stream()
        .filter(group -> hasReplica(group, first) != hasReplica(group, second))
        .count();
  }

  private static boolean hasReplica(ClusterStatus.Group group, int node) {
    return group.replicas().stream().anyMatch(replica -> replica.node() == node);
  }

  @Test
  void replicasSpreadOverNewZones() {
    cluster.addNode(3, "zone-1", false).startProcess(false);
    cluster.addNode(4, "zone-2", false).startProcess(false);
    ClusterStatus status = cluster.assertFullyReplicated();
    assertThat(status.nodes()).extracting(Node::replicaCount).containsExactly(4, 4, 4, 12, 12);
    assertThat(status.controller().replicas())
        .extracting(ClusterStatus.Replica::node)
        .contains(3, 4);
  }
}
