package io.epochsync.bench.run;

import io.epochsync.bench.load.Tasks;
import io.epochsync.bench.report.MetricsSample;
import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.wire.Problem;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A cluster that something else started. Its usage comes from {@code /metrics}. */
public final class RemoteCluster implements TargetCluster, AutoCloseable {
  private static final int CONCURRENT_CHECK_COUNT = 32;
  private static final long RETRY_MILLIS = 1_000;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  /** Some machines of a large cluster are always down. */
  private static final int NODES_PER_ABSENT_NODE = 100;

  private final List<String> urls;
  private final @Nullable Path authorityFile;
  private final MetricsClient client;

  /** Connects to {@code urls}, and fails unless 99% of the nodes answer within a minute. */
  public RemoteCluster(List<String> urls, @Nullable Path authorityFile)
      throws IOException, InterruptedException {
    for (String url : urls) {
      if (!url.matches("https?://[^/?#]+") || URI.create(url).getHost() == null) {
        throw new IllegalArgumentException("URL is '" + url + "', expected http(s)://HOST[:PORT]");
      }
    }
    this.urls = List.copyOf(urls);
    this.authorityFile = authorityFile;
    client = new MetricsClient(authorityFile);
    long startNanos = System.nanoTime();
    for (SortedMap<String, Problem> problems = checkNodes(urls);
        problems.size() > urls.size() / NODES_PER_ABSENT_NODE;
        problems = checkNodes(problems.keySet())) {
      // If no node answers, the URLs or the authority are probably wrong.
      if (problems.size() == urls.size()
          || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        close();
        throw new IOException(
            "cannot reach " + problems.firstKey() + ": " + problems.firstEntry().getValue());
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  /** Returns the problem of each of {@code nodeUrls} that does not answer. */
  private SortedMap<String, Problem> checkNodes(Collection<String> nodeUrls) {
    SortedMap<String, Problem> problems = new ConcurrentSkipListMap<>();
    Tasks.runAll(
        nodeUrls,
        CONCURRENT_CHECK_COUNT,
        url -> {
          Problem problem = client.fetchPath(url, "/health/live").problem();
          if (problem != null) {
            problems.put(url, problem);
          }
        });
    return problems;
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
