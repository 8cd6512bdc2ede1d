package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are declared lost, and replicas that return after a majority has lost entries. */
final class LostNodeTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void declarationEndsTheWaitAndSurvivesRestarts(int voterCount) {
    TestCluster cluster = TestCluster.start(voterCount, 0);
    List<TestNode> remaining = cluster.nodes.subList(voterCount / 2, voterCount);
    long index = cluster.writeEntries(5);
    cluster.nodes.forEach(node -> node.machine.cutPower());
    remaining.forEach(TestNode::start);
    for (int lostNode = 0; lostNode < voterCount / 2; lostNode++) {
      cluster.scheduler.runFor(20_000);
      assertThat(cluster.findLeader(0)).isEmpty();
      assertThat(remaining.getLast().getReplica().getStatus().waitReason())
          .contains("nodes [" + lostNode, "declare-lost");
      declareLost(cluster, remaining.get(lostNode), lostNode);
    }
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);

    remaining.forEach(node -> node.machine.cutPower());
    remaining.getFirst().machine.getDisk().wipe();
    remaining.forEach(TestNode::start);
    cluster.awaitConvergence();
    assertThat(remaining.getFirst().getHost().getLostNodes()).hasSize(voterCount / 2);
  }

  @Test
  void answerCountsOnlyOnceItsSenderHasStoredTheDeclaration() {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode restarted = cluster.getNode(1);
    cluster.getNode(2).machine.cutPower();
    restarted.machine.killProcess();
    restarted.start();
    cluster.getNode(0).machine.getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, true);
    declareLost(cluster, restarted, 2);
    cluster.scheduler.runFor(20_000);
    assertThat(restarted.getReplica().getStatus().awaitedNodes()).containsExactly(0);

    cluster.getNode(0).machine.getLoop().setJobsSuspended(EventLoop.Priority.MAINTENANCE, false);
    cluster.awaitConvergence();
  }

  @Test
  void damagedDeclarationIsFetchedFromPeer() {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode node = cluster.getNode(1);
    cluster.getNode(2).machine.cutPower();
    declareLost(cluster, node, 2);
    cluster.await(node.getHost().exchangeLostNodes(0));
    node.machine.killProcess();
    node.machine.getDisk().flipBit("lost-nodes", 6);
    node.start();
    cluster.awaitConvergence();
    assertThat(node.getHost().getLostNodes()).containsExactly(2);
  }

  /** Nodes 0, 1 and 2 commit a write. Node 0 is lost, node 1 is wiped and node 2 is cut off. */
  @Test
  void emptyDiskWaitsForEveryRemainingVoter() {
    TestCluster cluster = TestCluster.start(5, 0);
    TestNode wiped = cluster.getNode(1);
    cluster.isolateNodes(3, 4);
    long index = cluster.writeEntries(3);
    cluster.getNode(0).machine.cutPower();
    restartEmpty(wiped);
    cluster.network.unblockLinks();
    cluster.isolateNodes(2);
    declareLost(cluster, wiped, 0);
    cluster.scheduler.runFor(20_000);

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(wiped.getReplica().getStatus().awaitedNodes()).containsExactly(2);
    cluster.network.unblockLinks();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
  }

  @Test
  void emptyDisksAloneElectNoLeader() {
    TestCluster cluster = TestCluster.start(3, 0);
    cluster.getNode(2).machine.cutPower();
    cluster.nodes.subList(0, 2).forEach(node -> node.machine.cutPower());
    cluster.nodes.subList(0, 2).forEach(LostNodeTest::restartEmpty);
    declareLost(cluster, cluster.getNode(0), 2);
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.nodes.subList(0, 2)).noneMatch(node -> node.getReplica().isServing());
  }

  /** Nodes 0 and 1 commit a write. Node 1 is wiped, and node 0 is declared lost while cut off. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostNodeThatReturnsHaltsAndKeepsItsData(boolean isRestarted) {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode lost = cluster.getNode(0);
    List<Throwable> haltCauses = new ArrayList<>();
    lost.machine.setHaltHandler(haltCauses::add);
    commitWithoutNode2(cluster, 1);
    cluster.network.unblockLinks();
    cluster.isolateNodes(0);
    restartEmpty(cluster.getNode(1));
    declareLost(cluster, cluster.getNode(1), 0);
    cluster.scheduler.runFor(5_000);
    long index = cluster.writeEntries(3);

    if (isRestarted) {
      lost.mayDiverge = true;
      lost.machine.killProcess();
      lost.start();
    }
    cluster.network.unblockLinks();
    cluster.waitUntil("node 0 halts", () -> !haltCauses.isEmpty());
    assertThat(haltCauses.getFirst()).hasMessageContaining("node 0 was declared lost");
    assertThat(cluster.nodes).filteredOn(node -> node.hasOnDisk("note")).containsExactly(lost);
    assertThat(cluster.writeEntries(1)).isEqualTo(index + 1);
  }

  /** Nodes 0 and 1 commit writes and restart empty. Node 1 later gets its original disk back. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 10})
  void replicaWhoseCommittedEntriesContradictItsLeaderStops(int laterEntryCount) {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode restored = cluster.getNode(1);
    commitWithoutNode2(cluster, 3);
    SimulatedDisk originalDisk = restored.machine.getDisk().copy();
    cluster.nodes.subList(0, 2).forEach(LostNodeTest::restartEmpty);
    cluster.network.unblockLinks();
    cluster.writeEntries(laterEntryCount);
    cluster.awaitConvergence();

    restored.mayDiverge = true;
    restored.machine.killProcess();
    restored.machine.getDisk().restoreFrom(originalDisk);
    restored.start();
    cluster.scheduler.runFor(20_000);
    ReplicaStatus status = restored.getReplica().getStatus();
    assertThat(status.role()).isEqualTo(ReplicaStatus.Role.STOPPED);
    assertThat(status.waitReason()).contains("diverged", "of term 1, but its leader has entry");
    assertThat(restored.rebuildReasons).isEmpty();
    assertThat(restored.hasOnDisk("note")).isTrue();
    assertThat(cluster.findLeader(0)).isPresent();
  }

  private static void commitWithoutNode2(TestCluster cluster, int entryCount) {
    cluster.isolateNodes(2);
    for (int count = 0; count < entryCount; count++) {
      cluster.await(cluster.propose(cluster.getNode(0), 0, "note"));
    }
    cluster.scheduler.runFor(500);
    cluster.acceptLossAfter(cluster.getNode(2).getReplica().getStatus().lastIndex());
  }

  private static void restartEmpty(TestNode node) {
    node.machine.cutPower();
    node.machine.getDisk().wipe();
    node.start();
  }

  private static void declareLost(TestCluster cluster, TestNode receiver, int lostNode) {
    cluster.await(receiver.getHost().declareLost(Map.of(lostNode, List.of(0))));
  }
}
