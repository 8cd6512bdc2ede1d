package io.epochsync.bench.run;

import io.epochsync.bench.report.MetricsSample;
import java.io.IOException;
import java.time.Duration;

/** A real storm meets nodes that have run for hours, so a run waits for their own warm-up. */
final class WarmUpWait {
  private static final long POLL_MILLIS = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  private WarmUpWait() {}

  /** Returns when no node that answers reports a pending warm-up. */
  static void awaitNodes(TargetCluster cluster) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (MetricsClient client = new MetricsClient(cluster.getAuthorityFile())) {
      for (String url : cluster.getUrls()) {
        for (MetricsSample sample = client.fetchMetrics(url);
            sample != null && sample.sumSeries("epochsync_warm_up_pending") > 0;
            sample = client.fetchMetrics(url)) {
          if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
            throw new IOException(
                "the warm-up of " + url + " has not ended in " + TIMEOUT.toMinutes() + " minutes");
          }
          Thread.sleep(POLL_MILLIS);
        }
      }
    }
  }
}
