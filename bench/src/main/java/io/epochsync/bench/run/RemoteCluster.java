package io.epochsync.bench.run;

import io.epochsync.bench.load.Tasks;
import io.epochsync.bench.report.MetricsSample;
import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.wire.Problem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cluster that something else started. Its usage comes from {@code /metrics}. */
public final class RemoteCluster implements TargetCluster, AutoCloseable {
  private static final int CONCURRENT_CHECK_COUNT = 32;
  private static final int CHECK_ATTEMPT_COUNT = 3;

  private final List<String> urls;
  private final @Nullable Path authorityFile;
  private final MetricsClient client;

  /** Connects to {@code urls}, and fails unless every node answers. */
  public RemoteCluster(List<String> urls, @Nullable Path authorityFile) throws IOException {
    for (String url : urls) {
      if (!url.matches("https?://[^/?#]+") || URI.create(url).getHost() == null) {
        throw new IllegalArgumentException("URL is '" + url + "', expected http(s)://HOST[:PORT]");
      }
    }
    this.urls = List.copyOf(urls);
    this.authorityFile = authorityFile;
    client = new MetricsClient(authorityFile);
    try {
      Tasks.runAll(urls, CONCURRENT_CHECK_COUNT, this::requireResponse);
    } catch (UncheckedIOException error) {
      close();
      throw error.getCause();
    }
  }

  private void requireResponse(String url) {
    Problem problem = null;
    for (int attempt = 0; attempt < CHECK_ATTEMPT_COUNT; attempt++) {
      problem = client.fetchPath(url, "/health/live").problem();
      if (problem == null) {
        return;
      }
    }
    throw new UncheckedIOException(new IOException("cannot reach " + url + ": " + problem));
  }

  @Override
  public List<String> getUrls() {
    return urls;
  }

  @Override
  public @Nullable Path getAuthorityFile() {
    return authorityFile;
  }

  @Override
  public Map<String, Object> describeSettings() {
    return Map.of();
  }

  @Override
  public @Nullable NodeUsage readUsage(int node) {
    MetricsSample metrics = client.fetchMetrics(urls.get(node));
    if (metrics == null) {
      return null;
    }
    return new NodeUsage(
        metrics.sumSeries("process_cpu_seconds_total"),
        (long) metrics.sumSeries("process_resident_memory_bytes"),
        (long) metrics.sumSeries("epochsync_data_directory_bytes"));
  }

  @Override
  public int getGeneratorCoreCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public void pinProcesses() {
    // Whatever started the nodes chose their cores.
  }

  @Override
  public ActiveFault startFault(Workload.Fault fault, int node) {
    throw new IllegalArgumentException("faults need a cluster that the benchmark starts");
  }

  @Override
  public void close() {
    client.close();
  }
}
