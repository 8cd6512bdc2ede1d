package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Handoffs of many chunks, each of whose commits is slow. */
final class SlowHandoffTest {
  /** The transfers grant of this heap holds one patient. */
  private final Scenario scenario =
      new Scenario(new ClusterShape(3, 2, 3, 1 << 20, 1 << 20, Long.MAX_VALUE, 3_600_000));

  @Test
  void chunksShareTheirRoundTrips() {
    importPatient("p1");
    scenario
        .cluster
        .getNodes()
        .forEach(node -> scenario.cluster.getNetwork().setMachineDelay(node.getMachine(), 25));
    CompletableFuture<?> assignment = assignPatient("p1");
    scenario.scheduler.runUntil("a chunk commits", 10_000, () -> countLaterChunks() > 0);
    long startMillis = scenario.scheduler.getTimeMillis();

    scenario.awaitResult(assignment);

    // A commit at another node takes two round trips of 100 ms.
    long durationMillis = scenario.scheduler.getTimeMillis() - startMillis;
    assertThat(durationMillis).isLessThan(100 * countLaterChunks());
  }

  @Test
  void handoffsOnSlowDisksDoNotEvictEachOtherForever() {
    List<String> patients = List.of("p1", "p2", "p3");
    patients.forEach(this::importPatient);
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getMachine().getLoop().setSyncDelayMillis(2_200));

    List<CompletableFuture<?>> assignments =
        patients.stream().<CompletableFuture<?>>map(this::assignPatient).toList();
    scenario.scheduler.runFor(900_000);

    assertThat(assignments).allSatisfy(assignment -> assertThat(assignment).isCompleted());
  }

  private void importPatient(String patient) {
    String note = IntStream.range(0, 20_000).boxed().toList().toString();
    scenario.awaitResult(
        scenario.administrator.importPatient(
            patient,
            List.of("north"),
            Operations.of(Operation.create("chart", Edit.createTextField("note", note)))));
  }

  private CompletableFuture<?> assignPatient(String patient) {
    return scenario.administrator.assignPatient(patient, List.of("south"));
  }

  private long countLaterChunks() {
    return scenario
        .cluster
        .getCheckers()
        .statistics()
        .getCounts()
        .getOrDefault("later chunks of handoffs", 0L);
  }
}
