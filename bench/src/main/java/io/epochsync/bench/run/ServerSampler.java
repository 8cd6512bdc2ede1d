package io.epochsync.bench.run;

import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.report.MetricsSample;
import io.epochsync.bench.report.ServerTimeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Reads each server's metrics at every whole second relative to the storm's start. */
final class ServerSampler implements AutoCloseable {
  private static final long INTERVAL_MICROS = 1_000_000;

  private final MetricsClient client;
  private final RunClock clock;
  private final long stormStartMicros;
  private final List<ServerTimeline> timelines;
  private volatile boolean isClosed;

  ServerSampler(
      List<String> urls, @Nullable Path authorityFile, RunClock clock, long stormStartMicros)
      throws IOException {
    client = new MetricsClient(authorityFile);
    this.clock = clock;
    this.stormStartMicros = stormStartMicros;
    timelines = urls.stream().map(this::startSampling).toList();
  }

  List<ServerTimeline> getTimelines() {
    return timelines;
  }

  @Override
  public void close() {
    isClosed = true;
    client.close();
  }

  private ServerTimeline startSampling(String url) {
    ServerTimeline timeline = new ServerTimeline(new ConcurrentSkipListMap<>());
    Thread.startVirtualThread(
        () -> {
          while (!isClosed) {
            MetricsSample sample = client.fetchMetrics(url);
            long elapsedMicros = clock.getMicros() - stormStartMicros;
            if (sample != null) {
              timeline.samples().put(elapsedMicros / 1e6, sample);
            }
            clock.sleepMicros(INTERVAL_MICROS - Math.floorMod(elapsedMicros, INTERVAL_MICROS));
          }
        });
    return timeline;
  }
}
