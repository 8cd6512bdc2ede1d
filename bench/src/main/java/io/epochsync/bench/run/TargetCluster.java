package io.epochsync.bench.run;

import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster under test. Thread-safe. */
public interface TargetCluster {
  /** A fault that is in force. */
  interface ActiveFault {
    void endFault() throws IOException, InterruptedException;
  }

  /** Returns the base URL of each node. */
  List<String> getUrls();

  /**
   * Returns the PEM file of the authority that signed the nodes' certificates, if it is private.
   */
  @Nullable Path getAuthorityFile();

  /** Returns the settings that the report repeats. */
  Map<String, Object> describeSettings();

  /**
   * Returns the usage of the node's current process, or null if it cannot be read now.
   *
   * @throws IOException if the node has failed by itself, which ends the run
   */
  @Nullable NodeUsage readUsage(int node) throws IOException;

  /** Returns the number of cores that this process has in the measured phases. */
  int getGeneratorCoreCount();

  /** Moves the servers and this process to separate cores, if so configured. Loading is over. */
  void pinProcesses() throws IOException, InterruptedException;

  ActiveFault startFault(Workload.Fault fault, int node) throws IOException, InterruptedException;
}
