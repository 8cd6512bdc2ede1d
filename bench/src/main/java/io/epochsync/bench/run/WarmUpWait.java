package io.epochsync.bench.run;

import io.epochsync.bench.report.MetricsSample;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A real storm meets nodes that have run for hours, so a run waits for their own warm-up. */
final class WarmUpWait {
  private static final long POLL_MILLIS = 1_000;
  private static final Duration MAX_SILENCE = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(15);

  private WarmUpWait() {}

  /**
   * Returns when no node that answers reports a pending warm-up. Fails if a node stops answering,
   * because the others then wait for it.
   */
  static void awaitNodes(TargetCluster cluster) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Long> answerNanosByUrl = new HashMap<>();
    try (MetricsClient client = new MetricsClient(cluster.getAuthorityFile())) {
      while (true) {
        String pendingUrl = null;
        for (String url : cluster.getUrls()) {
          long requestNanos = System.nanoTime();
          MetricsSample sample = client.fetchMetrics(url);
          if (sample != null) {
            answerNanosByUrl.put(url, System.nanoTime());
            pendingUrl = sample.sumSeries("epochsync_warm_up_pending") > 0 ? url : pendingUrl;
          } else if (requestNanos - answerNanosByUrl.getOrDefault(url, requestNanos)
              > MAX_SILENCE.toNanos()) {
            throw new IOException(url + " has stopped answering during the warm-up");
          }
        }
        if (pendingUrl == null) {
          return;
        }
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new IOException(
              "the warm-up of "
                  + pendingUrl
                  + " has not ended in "
                  + TIMEOUT.toMinutes()
                  + " minutes");
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
