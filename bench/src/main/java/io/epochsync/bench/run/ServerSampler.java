package io.epochsync.bench.run;

import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.report.MetricsSample;
import io.epochsync.bench.report.ServerTimeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Reads each server's metrics at whole seconds relative to the storm's start. */
final class ServerSampler implements AutoCloseable {
  /** The samples of a large cluster would otherwise fill the heap and the cores of generator 0. */
  private static final int MAX_SAMPLES_PER_SECOND = 200;

  private final MetricsClient client;
  private final RunClock clock;
  private final long stormStartMicros;
  private final long intervalMicros;
  private final List<ServerTimeline> timelines;
  private volatile boolean isClosed;

  ServerSampler(
      List<String> urls, @Nullable Path authorityFile, RunClock clock, long stormStartMicros)
      throws IOException {
    client = new MetricsClient(authorityFile);
    this.clock = clock;
    intervalMicros = RunClock.toMicros(computeIntervalSeconds(urls.size()));
    this.stormStartMicros = stormStartMicros;
    timelines = urls.stream().map(this::startSampling).toList();
  }

  static int computeIntervalSeconds(int serverCount) {
    return Math.max(1, Math.ceilDiv(serverCount, MAX_SAMPLES_PER_SECOND));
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
            clock.sleepMicros(intervalMicros - Math.floorMod(elapsedMicros, intervalMicros));
          }
        });
    return timeline;
  }
}
