package io.epochsync.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class GeneratorFiguresTest {
  @Test
  void mergedTallyKeepsTheFiguresOfEachProcess() {
    Tally tally = createTally(0, 2_000);
    tally.mergeEncoded(createTally(1, 1_000).encode());
    tally.mergeEncoded(createTally(2, 0).encode());

    List<GeneratorFigures> processes = GeneratorFigures.listFigures(tally);

    assertThat(processes.get(1))
        .isEqualTo(new GeneratorFigures(1, 0.001, 0.001, 1, 0, 0, 7, 2, 0.5));
    assertThat(GeneratorFigures.formatTable(processes))
        .endsWith(
            """
            | 0 | 0.0; 0.0 | 2; 0; 0 | 7.0 | 2.0; 0.5 |
            | 1 (median) | 0.0; 0.0 | 1; 0; 0 | 7.0 | 2.0; 0.5 |
            """);
  }

  private static Tally createTally(int index, long latencyMicros) {
    Tally tally = new Tally();
    tally.recordValue(Metrics.CATCH_UP, latencyMicros);
    tally.recordValue(Metrics.STORM_LATENCY + Metrics.LIVE_WRITE, latencyMicros);
    CoreTimes cores = CoreTimes.parse("cpu  1 2 3 2000 5 6 7 500 0 0");
    GeneratorFigures.recordFigures(tally, index, new UsageSample(10, 7, cores, List.of()));
    return tally;
  }
}
