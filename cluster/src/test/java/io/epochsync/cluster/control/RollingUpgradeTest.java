package io.epochsync.cluster.control;

import static io.epochsync.core.model.FeatureLevel.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.FeatureLevelRecord;
import io.epochsync.cluster.control.state.StateRecord;
import io.epochsync.protocol.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that support only level 1 are replaced, one at a time, with nodes that support all. */
class RollingUpgradeTest {
  private final SinglePartition partition = new SinglePartition(1);
  private final TestCluster cluster = partition.cluster;

  @Test
  void entriesKeepTheOldLevelUntilEveryNodeSupportsTheNewOneAndItIsCommitted() {
    for (TestNode node : cluster.getNodes()) {
      assertRefused(LATEST, "node " + node.getId() + " supports feature level 1");
      restartWithLevels(node, LATEST);
      assertWriteLevel(1);
      assertThat(cluster.getStatus().nodes())
          .allSatisfy(
              entry ->
                  assertThat(entry.maxFeatureLevel())
                      .isEqualTo(entry.id() <= node.getId() ? LATEST : 1));
    }

    cluster.awaitResult(cluster.getService().commitFeatureLevel(AdminCall.of("admin"), LATEST));
    assertWriteLevel(LATEST);
    assertRefused(1, "cannot be lowered");

    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNodes().forEach(partition::startNode);
    assertWriteLevel(LATEST);
  }

  @Test
  void nodeCanReturnToItsOldReleaseOnlyBeforeTheCommit() {
    TestNode node = cluster.getNode(2);
    cluster.getNodes().forEach(upgraded -> restartWithLevels(upgraded, LATEST));
    restartWithLevels(node, 1);
    assertWriteLevel(1);
    TestNode.DiskCopy oldDisk = node.copyDisk();

    restartWithLevels(node, LATEST);
    cluster.awaitResult(cluster.getService().commitFeatureLevel(AdminCall.of("admin"), LATEST));
    assertWriteLevel(LATEST);
    cluster.stopNode(node);
    assertOldReleaseHalts(node);
    node.restoreDisk(oldDisk);
    assertOldReleaseHalts(node);
    assertOldReleaseHalts(cluster.addNode(3, "zone-0", false));
    assertThat(cluster.getStatus().nodes()).hasSize(3);
  }

  @Test
  void upgradedNodeNeedNotBeUpForTheCommitAlsoUnderANewController() {
    cluster.getNodes().forEach(node -> restartWithLevels(node, LATEST));
    // The next controller gets no heartbeat of this one.
    TestNode controller = cluster.getNode(cluster.waitUntilSettled().controller().leader());
    controller.killProcess();
    cluster.runFor(30_000);

    cluster.awaitResult(cluster.getService().commitFeatureLevel(AdminCall.of("admin"), LATEST));

    partition.startNode(controller);
    assertWriteLevel(LATEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedNodeOfTheOldReleasePreventsTheCommit(boolean wasRolledBack) {
    cluster.getNodes().stream()
        .filter(node -> wasRolledBack || node.getId() != 2)
        .forEach(node -> restartWithLevels(node, LATEST));
    cluster.runFor(5_000);
    restartWithLevels(cluster.getNode(2), 1);
    cluster.stopNode(cluster.getNode(2));
    cluster.runFor(30_000);

    assertRefused(LATEST, "node 2 is not up, and did not support it");
  }

  @Test
  void removedNodeOfTheOldReleaseIsAddedOnlyAfterItsUpgrade() {
    AdminCall call = AdminCall.of("admin");
    TestNode removed = removeOldNodeAndCommit(call);

    assertThat(cluster.awaitFailure(cluster.getService().addNodes(call, 3)))
        .hasMessageContainingAll("node 3 supported feature level 1", "upgrade it");

    removed.setSupportedLevels(1, LATEST);
    removed.startProcess(false);
    cluster.runFor(5_000);
    assertThat(cluster.awaitResult(cluster.getService().addNodes(call, 3))).isTrue();
  }

  /** Known issue: the call should be refused, but no record has the levels of that node. */
  @Test
  void newControllerAddsARemovedNodeOfTheOldRelease() {
    AdminCall call = AdminCall.of("admin");
    removeOldNodeAndCommit(call);
    cluster.getNode(cluster.waitUntilSettled().controller().leader()).killProcess();
    cluster.runFor(30_000);

    assertThat(cluster.awaitResult(cluster.getService().addNodes(call, 3))).isTrue();
  }

  @Test
  void firstEntryWithADigestExposesAnEarlierDivergence() {
    cluster.getNodes().forEach(node -> restartWithLevels(node, LATEST));
    partition.corruptFeed(cluster.getNode(2));
    cluster.awaitResult(cluster.getService().commitFeatureLevel(AdminCall.of("admin"), LATEST));
    cluster.runFor(3_000);
    cluster.getNodes().forEach(TestNode::killProcess);
    cluster.getNodes().forEach(partition::startNode);

    assertThat(partition.getWaitReason(cluster.getNode(2))).contains("it has diverged");
  }

  @Test
  void laterLevelIsRefusedBeforeARecordOfThatLevelIsRead() {
    ByteWriter changes = new ByteWriter().writeVarint(2);
    new FeatureLevelRecord(LATEST + 1).write(changes.writeVarint(1));
    changes.writeVarint(2).writeVarint(StateRecord.Type.values().length);

    assertThatThrownBy(() -> new ClusterState().applyChanges(changes.toByteArray()))
        .hasMessageContaining("has committed feature level " + (LATEST + 1));
  }

  private TestNode removeOldNodeAndCommit(AdminCall call) {
    cluster.getNodes().forEach(node -> restartWithLevels(node, LATEST));
    TestNode removed = cluster.addNode(3, "zone-0", true);
    removed.setSupportedLevels(1, 1);
    removed.startProcess(false);
    cluster.waitForStatus(status -> status.nodes().size() == 4 && status.isSettled());
    cluster.awaitResult(cluster.getService().removeNodes(call, 3));
    cluster.waitForStatus(status -> status.nodes().get(3).mode() == NodeMode.REMOVED);
    removed.killProcess();
    cluster.awaitResult(cluster.getService().commitFeatureLevel(call, LATEST));
    return removed;
  }

  private void restartWithLevels(TestNode node, int maximum) {
    cluster.stopNode(node);
    cluster.runFor(3_000);
    partition.assertWritable();
    node.setSupportedLevels(1, maximum);
    partition.startNode(node);
  }

  private void assertWriteLevel(int level) {
    cluster.runFor(1_000);
    partition.assertWritable();
    cluster.runFor(3_000);
    assertThat(cluster.waitUntilSettled().featureLevel()).isEqualTo(level);
    for (TestNode node : cluster.getNodes()) {
      assertThat(node.findPartition(0).getState().getHighestFeatureLevel()).isEqualTo(level);
    }
  }

  private void assertRefused(int level, String expectedReason) {
    assertThat(
            cluster.awaitFailure(
                cluster.getService().commitFeatureLevel(AdminCall.of("admin"), level)))
        .hasMessageContaining(expectedReason);
  }

  private void assertOldReleaseHalts(TestNode node) {
    CompletableFuture<Throwable> halt = new CompletableFuture<>();
    node.getMachine().setHaltHandler(halt::complete);
    node.setSupportedLevels(1, 1);
    node.startProcess(false);
    assertThat(cluster.awaitResult(halt))
        .hasMessageContaining("has committed feature level " + LATEST);
    node.killProcess();
  }
}
