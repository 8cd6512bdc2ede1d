package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ResyncUnderLoadTest {
  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @Test
  void resyncDoesNotWaitForOtherCatchUps() {
    for (int index = 0; index < 20; index++) {
      scenario.awaitResult(
          scenario.administrator.importPatient(
              "p" + index,
              List.of("north"),
              Operations.of(
                  Operation.create(
                      "chart",
                      Edit.createTextField("note", "x".repeat(2 * Limits.MIN_PAGE_BYTES))))));
    }
    overloadLeader(1);
    CompletableFuture<Void> end =
        reader
            .startPull(
                scenario.leader, Limits.MIN_PAGE_BYTES, SyncService.PageEncoding.BINARY, false)
            .end();

    overloadLeader(2);
    assertThat(end).isCompleted();
    assertThat(reader.takeEvents())
        .filteredOn(Event.State.class::isInstance)
        .hasSizeGreaterThanOrEqualTo(20);
  }

  private void overloadLeader(int seconds) {
    for (int second = 0; second < seconds; second++) {
      scenario.overloadNode(scenario.leader, 1_100);
      scenario.scheduler.runFor(900);
    }
  }
}
