package io.epochsync.cli.bench;

import io.epochsync.bench.run.TargetCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Forwards the traffic between the nodes of a local cluster, so that it can be stopped or delayed
 * without a firewall. It runs a {@link PeerProxyServer} in its own process, where a saturated
 * generator does not delay it. Needs Linux, whose {@code /proc} tells which node has connected.
 * Thread-safe.
 */
final class PeerProxy implements AutoCloseable {
  private final Process process;
  private final Writer commands;
  private final BufferedReader responses;
  private final List<String> addresses = new ArrayList<>();

  PeerProxy(LocalClusterOptions options) throws IOException {
    if (!Files.exists(Path.of("/proc/net/tcp"))) {
      throw new IOException("an isolated node or a slow network needs Linux");
    }
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:MaxRAMPercentage=5",
                "-Xmn16m",
                "-cp",
                System.getProperty("java.class.path"),
                PeerProxyServer.class.getName(),
                options.directory().toString(),
                Integer.toString(options.nodeCount()),
                Integer.toString(options.basePort() + LocalClusterOptions.PEER_PORT_OFFSET))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    commands = process.outputWriter(StandardCharsets.US_ASCII);
    responses = process.inputReader(StandardCharsets.US_ASCII);
    while (addresses.size() < options.nodeCount()) {
      addresses.add(readResponse());
    }
  }

  /**
   * Returns the keys of {@code node.yaml} that make other nodes reach {@code node} through the
   * proxy.
   */
  Map<String, ?> createConfigOverrides(int node) {
    return Map.of(
        "cluster",
        Map.of("seeds", addresses),
        "peer",
        Map.of("advertisedAddress", addresses.get(node)));
  }

  TargetCluster.ActiveFault isolateNode(int node) throws IOException {
    changeFaults(node, 1, 0);
    return () -> changeFaults(node, -1, 0);
  }

  /** Delays the traffic from and to {@code node} by {@code delayMillis} in each direction. */
  TargetCluster.ActiveFault delayTraffic(int node, int delayMillis) throws IOException {
    changeFaults(node, 0, delayMillis);
    return () -> changeFaults(node, 0, -delayMillis);
  }

  @Override
  public void close() {
    process.destroy();
  }

  private synchronized void changeFaults(int node, int isolationChange, int delayChangeMillis)
      throws IOException {
    commands.append(node + " " + isolationChange + " " + delayChangeMillis + "\n").flush();
    readResponse();
  }

  private String readResponse() throws IOException {
    String line = responses.readLine();
    if (line == null) {
      throw new IOException("the peer proxy has exited");
    }
    return line;
  }
}
