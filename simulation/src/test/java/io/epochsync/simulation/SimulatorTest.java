package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.simulation.check.Statistics;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed seeds that every build runs. */
final class SimulatorTest {
  private static final int SEED_COUNT = 100;

  @Test
  void fixedSeedsPassAndReachEveryFaultAndOutcome() {
    Statistics statistics = new Statistics();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed -> statistics.addCounts(Simulator.runSeed(seed).statistics()));
    assertThat(statistics.getCounts().keySet())
        .containsAll(
            Stream.of(FaultInjector.Fault.values()).map(fault -> "faults " + fault).toList())
        .contains(
            "bulk pushes that waited for admission",
            "connections reset by the send gate",
            "erased purges",
            "membership changes",
            "later chunks of states",
            "postponements ended by the loss of a leader",
            "resyncs ACCESS_GAINED",
            "resyncs MEMBERSHIP_CHANGED",
            "resyncs TOMBSTONE_HORIZON_PASSED",
            "snapshot transfers",
            "writes ACCESS_REVOKED",
            "writes DUPLICATE",
            "writes PURGED");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void seedDeterminesEveryEventAndLogEntry(long seed) {
    assertThat(Simulator.runSeed(seed).traceHash()).isEqualTo(Simulator.runSeed(seed).traceHash());
  }
}
