package io.epochsync.cli;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private static final int MIN_UNPRIVILEGED_PORT = 1024;

  /** How many ports below the ephemeral range are used. Services tend to use still lower ones. */
  private static final int LOWER_PORT_COUNT = 12_000;

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final String DEFAULT_EPHEMERAL_RANGE = "32768 65535";

  /** Keeps the sockets of {@link #tryReservePort} open. */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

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

  /**
   * Returns a base port whose ports for {@code nodeCount} are free, and reserves them. They are
   * outside the ephemeral range if possible, because an outgoing connection could take the port of
   * a stopped node.
   */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    requireRange("node count", nodeCount, PEER_PORT_OFFSET);
    int[] candidates =
        listBasePorts(
            Files.isReadable(EPHEMERAL_RANGE_FILE)
                ? Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst()
                : DEFAULT_EPHEMERAL_RANGE);
    for (int attempt = 0; attempt < 100; attempt++) {
      int basePort = candidates[ThreadLocalRandom.current().nextInt(candidates.length)];
      if (IntStream.range(basePort, basePort + nodeCount)
          .allMatch(port -> tryReservePort(port) && tryReservePort(port + PEER_PORT_OFFSET))) {
        return basePort;
      }
    }
    throw new IOException("found no free ports for " + nodeCount + " nodes");
  }

  /**
   * Returns the base ports just below or above {@code ephemeralRange}, which has the first and the
   * last ephemeral port, or all unprivileged ones if there are none.
   */
  static int[] listBasePorts(String ephemeralRange) {
    int[] bounds =
        Stream.of(ephemeralRange.strip().split("\\s+", -1)).mapToInt(Integer::parseInt).toArray();
    int[] outsidePorts =
        IntStream.concat(
                IntStream.rangeClosed(
                    Math.max(MIN_UNPRIVILEGED_PORT, bounds[0] - LOWER_PORT_COUNT),
                    bounds[0] - 2 * PEER_PORT_OFFSET),
                IntStream.rangeClosed(bounds[1] + 1, MAX_BASE_PORT))
            .toArray();
    return outsidePorts.length > 0
        ? outsidePorts
        : IntStream.rangeClosed(MIN_UNPRIVILEGED_PORT, MAX_BASE_PORT).toArray();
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

  /**
   * Reserves the free TCP {@code port} until this process exits. A node binds it only seconds
   * later, and releases it while it is stopped, so the UDP port of that number is the lock between
   * processes.
   */
  private static boolean tryReservePort(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return isPortFree(port);
    } catch (IOException error) {
      return false;
    }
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
