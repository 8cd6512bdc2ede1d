package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.simulated.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskFaultTest {
  private final TestCluster cluster = TestCluster.start(3, 0);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode follower = cluster.getNode(2);

  @Test
  void failedSyncHaltsNodeBeforeItAcknowledges() {
    List<Throwable> causes = new ArrayList<>();
    cluster.isolateNodes(1);
    follower.machine.setHaltHandler(causes::add);
    follower.machine.getDisk().failNextSync();
    assertThatThrownBy(() -> cluster.writeEntries(1))
        .hasCauseInstanceOf(UnavailableException.class);
    assertThat(causes).singleElement().asString().contains("the write-ahead log failed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void fullDisksRefuseWritesAndRecover(int freeBytes) {
    long index = cluster.writeEntries(3);
    cluster.nodes.forEach(node -> node.machine.getDisk().limitFreeBytes(freeBytes));
    cluster.scheduler.runFor(3_000);
    assertThatThrownBy(() -> cluster.writeEntries(1)).hasMessageContaining("is full");
    cluster.await(cluster.read(cluster.awaitLeader(), 0));

    cluster.nodes.forEach(node -> node.machine.getDisk().removeSpaceLimit());
    cluster.scheduler.runFor(1_000);
    assertThat(cluster.writeEntries(1)).isEqualTo(index + 1);
  }

  @Test
  void followerThatIsLowOnSpaceUsesItsReserveOnlyForAMajority() {
    follower.machine.getDisk().limitFreeBytes(2_000);
    cluster.scheduler.runFor(3_000);
    long index = cluster.writeEntries(1);
    cluster.scheduler.runFor(1_000);
    assertThat(follower.getReplica().getStatus().lastIndex()).isLessThan(index);

    cluster.getNode(1).machine.killProcess();
    cluster.scheduler.runFor(3_000);
    assertThat(cluster.writeEntries(1)).isEqualTo(index + 1);
  }

  @Test
  void leaderCountsEachEntryThatAFullFollowerLacksAtOnce() {
    follower.machine.getDisk().limitFreeBytes(2_000);
    cluster.scheduler.runFor(3_000);
    cluster.await(cluster.propose(leader, 0, "entry"));
    long entryBytes = sumBacklogBytes();
    cluster.await(cluster.propose(leader, 0, "entry"));

    assertThat(entryBytes).isPositive();
    assertThat(sumBacklogBytes()).isEqualTo(2 * entryBytes);

    follower.machine.getDisk().removeSpaceLimit();
    cluster.awaitConvergence();
    assertThat(sumBacklogBytes()).isZero();
  }

  @Test
  void followerThatIsLowOnSpaceGetsItsMissedEntriesBeforeTheirErasure() {
    follower.machine.getDisk().limitFreeBytes(2_000);
    cluster.scheduler.runFor(3_000);
    long index = cluster.writeEntries(1);
    leader.getHost().setBacklogSpace(2, true);
    cluster.await(leader.getHost().eraseLog(0, index));

    cluster.getNode(1).machine.killProcess();
    cluster.scheduler.runFor(3_000);
    assertThat(cluster.writeEntries(1)).isEqualTo(index + 1);
  }

  @Test
  void followerWithoutSpaceForItsMissedEntriesDoesNotGetThemBeforeTheirErasure() {
    follower.machine.getDisk().limitFreeBytes(2_000);
    cluster.scheduler.runFor(3_000);
    long index = cluster.writeEntries(1);

    cluster.await(leader.getHost().eraseLog(0, index));

    assertThat(follower.getReplica().getStatus().lastIndex()).isLessThan(index);
  }

  @Test
  void leaderWithFullDiskHandsOver() {
    leader.machine.getDisk().limitFreeBytes(0);
    cluster.waitUntil("the leader steps down", () -> !leader.getReplica().isLeader());
    long index = cluster.writeEntries(50);
    leader.machine.getDisk().removeSpaceLimit();
    cluster.awaitConvergence();
    assertThat(leader.getStateMachine().getAppliedIndex()).isEqualTo(index);
  }

  @Test
  void logDamageFoundAtStartIsRepairedFromPeers() {
    cluster.await(cluster.propose(leader, 0, "marker"));
    long index = cluster.writeEntries(5);
    cluster.awaitConvergence();
    follower.machine.killProcess();
    corruptMarker(follower);
    follower.start();
    assertThat(follower.getReplica().getStatus().lastIndex()).isLessThan(index);
    cluster.awaitConvergence();
    assertThat(follower.hasOnDisk("marker")).isTrue();
  }

  @Test
  void logDamageWithoutPeersStopsTheStartAndChangesNothing() {
    TestCluster single = TestCluster.start(1, 0);
    TestNode node = single.getNode(0);
    single.await(single.propose(node, 0, "marker"));
    single.await(single.propose(node, 0, "later entry"));
    node.machine.killProcess();
    corruptMarker(node);
    assertThatThrownBy(node::start)
        .hasMessageContaining("is damaged")
        .hasMessageContaining("no other voter");
    assertThat(node.hasOnDisk("later entry")).isTrue();
  }

  @Test
  void logDamageFoundByReadRebuildsReplica() {
    follower.machine.killProcess();
    cluster.await(cluster.propose(leader, 0, "marker"));
    cluster.scheduler.runFor(3_000);
    corruptMarker(leader);
    follower.start();
    cluster.waitUntil("node 0 is rebuilt", () -> !leader.rebuildReasons.isEmpty());
    assertThat(leader.rebuildReasons).singleElement().asString().contains("wal-", "checksum");
    cluster.awaitConvergence();
  }

  @Test
  void stateBehindTheLogIsRebuilt() {
    cluster.writeEntries(400);
    cluster.scheduler.runFor(2_000);
    follower.machine.killProcess();
    follower.machine.getDisk().deleteFile("state-0");
    follower.start();
    cluster.awaitConvergence();
    assertThat(follower.rebuildReasons)
        .singleElement()
        .asString()
        .contains("its state ends at index 0");
  }

  @Test
  void damagedReplicaWithTheLongestLogIsRebuiltAfterItsPeersHaveRestarted() {
    long index = cluster.writeEntries(400);
    cluster.scheduler.runFor(2_000);
    cluster.isolateNodes(0);
    cluster.propose(leader, 0, "marker");
    cluster.scheduler.runFor(100);
    cluster.nodes.forEach(node -> node.machine.cutPower());
    cluster.network.unblockLinks();
    leader.machine.getDisk().deleteFile("state-0");
    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
    cluster.awaitConvergence();
  }

  @Test
  void damagedReplicaWithTheOnlyCopyOfACommittedEntryBlocksItsPeers() {
    cluster.writeEntries(400);
    cluster.isolateNodes(1);
    cluster.await(cluster.propose(leader, 0, "marker"));
    cluster.scheduler.runFor(2_000);
    cluster.nodes.forEach(node -> node.machine.cutPower());
    cluster.network.unblockLinks();
    leader.machine.getDisk().deleteFile("state-0");
    follower.machine.getDisk().wipe();
    cluster.nodes.forEach(TestNode::start);
    cluster.scheduler.runFor(30_000);
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(leader.hasOnDisk("marker")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void failedReplicasAreRebuiltOnlyIfMajorityIsHealthy(int failedCount) {
    cluster
        .nodes
        .subList(0, failedCount)
        .forEach(node -> node.getStateMachine().isPoison = payload -> payload.length == 1);
    leader.getReplica().propose(new byte[1]);
    cluster.scheduler.runFor(30_000);
    assertThat(cluster.nodes)
        .filteredOn(node -> !node.rebuildReasons.isEmpty())
        .hasSize(failedCount == 1 ? 1 : 0);
    assertThat(leader.getReplica().isServing()).isEqualTo(failedCount == 1);
  }

  private long sumBacklogBytes() {
    return leader.getReplica().getStatus().followers().values().stream()
        .mapToLong(ReplicaStatus.Progress::backlogBytes)
        .sum();
  }

  private static void corruptMarker(TestNode node) {
    SimulatedDisk disk = node.machine.getDisk();
    String name = disk.listFiles().getLast();
    disk.flipBit(
        name, new String(disk.readFile(name), StandardCharsets.ISO_8859_1).indexOf("marker"));
  }
}
