package io.epochsync.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.team.Team;
import io.epochsync.core.testing.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TimelineMemoryTest {
  private static final int TEAM_COUNT = 100;
  private static final int TERM_COUNT = 64;

  @Test
  void termsDoNotRepeatTheNamesOfTeams() {
    Partition partition = new TestCluster().getLeader(TestCluster.NORTH).getPartition();
    List<Team> teams =
        IntStream.range(0, TEAM_COUNT)
            .mapToObj(index -> partition.getOrCreateTeam("t".repeat(120) + index))
            .toList();
    Timeline timeline = new Timeline();

    for (int term = 1; term <= 2 * TERM_COUNT; term++) {
      timeline.startTerm(new Timeline.Position(term, term), term - 1, teams, new ChangeTracker());
    }

    assertThat(timeline.countPositionBytes()).isEqualTo(3 * TEAM_COUNT * TERM_COUNT);
  }
}
