package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.simulation.check.Statistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The fixed seeds of the recovery drill that every build runs. */
final class RecoveryDrillTest {
  private static final int SEED_COUNT = 20;

  @Test
  void fixedSeedsPassAndReachEveryOutcome() {
    Statistics statistics = new Statistics();
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(seed -> statistics.addCounts(Simulator.runDrill(seed).statistics()));

    assertThat(statistics.getCounts().keySet())
        .contains(
            "acknowledged notes only on a tablet",
            "applied notes",
            "held notes",
            "notes only in the archive",
            "notes with an archived purge",
            "repeated access changes",
            "resumed restores");
  }

  @Test
  void seedDeterminesEveryEvent() {
    assertThat(Simulator.runDrill(1).traceHash()).isEqualTo(Simulator.runDrill(1).traceHash());
  }
}
