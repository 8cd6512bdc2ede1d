package io.epochsync.bench.run;

import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.net.Connector;
import io.epochsync.bench.net.Link;
import io.epochsync.bench.net.Request;
import io.epochsync.bench.net.Response;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.report.MetricsSample;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the nodes' health and metrics, on one connection to each. Thread-safe. */
final class MetricsClient implements AutoCloseable {

  private final Connector connector;
  private final ConnectionPool pool;

  MetricsClient(@Nullable Path authorityFile) throws IOException {
    connector = new Connector("bench-metrics", 1, authorityFile, new RunClock());
    pool = new ConnectionPool(connector, Link.createUnconstrained(), 1);
  }

  Response fetchPath(String url, String path) {
    return pool.exchange(url, Request.createGet(path, ""));
  }

  /** Returns null if the node does not answer. */
  @Nullable MetricsSample fetchMetrics(String url) {
    Response response = fetchPath(url, "/metrics");
    return response.problem() == null
        ? MetricsSample.parse(new String(response.body(), StandardCharsets.UTF_8))
        : null;
  }

  @Override
  public void close() {
    pool.close();
    connector.close();
  }
}
