package io.epochsync.cli.bench;

import io.epochsync.cli.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides the cores that this process may use between the servers and the generator. Thread-safe.
 */
final class CoreAssignment {
  private final int nodeCount;
  private final int serverCoreCount;
  private final List<Integer> allowedCores;
  private volatile boolean isPinned;

  /** Creates an assignment that pins nothing if {@code serverCoreCount} is 0. */
  CoreAssignment(int nodeCount, int serverCoreCount) throws IOException {
    this.nodeCount = nodeCount;
    this.serverCoreCount = serverCoreCount;
    allowedCores =
        serverCoreCount == 0
            ? IntStream.range(0, Runtime.getRuntime().availableProcessors()).boxed().toList()
            : Processes.readAllowedCores();
    if (serverCoreCount < 0 || (long) nodeCount * serverCoreCount >= allowedCores.size()) {
      throw new IllegalArgumentException(
          "--server-cores is "
              + serverCoreCount
              + ", but "
              + nodeCount
              + " servers and the generator must fit on the "
              + allowedCores.size()
              + " cores of this process");
    }
  }

  int getGeneratorCoreCount() {
    return allowedCores.size() - nodeCount * serverCoreCount;
  }

  /** Returns the words that put a restarted node back on its cores. */
  List<String> getCommandPrefix(int node) {
    return isPinned ? List.of("taskset", "-c", formatCores(node, serverCoreCount)) : List.of();
  }

  void pinProcesses(LocalCluster cluster) throws IOException, InterruptedException {
    if (serverCoreCount > 0) {
      isPinned = true;
      for (int node = 0; node < nodeCount; node++) {
        Processes.pinThreads(cluster.getProcess(node).pid(), formatCores(node, serverCoreCount));
      }
      Processes.pinThreads(
          ProcessHandle.current().pid(), formatCores(nodeCount, getGeneratorCoreCount()));
    }
  }

  private String formatCores(int precedingNodeCount, int coreCount) {
    return allowedCores.stream()
        .skip((long) precedingNodeCount * serverCoreCount)
        .limit(coreCount)
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }
}
