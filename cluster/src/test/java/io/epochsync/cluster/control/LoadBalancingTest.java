package io.epochsync.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterStatus;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadBalancingTest {
  private static final long WINDOW_MILLIS = TestCluster.CONTROL.loadWindowMillis();
  private static final long STEP_MILLIS = 100;

  private final TestCluster cluster = TestCluster.createRunning(3, 9);

  @Test
  void burstShorterThanTheWindowMovesNoLeader() {
    assertThat(applyLoad(getPartitionsOfFirstNode(), WINDOW_MILLIS * 3 / 4))
        .containsExactly(List.of(0, 0, 0));
  }

  @Test
  void sustainedLoadIsSpreadOnceAndThenStays() {
    List<Integer> busyPartitions = getPartitionsOfFirstNode();
    applyLoad(busyPartitions, 6 * WINDOW_MILLIS);
    assertThat(applyLoad(busyPartitions, 4 * WINDOW_MILLIS))
        .singleElement()
        .satisfies(leaders -> assertThat(leaders).containsExactlyInAnyOrder(0, 1, 2));
    assertThat(cluster.getStatus().nodes())
        .extracting(ClusterStatus.Node::leaderCount)
        .containsOnly(3);
  }

  private List<Integer> getPartitionsOfFirstNode() {
    cluster.runFor(2 * WINDOW_MILLIS);
    return cluster.getStatus().partitions().stream()
        .filter(group -> group.leader() == 0)
        .map(ClusterStatus.Group::id)
        .toList();
  }

  /** Loads the leaders of {@code partitions}, and returns each assignment of leaders it saw. */
  private Set<List<Integer>> applyLoad(List<Integer> partitions, long durationMillis) {
    Set<List<Integer>> assignments = new LinkedHashSet<>();
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      List<Integer> leaders = new ArrayList<>();
      for (int partition : partitions) {
        cluster
            .findLeader(partition)
            .ifPresent(
                leader -> {
                  leader.getReplica(partition).addLoad(100);
                  leaders.add(leader.getId());
                });
      }
      assignments.add(leaders);
      cluster.runFor(STEP_MILLIS);
    }
    return assignments;
  }
}
