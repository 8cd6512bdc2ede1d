package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicationTest {
  private final TestCluster cluster = TestCluster.start(3, 1);
  private final TestNode leader = cluster.getNode(0);

  @Test
  void leaderWithHungStoreHandsOverOnlyToAVoterWithAWorkingOne() {
    TestCluster cluster = TestCluster.start(3, 0);
    TestNode leader = cluster.awaitLeader();
    TestNode successor = cluster.getNode((leader.id + 2) % 3);
    cluster.writeEntries(1);
    cluster.nodes.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> node.getReplica().setStoreHung(true));
    cluster.scheduler.runFor(1_000);
    int term = leader.getReplica().getStatus().term();
    leader.getReplica().setStoreHung(true);
    leader.getStateMachine().isApplyBlocked = true;
    CompletableFuture<Long> write = cluster.propose(leader, 0, "note");
    cluster.scheduler.runFor(2_000);
    assertThat(leader.getReplica().getStatus().term()).isEqualTo(term);
    assertThat(write).isNotDone();

    successor.getReplica().setStoreHung(false);
    cluster.scheduler.runFor(2_000);

    assertThat(cluster.findLeader(0)).contains(successor);
    cluster.writeEntries(1);
  }

  @Test
  void acknowledgesOnlyAfterMajorityHasSynced() {
    suspendSyncs(1, true);
    suspendSyncs(2, true);
    CompletableFuture<Long> write = cluster.propose(leader, 0, "note");
    cluster.scheduler.runFor(1_500);
    assertThat(write).isNotDone();

    suspendSyncs(2, false);
    cluster.await(write);
    cluster.getNode(2).machine.cutPower();
    assertThat(cluster.getNode(2).hasOnDisk("note")).isTrue();
  }

  @Test
  void isolatedLeaderConfirmsNoReadAndNoWrite() {
    leader.machine.getLoop().pause();
    cluster.isolateNodes(0);
    cluster.waitUntil("another node leads", () -> cluster.findLeader(0).orElseThrow() != leader);
    cluster.writeEntries(1);
    leader.machine.getLoop().resume();

    assertThat(leader.getReplica().isLeader()).isTrue();
    CompletableFuture<Long> write = cluster.propose(leader, 0, "stale");
    assertThatThrownBy(() -> cluster.await(cluster.read(leader, 0)))
        .hasCauseInstanceOf(UnavailableException.class);
    assertThat(write).isCompletedExceptionally();
  }

  @Test
  void concurrentReadsShareOneRoundTrip() {
    AtomicInteger sentBytes = new AtomicInteger();
    cluster.network.setFrameFilter((_, _, frame) -> sentBytes.addAndGet(frame.length) < 0);
    cluster.await(
        CompletableFuture.allOf(
            Stream.generate(() -> cluster.read(leader, 0))
                .limit(1_000)
                .toArray(CompletableFuture<?>[]::new)));
    assertThat(sentBytes).hasValueBetween(1, 500);
  }

  @Test
  void concurrentProposalsShareOneSync() {
    long syncCount = leader.getHost().getLogStatus().syncCount();
    cluster.await(
        CompletableFuture.allOf(
            Stream.generate(() -> cluster.propose(leader, 0, ""))
                .limit(50)
                .toArray(CompletableFuture<?>[]::new)));
    assertThat(leader.getHost().getLogStatus().syncCount()).isEqualTo(syncCount + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allGroupsFailOverWithinTheirBound(boolean isConnectionRefused) {
    for (long seed = 0; seed < 10; seed++) {
      TestCluster large = new TestCluster(seed, 3, 0, 16, ConsensusConfig.DEFAULT);
      if (isConnectionRefused) {
        large.getNode(0).machine.killProcess();
      } else {
        large.getNode(0).machine.cutPower();
      }
      large.scheduler.runFor(isConnectionRefused ? 500 : 1_500);
      assertThat(
              IntStream.range(0, 16)
                  .mapToObj(group -> large.findLeader(group).map(node -> node.id).orElse(-1)))
          .as("leaders with seed %d", seed)
          .containsOnly(1, 2);
    }
  }

  @Test
  void stallOfAllNodesCausesNoElection() {
    int term = leader.getReplica().getStatus().term();
    cluster.nodes.forEach(node -> node.machine.getLoop().pause());
    cluster.scheduler.runFor(10_000);
    for (TestNode node : cluster.nodes.reversed()) {
      node.machine.getLoop().resume();
      cluster.scheduler.runFor(200);
    }
    cluster.scheduler.runFor(5_000);
    assertThat(cluster.awaitLeader().getReplica().getStatus().term()).isEqualTo(term);
  }

  @Test
  void followerThatCannotHearLeaderDoesNotDeposeIt() {
    int term = leader.getReplica().getStatus().term();
    cluster.network.blockLink(leader.machine, cluster.getNode(2).machine);
    cluster.scheduler.runFor(10_000);
    cluster.network.unblockLinks();
    cluster.scheduler.runFor(2_000);
    assertThat(cluster.awaitLeader().getReplica().getStatus().term()).isEqualTo(term);
  }

  @Test
  void transferCompletesPendingProposalsFirst() {
    CompletableFuture<Long> write = cluster.propose(leader, 0, "note");
    cluster.await(leader.getReplica().transferLeadership(2));
    assertThat(write).isCompleted();
    assertThat(cluster.awaitLeader().id).isEqualTo(2);
  }

  @Test
  void leaderTakesWritesAgainAfterFailedTransfer() {
    cluster.isolateNodes(2);
    assertThatThrownBy(() -> cluster.await(leader.getReplica().transferLeadership(2)))
        .hasMessageContaining("did not take over");
    assertThat(cluster.await(cluster.propose(leader, 0, "note"))).isPositive();
  }

  @Test
  void leaderWithStalledDiskHandsOver() {
    suspendSyncs(0, true);
    cluster.propose(leader, 0, "note");
    cluster.waitUntil("the leader steps down", () -> !leader.getReplica().isLeader());
    assertThat(cluster.writeEntries(1)).isPositive();
  }

  @Test
  void winnerThatStillReplaysItsLogHandsOver() {
    TestNode replaying = cluster.getNode(1);
    cluster.writeEntries(10);
    replaying.machine.killProcess();
    replaying.start();
    replaying.machine.getLoop().setJobsSuspended(EventLoop.Priority.LOG_READ, true);
    cluster.scheduler.runFor(1_000);
    cluster.isolateNodes(2);
    cluster.writeEntries(1);

    leader.machine.cutPower();
    cluster.network.unblockLinks();
    assertThat(cluster.awaitLeader().id).isEqualTo(2);
  }

  @Test
  void leaderIsReplacedByLearner() {
    cluster.writeEntries(10);
    Member learner = cluster.getNode(3).getMember();
    cluster.isolateNodes(3);
    cluster.await(leader.getReplica().addLearner(learner));
    assertThatThrownBy(() -> cluster.await(leader.getReplica().promoteLearner(learner)))
        .hasMessageContaining("caught up");

    cluster.network.unblockLinks();
    cluster.addVoter(3);
    cluster.await(leader.getReplica().removeMember(leader.getMember()));
    cluster.scheduler.runFor(100);

    assertThat(cluster.removedNodes).containsExactly(0);
    assertThat(cluster.findLeader(0).orElseThrow().getReplica().getMemberNodes())
        .containsExactly(1, 2, 3);
  }

  @Test
  void deadVoterIsReplacedWithoutElection() {
    int term = leader.getReplica().getStatus().term();
    cluster.getNode(2).machine.cutPower();
    cluster.addVoter(3);
    cluster.await(leader.getReplica().removeMember(cluster.getNode(2).getMember()));
    assertThat(leader.getReplica().getMemberNodes()).containsExactly(0, 1, 3);
    assertThat(leader.getReplica().getStatus().term()).isEqualTo(term);
  }

  @Test
  void singleReplicaMovesToAnotherNode() {
    TestCluster single = TestCluster.start(1, 1);
    long index = single.writeEntries(300);
    single.addVoter(1);
    single.await(single.getNode(0).getReplica().removeMember(new Member(0, 0)));
    assertThat(single.writeEntries(1)).isGreaterThan(index);
    assertThat(single.awaitLeader().getReplica().getMemberNodes()).containsExactly(1);
  }

  @Test
  void refusesProposalsPastItsLimits() {
    assertThatThrownBy(leader.getReplica().propose(new byte[RaftGroup.MAX_PAYLOAD_BYTES + 1])::join)
        .hasMessageContaining("exceeds the limit");
    assertThatThrownBy(cluster.propose(cluster.getNode(1), 0, "")::join)
        .hasMessageContaining("does not lead");
    for (int count = 0; count < RaftCore.MAX_UNCOMMITTED_ENTRIES; count++) {
      cluster.propose(leader, 0, "");
    }
    assertThatThrownBy(cluster.propose(leader, 0, "")::join)
        .hasMessageContaining("too many entries");
    cluster.awaitConvergence();
    assertThat(cluster.acknowledgedCount).isEqualTo(RaftCore.MAX_UNCOMMITTED_ENTRIES);
  }

  private void suspendSyncs(int node, boolean isSuspended) {
    cluster
        .getNode(node)
        .machine
        .getLoop()
        .setJobsSuspended(EventLoop.Priority.LOG_WRITE, isSuspended);
  }
}
