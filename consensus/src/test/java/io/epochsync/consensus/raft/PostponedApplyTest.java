package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.ReplicatedStateMachine.ApplyUrgency;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PostponedApplyTest {
  private final TestCluster cluster = TestCluster.start(3, 0);
  private final TestNode leader = cluster.getNode(0);
  private final HashChainStateMachine follower = cluster.getNode(1).getStateMachine();
  private long startIndex;

  @BeforeEach
  void postponeOnAllNodes() {
    cluster.awaitConvergence();
    startIndex = follower.getAppliedIndex();
    IntStream.range(0, 3)
        .forEach(id -> cluster.getNode(id).getStateMachine().urgency = ApplyUrgency.POSTPONED);
  }

  @Test
  void followerAppliesPostponedEntriesWhenAReaderArrives() {
    cluster.writeEntries(10);
    cluster.scheduler.runFor(5_000);
    assertThat(follower.getAppliedIndex()).isEqualTo(startIndex);

    follower.urgency = ApplyUrgency.READ;
    cluster.scheduler.runFor(200);

    assertThat(follower.getAppliedIndex()).isEqualTo(startIndex + 10);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "BATCHED"})
  void postponedEntriesStayBehindOtherTasksAfterTheOverload(ApplyUrgency urgency) {
    cluster.writeEntries(10);
    cluster.scheduler.runFor(1_000);

    cluster.getNode(1).machine.getLoop().setBulkDelayMicros(20_000_000);
    follower.urgency = urgency;
    cluster.scheduler.runFor(1_000);
    assertThat(follower.getAppliedIndex()).isEqualTo(startIndex);

    cluster.scheduler.runFor(20_000);
    assertThat(follower.getAppliedIndex()).isEqualTo(startIndex + 10);
  }

  @Test
  void entriesArePostponedOnlyForALimitedTime() {
    cluster.writeEntries(10);

    cluster.scheduler.runFor(25_000);

    assertThat(follower.getAppliedIndex()).isEqualTo(startIndex + 10);
  }

  @Test
  void entriesArePostponedOnlyUpToALimitedSize() {
    for (int count = 0; count < 5; count++) {
      cluster.await(cluster.propose(leader, 0, "x".repeat(1 << 20)));
    }

    cluster.scheduler.runFor(1_000);

    assertThat(follower.getAppliedIndex()).isGreaterThanOrEqualTo(startIndex + 3);
  }

  @Test
  void newLeaderHasTwoSecondsForItsPostponedEntries() {
    cluster.writeEntries(10);
    cluster.scheduler.runFor(2_000);
    follower.isApplyBlocked = true;
    cluster.await(leader.getReplica().transferLeadership(1));

    cluster.scheduler.runFor(1_500);
    assertThat(leader.getReplica().getLeaderNode()).isOne();

    cluster.scheduler.runFor(1_500);
    assertThat(cluster.awaitLeader()).isNotSameAs(cluster.getNode(1));
  }

  @Test
  void followerWithPostponedEntriesCanTakeOverLeadership() {
    cluster.writeEntries(10);
    cluster.scheduler.runFor(2_000);
    assertThat(leader.getReplica().getStatus().followers().values())
        .allMatch(ReplicaStatus.Progress::isCaughtUp);

    cluster.await(leader.getReplica().transferLeadership(1));

    assertThat(cluster.awaitLeader()).isSameAs(cluster.getNode(1));
    assertThat(follower.getAppliedIndex()).isGreaterThan(startIndex + 10);
  }
}
