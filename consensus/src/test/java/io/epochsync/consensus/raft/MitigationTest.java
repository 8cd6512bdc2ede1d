package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.UnavailableException;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** One schedule for each defect of MicroRaft 0.9. Each fails without its mitigation. */
final class MitigationTest {
  @Test
  void m1HalfOfFourVotersCommitsNothing() {
    TestCluster cluster = TestCluster.start(4, 0);
    cluster.isolateNodes(0, 1);
    assertThatThrownBy(() -> cluster.await(cluster.propose(cluster.getNode(0), 0, "note")))
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void m2RemovedCandidateDoesNotCountItsOwnVote() {
    TestCluster cluster = TestCluster.start(4, 0);
    RaftReplica removed = cluster.getNode(0).getReplica();
    int term = removed.getStatus().term();
    cluster.nodes.forEach(node -> cluster.isolateNodes(node.id));
    removed.removeMember(removed.getMember());
    cluster.waitUntil("node 0 steps down", () -> !removed.isLeader());

    cluster.network.unblockLinks();
    cluster.isolateNodes(0, 1);
    cluster.scheduler.runFor(20_000);
    assertThat(removed.getStatus().term())
        .as("the term with the support of 1 of 3 voters")
        .isEqualTo(term);
  }

  /** Node 1 misses a term in which node 2 campaigned, and node 2 misses an entry. */
  @Test
  void m3LongestLogWinsAgainstHigherTerm() {
    TestCluster cluster = TestCluster.start(3, 0);
    cluster.network.setFrameFilter((source, _, _) -> source == 2);
    cluster.getNode(0).getReplica().transferLeadership(2);
    cluster.scheduler.runFor(2_000);
    cluster.writeEntries(1);
    assertThat(cluster.getNode(2).getReplica().getStatus().term())
        .isGreaterThan(cluster.getNode(1).getReplica().getStatus().term());

    cluster.getNode(0).machine.cutPower();
    cluster.network.setFrameFilter((_, _, _) -> false);
    assertThat(cluster.awaitLeader().id).isEqualTo(1);
  }

  @Test
  void m4LibraryKeepsNoAppliedPayload() {
    TestCluster cluster = TestCluster.start(3, 0);
    WeakReference<byte[]> payload = proposePayload(cluster);
    cluster.awaitConvergence();
    cluster.scheduler.runFor(1_000);
    System.gc();
    assertThat(payload.get()).isNull();
    assertThat(cluster.writeEntries(1)).isPositive();
  }

  @Test
  void m5NewLeaderFindsEndOfShortLogInFewRoundTrips() {
    TestCluster cluster = new TestCluster(1, 3, 0, 1, ConsensusConfig.DEFAULT);
    cluster.isolateNodes(2);
    cluster.writeEntries(1_000);
    cluster.getNode(0).machine.cutPower();
    AtomicInteger frameCount = new AtomicInteger();
    cluster.network.setFrameFilter(
        (_, target, _) -> target == 2 && frameCount.incrementAndGet() < 0);
    cluster.network.unblockLinks();
    cluster.awaitConvergence();
    assertThat(frameCount).hasValueLessThan(50);
  }

  private static WeakReference<byte[]> proposePayload(TestCluster cluster) {
    byte[] payload = new byte[100];
    cluster.await(cluster.getNode(0).getReplica().propose(payload));
    return new WeakReference<>(payload);
  }
}
