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
  private static final int LOW_DISK_SEED_COUNT = 20;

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
            "applied admissions",
            "applied writes with old keys",
            "applied writes with stated dependencies",
            "bulk pushes that waited for admission",
            "checked local writes",
            "compared digests",
            "connections reset by the send gate",
            "copies of writes with expired keys",
            "copies of writes with missing dependencies",
            "creates after a seen delete",
            "discards",
            "duplicates with purged records",
            "erased purges",
            "held admissions",
            "held writes with forgotten dependencies",
            "imports that filled a patient",
            "late attempts of administrators' calls",
            "later chunks of states",
            "membership changes",
            "postponements ended by the loss of a leader",
            "overwriting releases",
            "refused overwrites",
            "refused releases",
            "refused releases of a part of a group",
            "releases of several writes",
            "releases without conflicts",
            "repeats of forgotten keys",
            "resyncs ACCESS_GAINED",
            "resyncs MEMBERSHIP_CHANGED",
            "resyncs TOMBSTONE_HORIZON_PASSED",
            "reviews of held writes",
            "skipped imports",
            "snapshot transfers",
            "statuses APPLIED",
            "statuses HELD",
            "statuses REJECTED",
            "statuses UNKNOWN",
            "writes ACCESS_REVOKED",
            "writes CONFLICT",
            "writes DEPENDS_ON_HELD",
            "writes DUPLICATE",
            "writes KEY_EXPIRED",
            "writes PURGED",
            "writes RECORD_PURGED",
            "writes held for a conflict of a whole record",
            "writes of an equal unseen value",
            "writes over a device's own later write",
            "writes that overwrite a conflict");
  }

  @Test
  void seedsWithLowDiskSpacePassAndCancelHandoffs() {
    Statistics statistics = new Statistics();
    LongStream.range(0, LOW_DISK_SEED_COUNT)
        .parallel()
        .mapToObj(index -> Simulator.runSeed(Simulator.FIRST_LOW_DISK_SEED + index))
        .forEach(result -> statistics.addCounts(result.statistics()));
    assertThat(statistics.getCounts()).containsKey("canceled handoffs");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void seedDeterminesEveryEventAndLogEntry(long seed) {
    assertThat(Simulator.runSeed(seed).traceHash()).isEqualTo(Simulator.runSeed(seed).traceHash());
  }
}
