package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.simulated.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RestartGuardTest {
  /** A bare majority commits a write. Node 0 loses it, and meets the nodes that never had it. */
  @ParameterizedTest
  @CsvSource({"3,true", "3,false", "5,true", "5,false"})
  void nodeThatLostWriteFormsNoMajorityWithoutIt(int voterCount, boolean isDiskEmpty) {
    TestCluster cluster = TestCluster.start(voterCount, 0);
    TestNode restored = cluster.getNode(0);
    List<TestNode> holders = cluster.nodes.subList(1, voterCount / 2 + 1);
    List<TestNode> staleNodes = cluster.nodes.subList(voterCount / 2 + 1, voterCount);
    cluster.isolateNodes(staleNodes);
    SimulatedDisk copy = restored.machine.getDisk().copy();
    long index = cluster.writeEntries(3);

    restored.machine.killProcess();
    restored.machine.getDisk().restoreFrom(copy);
    if (isDiskEmpty) {
      restored.machine.getDisk().wipe();
    }
    cluster.network.unblockLinks();
    cluster.isolateNodes(holders);
    restored.start();
    cluster.scheduler.runFor(20_000);

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(restored.getReplica().isServing()).isFalse();
    assertThat(restored.getReplica().getStatus().awaitedNodes())
        .isEqualTo(holders.stream().map(node -> node.id).toList());
    cluster.network.unblockLinks();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
    cluster.awaitConvergence();
  }

  /** The last replica has missed the others' probes, and can still win the election. */
  @Test
  void replicaThatOpensLastLearnsOfAMajorityOfCopies() {
    TestCluster cluster = TestCluster.start(3, 0);
    cluster.writeEntries(3);
    cluster.scheduler.runFor(1_000);
    cluster.nodes.forEach(node -> node.machine.killProcess());
    TestNode earlyCopy = cluster.getNode(1);
    TestNode lateCopy = cluster.getNode(2);
    earlyCopy.hasCopiedFiles = true;
    lateCopy.hasCopiedFiles = true;
    lateCopy.defersReplicas = true;
    cluster.nodes.forEach(TestNode::start);
    cluster.waitUntil(
        "nodes 0 and 1 have caught up",
        () -> cluster.getNode(0).getReplica().isServing() && earlyCopy.getReplica().isServing());

    lateCopy.openDeferredReplica();
    cluster.waitUntil("node 2 has caught up", () -> lateCopy.getReplica().isServing());

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.nodes).allMatch(node -> node.getReplica().hasLostMajority());
    cluster.writeEntries(1);
    cluster.scheduler.runFor(1_000);
    assertThat(cluster.nodes).noneMatch(node -> node.getReplica().hasLostMajority());
  }

  @Test
  void releasedReplicaSupportsNoCandidateBehindTheBestLog() {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode wiped = cluster.getNode(0);
    cluster.isolateNodes(2);
    long index = cluster.writeEntries(3);
    wiped.machine.cutPower();
    wiped.machine.getDisk().wipe();
    cluster.network.unblockLinks();
    wiped.start();
    cluster.waitUntil(
        "the guard releases node 0",
        () -> wiped.getReplica().getStatus().waitReason().startsWith("catching up"));

    cluster.isolateNodes(1);
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(wiped.getReplica().isServing()).isFalse();
    cluster.network.unblockLinks();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
  }

  @Test
  void leaderDiscardsAcknowledgementOfWipedFollower() {
    TestCluster cluster = TestCluster.start(5, 0);
    TestNode wiped = cluster.getNode(1);
    cluster.isolateNodes(2, 3, 4);
    CompletableFuture<Long> write = cluster.propose(cluster.getNode(0), 0, "note");
    cluster.scheduler.runFor(100);
    wiped.machine.killProcess();
    wiped.machine.getDisk().wipe();
    wiped.start();
    cluster.scheduler.runFor(400);

    cluster.network.unblockLinks();
    cluster.isolateNodes(3, 4);
    cluster.scheduler.runFor(1_000);
    assertThat(cluster.getNode(2).hasOnDisk("note")).isTrue();
    assertThat(write).as("a write that 2 of 5 disks hold").isNotDone();
  }

  /** Node 4 is a candidate with node 3's vote, which node 3 forgets and nobody else knows of. */
  @Test
  void replicaDoesNotReturnToTermBeforeItsForgottenVote() {
    TestCluster cluster = TestCluster.start(5, 0);
    TestNode voter = cluster.getNode(3);
    int term = voter.getReplica().getStatus().term();
    cluster.network.setFrameFilter((source, target, _) -> source >= 3 && target < 3);
    cluster.getNode(0).getReplica().transferLeadership(4);
    cluster.scheduler.runFor(100);
    assertThat(voter.getReplica().getStatus().term()).isEqualTo(term + 1);

    cluster.isolateNodes(4);
    voter.machine.killProcess();
    voter.machine.getDisk().wipe();
    cluster.network.setFrameFilter((_, _, _) -> false);
    voter.start();
    cluster.waitUntil("node 3 serves", () -> voter.getReplica().isServing());
    assertThat(voter.getReplica().getStatus().term()).isGreaterThan(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void wholeClusterRestartsWithoutOperator(int voterCount) {
    TestCluster cluster = TestCluster.start(voterCount, 0);
    long index = cluster.writeEntries(200);
    cluster.nodes.forEach(node -> node.machine.cutPower());
    cluster.nodes.subList(0, voterCount / 2).forEach(node -> node.machine.getDisk().wipe());
    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void twoNodesRestartTogether(int voterCount) {
    TestCluster cluster = TestCluster.start(voterCount, 0);
    long index = cluster.writeEntries(5);
    cluster.nodes.subList(0, 2).forEach(node -> node.machine.cutPower());
    cluster.nodes.subList(0, 2).forEach(TestNode::start);
    cluster.awaitConvergence();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
  }

  @Test
  void oneOfFiveRejoinsWhileAnotherIsDown() {
    TestCluster cluster = TestCluster.start(5, 0);
    cluster.getNode(4).machine.cutPower();
    cluster.getNode(3).machine.cutPower();
    long index = cluster.writeEntries(5);
    cluster.getNode(3).start();
    cluster.awaitConvergence();
    cluster.getNode(0).machine.cutPower();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
  }

  /** Of the first voters, node 0 is rolled back, node 1 is stale and node 2 has deleted its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void obsoleteConfigurationDoesNotComeBack(boolean isFormerVoterLost) {
    TestCluster cluster = TestCluster.start(3, 2);
    TestNode restored = cluster.getNode(0);
    SimulatedDisk copy = restored.machine.getDisk().copy();
    cluster.isolateNodes(1);
    replaceFollowers(cluster);
    cluster.getNode(2).rejoinAsNewMember();
    if (isFormerVoterLost) {
      cluster.getNode(2).machine.cutPower();
      cluster.await(cluster.getNode(1).getHost().declareLost(Map.of(2, List.of())));
    }

    restored.machine.killProcess();
    restored.machine.getDisk().restoreFrom(copy);
    cluster.network.unblockLinks();
    cluster.isolateNodes(3, 4);
    restored.start();
    cluster.scheduler.runFor(20_000);
    assertThat(restored.getReplica().isServing()).isFalse();
    cluster.network.unblockLinks();
    cluster.awaitConvergence();
  }

  /** Node 1 acknowledges a write and loses it, and node 2 receives it after answering the guard. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatCommitsWithForgottenAcknowledgementSurvives(boolean isLeaderWiped) {
    TestCluster cluster = TestCluster.start(5, 0);
    TestNode wiped = cluster.getNode(1);
    cluster.isolateNodes(0, 1);
    CompletableFuture<Long> write = cluster.propose(cluster.getNode(0), 0, "note");
    cluster.scheduler.runFor(100);
    wiped.machine.cutPower();
    wiped.machine.getDisk().wipe();
    cluster.network.unblockLinks();
    cluster.network.setFrameFilter((source, target, _) -> Math.min(source, target) != 1);
    wiped.start();
    cluster.scheduler.runFor(1_300);
    assertThat(wiped.getReplica().getStatus().awaitedNodes()).containsExactly(0);

    cluster.network.setFrameFilter((_, _, _) -> false);
    cluster.isolateNodes(0, 2);
    long index = cluster.await(write);
    if (isLeaderWiped) {
      cluster.getNode(0).machine.cutPower();
      cluster.getNode(0).machine.getDisk().wipe();
      cluster.network.unblockLinks();
      cluster.isolateNodes(2);
      cluster.getNode(0).start();
    }
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.findLeader(0)).isEmpty();
    cluster.network.unblockLinks();
    assertThat(cluster.writeEntries(1)).isGreaterThan(index);
  }

  @Test
  void diskFromBeforeAllCurrentPeersJoinedCatchesUp() {
    TestCluster cluster = TestCluster.start(3, 2);
    TestNode restored = cluster.getNode(0);
    SimulatedDisk copy = restored.machine.getDisk().copy();
    replaceFollowers(cluster);
    cluster.nodes.subList(1, 3).forEach(node -> node.machine.cutPower());
    restored.machine.killProcess();
    restored.machine.getDisk().restoreFrom(copy);
    restored.start();
    cluster.awaitConvergence();
    assertThat(restored.getReplica().getMemberNodes()).containsExactly(0, 3, 4);
  }

  private static void replaceFollowers(TestCluster cluster) {
    for (int node = 1; node <= 2; node++) {
      cluster.addVoter(node + 2);
      cluster.await(cluster.getNode(0).getReplica().removeMember(new Member(node, 0)));
    }
  }
}
