package io.epochsync.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StopCheckTest {
  @Test
  void nodesOfABatchShareNeitherAPartitionNorTheController() throws IOException {
    JsonNode status =
        new ObjectMapper()
            .readTree(
                """
                {"nodes": [{"id": 0}, {"id": 1}, {"id": 2}, {"id": 3}, {"id": 4}, {"id": 5, "mode": "removed"}],
                 "controller": {"replicas": [{"node": 0}, {"node": 2}]},
                 "partitions": [{"replicas": [{"node": 0}, {"node": 1}]}, {"replicas": [{"node": 2}, {"node": 3}]}]}
                """);
    assertThat(StopCheck.planBatches(status)).containsExactly(List.of(0, 3, 4), List.of(1, 2));
  }

  @Test
  void evacuationDependsOnlyOnItsOwnNodes() throws IOException {
    JsonNode status =
        new ObjectMapper()
            .readTree(
                """
                {"isCurrent": true, "isSettled": false,
                 "nodes": [{"id": 0, "mode": "draining"}, {"id": 1, "mode": "draining"}, {"id": 2, "mode": "removing"},
                           {"id": 3, "mode": "draining"}, {"id": 4, "mode": "removed"}],
                 "controller": {"replicas": [{"node": 0}]}, "partitions": [{"replicas": [{"node": 1}]}]}
                """);
    assertThat(StopCheck.areEvacuated(status, List.of(3, 4))).isTrue();
    assertThat(List.of(0, 1, 2))
        .noneMatch(node -> StopCheck.areEvacuated(status, List.of(3, node)));
  }

  @Test
  void replicaThatIsNotCaughtUpCountsForNoMajority() throws IOException {
    JsonNode status =
        new ObjectMapper()
            .readTree(
                """
                {"isCurrent": true,
                 "nodes": [{"id": 0, "health": "up"}, {"id": 1, "health": "up"}, {"id": 2, "health": "up"}],
                 "partitions": [{"id": 7, "replicas": [
                   {"node": 0, "role": "leader", "isCaughtUp": true},
                   {"node": 1, "role": "follower", "isCaughtUp": true},
                   {"node": 2, "role": "follower", "isCaughtUp": false}]}]}
                """);
    assertThat(StopCheck.findRefusal(status, List.of(1))).endsWith("no serving majority: 7");
    assertThat(StopCheck.findRefusal(status, List.of(2))).isNull();
  }
}
