package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.core.model.Author;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.UUID;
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

  @Test
  void unknownKeyMayHaveExpiredOnlyUpToTheNewestExpiredKeyOfItsDevice() {
    scenario.importPatient("p1", "north");
    long startMillis = scenario.cluster.getWallMillis();
    String appliedKey = createKey(startMillis);
    String unsentKey = createKey(startMillis + 1);
    pushCreation(appliedKey);
    scenario.cluster.skipTime(2 * IdempotencyKeys.RETENTION_MILLIS);
    String recentKey = createKey(scenario.cluster.getWallMillis());
    pushCreation(recentKey);

    WriteStatus absent = new WriteStatus(null, List.of(), false);
    assertThat(readStatus(Scenario.NURSE, appliedKey))
        .isEqualTo(new WriteStatus(null, List.of(), true));
    assertThat(readStatus(Scenario.NURSE, unsentKey)).isEqualTo(absent);
    assertThat(readStatus(Scenario.NURSE, "no-timestamp")).isEqualTo(absent);
    assertThat(readStatus(new Author("nurse", "other-tablet"), createKey(startMillis - 1)))
        .isEqualTo(absent);
    assertThat(readStatus(Scenario.NURSE, recentKey).mayHaveExpired()).isFalse();
  }

  private void pushCreation(String key) {
    Mutation mutation = Mutation.of(key, "p1", Operations.of(Operation.create("visit-" + key)));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(mutation)));
  }

  private WriteStatus readStatus(Author author, String key) {
    List<WriteQuery> queries = List.of(new WriteQuery("p1", key, List.of()));
    return scenario
        .awaitResult(scenario.cluster.readWriteStatuses(scenario.otherNode, author, queries))
        .getFirst();
  }

  private static String createKey(long keyMillis) {
    return new UUID(keyMillis << 16 | 0x7000, Long.MIN_VALUE).toString();
  }
}
