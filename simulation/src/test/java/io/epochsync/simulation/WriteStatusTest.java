package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteStatusTest {
  private final Scenario scenario = new Scenario(1);

  @Test
  void statusesOfPurgedWritesDoNotEachListAllPurgedRecords() {
    scenario.importPatient("p1", "north");
    List<String> ids = IntStream.range(0, 400).mapToObj(index -> "id-" + index).toList();
    List<Mutation> writes =
        ids.stream().map(id -> Mutation.of(id, "p1", Operations.of(Operation.update(id)))).toList();
    scenario.awaitResult(scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, writes));
    scenario.awaitResult(scenario.administrator.purgePatient("p1", ids));

    List<WriteStatus> statuses =
        scenario.awaitResult(
            scenario.cluster.readWriteStatuses(
                scenario.otherNode,
                Scenario.NURSE,
                ids.stream().map(id -> new WriteQuery("p1", id, List.of())).toList()));

    assertThat(statuses)
        .allMatch(status -> status.result().reason() == Reason.PURGED)
        .noneMatch(status -> status.purgedRecords().isEmpty());
    assertThat(statuses.stream().mapToInt(status -> status.purgedRecords().size()).sum())
        .isLessThanOrEqualTo(20_000);
  }
}
