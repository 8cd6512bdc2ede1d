package io.epochsync.bench.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.bench.report.NodeUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates each node's CPU time over its restarts, and its peak memory and disk use.
 * Thread-safe.
 */
final class UsageMonitor {
  private static final int READ_TIMEOUT_MILLIS = 5000;

  private final TargetCluster cluster;
  private final List<NodeMonitor> nodes;

  private final class NodeMonitor {
    private final int node;
    private NodeUsage total = NodeUsage.NONE;
    private double processCpuSeconds;
    private CompletableFuture<?> reading = completedFuture(true);

    NodeMonitor(int node) {
      this.node = node;
    }

    /** Starts a reading unless one is in progress or has failed. */
    synchronized CompletableFuture<?> startReading() {
      if (reading.state() == Future.State.SUCCESS) {
        reading =
            CompletableFuture.runAsync(
                () -> {
                  try {
                    addReading(cluster.readUsage(node));
                  } catch (IOException error) {
                    throw new UncheckedIOException(error);
                  }
                },
                Thread::startVirtualThread);
      }
      return reading;
    }

    synchronized NodeUsage getTotal() {
      return total;
    }

    private synchronized void addReading(@Nullable NodeUsage usage) {
      if (usage != null) {
        boolean wasRestarted = usage.cpuSeconds() < processCpuSeconds;
        total =
            new NodeUsage(
                total.cpuSeconds() + usage.cpuSeconds() - (wasRestarted ? 0 : processCpuSeconds),
                Math.max(total.residentBytes(), usage.residentBytes()),
                Math.max(total.diskBytes(), usage.diskBytes()));
        processCpuSeconds = usage.cpuSeconds();
      }
    }
  }

  UsageMonitor(TargetCluster cluster) {
    this.cluster = cluster;
    nodes = IntStream.range(0, cluster.getUrls().size()).mapToObj(NodeMonitor::new).toList();
  }

  /** Returns each node's totals. A node that does not answer in time keeps its previous ones. */
  List<NodeUsage> readTotals() {
    CompletableFuture.allOf(
            nodes.stream().map(NodeMonitor::startReading).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    return nodes.stream().map(NodeMonitor::getTotal).toList();
  }
}
