package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the sequential network delays of access changes, in virtual time. */
final class AccessLatencyTest {
  private static final int CALL_COUNT = 30;

  /** A packet takes between a fifth of this and all of it. */
  private static final long MAX_DELAY_MICROS = 50_000;

  private static final double MEAN_DELAY_MICROS = 0.6 * MAX_DELAY_MICROS;

  /** A fence that starts only after the report has committed needs about 22. */
  private static final int MAX_DELAY_COUNT = 19;

  private final Scenario scenario = new Scenario(6);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @BeforeEach
  void createTargets() {
    for (int index = 0; index < CALL_COUNT; index++) {
      scenario.importPatient("p" + index, "north");
      scenario.awaitResult(scenario.administrator.setMembership("north", "u" + index, true));
    }
    scenario.scheduler.runFor(5_000);
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(MAX_DELAY_MICROS, 0, 0, 0, 0));
  }

  @Test
  void fenceOfRevokeOverlapsItsReport() {
    assertThat(
            countDelays(index -> scenario.administrator.setMembership("north", "u" + index, false)))
        .isLessThan(MAX_DELAY_COUNT);
  }

  @Test
  void fenceOfPurgeOverlapsItsReport() {
    assertThat(countDelays(index -> scenario.administrator.purgePatient("p" + index, List.of())))
        .isLessThan(MAX_DELAY_COUNT);
  }

  /**
   * Returns the mean duration of {@code call} in network delays, while all replicas hold leases.
   */
  private double countDelays(IntFunction<CompletableFuture<?>> call) {
    return IntStream.range(0, CALL_COUNT)
            .mapToLong(
                index -> {
                  for (SimulatedNode node : scenario.cluster.getNodes()) {
                    scenario.pullEvents(reader, node);
                  }
                  long startMicros = scenario.scheduler.getTimeMicros();
                  scenario.awaitResult(call.apply(index));
                  return scenario.scheduler.getTimeMicros() - startMicros;
                })
            .average()
            .orElseThrow()
        / MEAN_DELAY_MICROS;
  }
}
