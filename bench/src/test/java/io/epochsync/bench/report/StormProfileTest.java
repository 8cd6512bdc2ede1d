package io.epochsync.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class StormProfileTest {
  @Test
  void phaseEndsIgnoreTheLiveLoadAndNameTheLastServer() {
    StormProfile profile =
        StormProfile.create(
            List.of(createServer(4, 100), createServer(10, 100), createServer(4, 100)), 5, 12, 20);

    assertThat(profile.phases().getFirst())
        .isEqualTo(
            new StormProfile.PhaseEnds(
                "Pushes", List.of(3.96, 9.9, 3.96), 3.96, 9.9, 9.9, 1, 1.667, 0.5, 0));
    assertThat(profile.phases().getLast().lastSeconds()).isZero();
    assertThat(profile.windowBounds()).containsExactly(-5., 0., 2., 4., 6., 8., 10., 12., 20.);
    assertThat(profile.formatTables())
        .contains("| Server process | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 | 6.0 | 72.0 |\n")
        .contains("| Thousand writes | 0.3 | 3.3 | 3.3 | 1.3 | 1.3 | 1.3 | 0.3 | 0.3 | 21.6 |\n");
  }

  @Test
  void countersContinueAcrossARestart() {
    StormProfile profile = StormProfile.create(List.of(createServer(4, 6)), 5, 12, 20);

    assertThat(profile.getCpuSecondsUntilP99()).isEqualTo(24);
  }

  /** It uses two cores, and takes 100 live writes a second beside 1,000 queued ones. */
  private static ServerTimeline createServer(int pushEndSeconds, int restartSeconds) {
    ServerTimeline timeline = new ServerTimeline(new TreeMap<>());
    for (int seconds = -5; seconds <= 20; seconds++) {
      int startSeconds = seconds > restartSeconds ? restartSeconds : -100;
      int uptimeSeconds = seconds - startSeconds;
      String text =
          """
          # TYPE process_cpu_seconds_total counter
          process_start_time_seconds %d
          process_cpu_seconds_total %d
          epochsync_core_seconds_total{mode="idle"} %s
          epochsync_mutations_total{status="applied"} %d
          epochsync_mutations_total{status="held"} %d
          """
              .formatted(
                  startSeconds,
                  2 * uptimeSeconds,
                  0.5 * uptimeSeconds,
                  100 * uptimeSeconds,
                  1000 * Math.clamp(seconds, 0, pushEndSeconds));
      timeline.samples().put((double) seconds, MetricsSample.parse(text));
    }
    return timeline;
  }
}
