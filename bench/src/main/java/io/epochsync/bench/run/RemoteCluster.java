package io.epochsync.bench.run;

import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.workload.Workload;
import io.epochsync.client.wire.Problem;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cluster that something else started. Its usage comes from {@code /metrics}. */
public final class RemoteCluster implements TargetCluster, AutoCloseable {
  private final List<String> urls;
  private final @Nullable Path authorityFile;
  private final Connector connector;
  private final ConnectionPool pool;

  /** Connects to {@code urls}, and fails unless every node answers. */
  public RemoteCluster(List<String> urls, @Nullable Path authorityFile) throws IOException {
    for (String url : urls) {
      if (!url.matches("https?://[^/?#]+") || URI.create(url).getHost() == null) {
        throw new IllegalArgumentException("URL is '" + url + "', expected http(s)://HOST[:PORT]");
      }
    }
    this.urls = List.copyOf(urls);
    this.authorityFile = authorityFile;
    connector = new Connector("bench-metrics", 1, authorityFile, new RunClock());
    pool = new ConnectionPool(connector, Link.createUnconstrained(), 1);
    for (String url : urls) {
      Problem problem = pool.exchange(url, Request.createGet("/health/live", "")).problem();
      if (problem != null) {
        close();
        throw new IOException("cannot reach " + url + ": " + problem);
      }
    }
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
    Response response = pool.exchange(urls.get(node), Request.createGet("/metrics", ""));
    if (response.problem() != null) {
      return null;
    }
    String metrics = new String(response.body(), StandardCharsets.UTF_8);
    return new NodeUsage(
        findMetric(metrics, "process_cpu_seconds_total"),
        (long) findMetric(metrics, "process_resident_memory_bytes"),
        (long) findMetric(metrics, "epochsync_data_directory_bytes"));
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
  public ActiveFault startFault(Workload.FaultAction action, int node) {
    throw new IllegalArgumentException("faults need a cluster that the benchmark starts");
  }

  @Override
  public void close() {
    connector.close();
  }

  private static double findMetric(String metrics, String name) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
