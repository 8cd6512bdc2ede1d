package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times are virtual. On even machines, the pushes of a {@link PushStorm} end after 14 s. */
final class PushBacklogTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stormOnEvenMachinesMovesNoLeader(long seed) {
    PushStorm storm = new PushStorm(seed);

    assertThat(storm.runToEnd()).isLessThan(15_000);
    assertThat(storm.getLeaderChangeCount()).isZero();
  }

  @Test
  void nodeWithNormalCpuSignalsThatFallsBehindHasItsLeadersAgainAfterTheStorm() {
    PushStorm storm = new PushStorm(1);
    int leaderCount = storm.countLeaders(5);
    storm.setSpeed(5, 0.6, 1);
    storm.runUntil(7_000);
    assertThat(storm.countLeaders(5)).isLessThan(leaderCount);

    assertThat(storm.runToEnd()).isLessThan(16_000);
    assertThat(storm.getLeaderChangeCount()).isLessThanOrEqualTo(3);

    storm.runUntil(90_000);
    assertThat(IntStream.range(0, PushStorm.NODE_COUNT).map(storm::countLeaders))
        .allMatch(count -> count == 5 || count == 6);
  }

  @Test
  void lateTabletsOfALostZoneCauseFewTransfers() {
    PushStorm storm = new PushStorm(1);
    storm.runUntil(2_000);
    int lostLeaderCount = IntStream.of(2, 5, 8, 11).map(storm::countLeaders).sum();
    IntStream.of(2, 5, 8, 11).forEach(storm::killNode);

    assertThat(storm.runToEnd()).isLessThan(25_000);
    assertThat(storm.getLeaderChangeCount()).isLessThanOrEqualTo(lostLeaderCount + 14);
  }

  @Test
  void slowNodeGivesUpItsLeadersAfterOthersHaveMoved() {
    PushStorm storm = new PushStorm(1);
    storm.setSpeed(5, 0.6, 1);
    storm.runUntil(7_000);
    assertThat(storm.getLeaderChangeCount()).isPositive();

    storm.setSpeed(0, 0.2, 0.2);
    storm.runUntil(12_000);
    assertThat(storm.countLeaders(0)).isZero();
  }

  @Test
  void partitionWithMostOfThePushesIsNotPassedAround() {
    PushStorm storm = new PushStorm(1);
    IntStream.range(0, PushStorm.PARTITION_COUNT)
        .forEach(partition -> storm.setPushCount(partition, partition == 5 ? 5_000 : 100));

    assertThat(storm.runToEnd()).isLessThan(20_000);
    assertThat(storm.getLeaderChangeCount()).isLessThanOrEqualTo(9);
  }
}
