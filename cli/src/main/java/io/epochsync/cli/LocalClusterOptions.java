package io.epochsync.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What a {@link LocalCluster} runs. Node N serves clients on port {@code basePort + N} and peers on
 * port {@code basePort + 100 + N}.
 *
 * @param commandPrefix gives, for a node, the words before {@code java}, such as a taskset command
 *     that executes its arguments in the same process
 * @param jvmOptions added after the default JVM options, such as {@code -Xmx1g}
 * @param configOverrides gives, for a node, nested maps that are merged into its {@code node.yaml}
 */
public record LocalClusterOptions(
    Path directory,
    int nodeCount,
    int partitionCount,
    int replicaCount,
    int basePort,
    boolean tls,
    IntFunction<List<String>> commandPrefix,
    List<String> jvmOptions,
    IntFunction<Map<String, ?>> configOverrides) {
  public static final int PEER_PORT_OFFSET = 100;

  private static final int MAX_BASE_PORT = 65_535 - 2 * PEER_PORT_OFFSET + 1;

  public LocalClusterOptions {
    requireRange("node count", nodeCount, PEER_PORT_OFFSET);
    requireRange("partition count", partitionCount, 4096);
    requireRange("replica count", replicaCount, nodeCount);
    requireRange("base port", basePort, MAX_BASE_PORT);
    directory = directory.toAbsolutePath();
    jvmOptions = List.copyOf(jvmOptions);
  }

  /** Returns options with 3 replicas (1 for fewer than 3 nodes) and without TLS. */
  public static LocalClusterOptions of(
      Path directory, int nodeCount, int partitionCount, int basePort) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        nodeCount >= 3 ? 3 : 1,
        basePort,
        false,
        node -> List.of(),
        List.of(),
        node -> Map.of());
  }

  /** Returns a base port, below the ephemeral range, whose ports for {@code nodeCount} are free. */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    for (int attempt = 0; attempt < 100; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(20_000, 32_000);
      if (IntStream.range(basePort, basePort + nodeCount)
          .allMatch(port -> isPortFree(port) && isPortFree(port + PEER_PORT_OFFSET))) {
        return basePort;
      }
    }
    throw new IOException("no free ports for " + nodeCount + " nodes between 20000 and 32000");
  }

  public LocalClusterOptions withReplicaCount(int count) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        count,
        basePort,
        tls,
        commandPrefix,
        jvmOptions,
        configOverrides);
  }

  public LocalClusterOptions withTls(boolean isEnabled) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        replicaCount,
        basePort,
        isEnabled,
        commandPrefix,
        jvmOptions,
        configOverrides);
  }

  public LocalClusterOptions withCommandPrefix(IntFunction<List<String>> prefix) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        replicaCount,
        basePort,
        tls,
        prefix,
        jvmOptions,
        configOverrides);
  }

  public LocalClusterOptions withJvmOptions(List<String> options) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        replicaCount,
        basePort,
        tls,
        commandPrefix,
        options,
        configOverrides);
  }

  public LocalClusterOptions withConfigOverrides(Map<String, ?> overrides) {
    return withNodeConfigOverrides(node -> overrides);
  }

  public LocalClusterOptions withNodeConfigOverrides(IntFunction<Map<String, ?>> overrides) {
    return new LocalClusterOptions(
        directory,
        nodeCount,
        partitionCount,
        replicaCount,
        basePort,
        tls,
        commandPrefix,
        jvmOptions,
        overrides);
  }

  static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException error) {
      return false;
    }
  }

  private static void requireRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(name + " is " + value + ", expected 1 to " + maximum);
    }
  }
}
