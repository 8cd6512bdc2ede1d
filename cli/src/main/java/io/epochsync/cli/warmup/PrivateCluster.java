package io.epochsync.cli.warmup;

import io.epochsync.cli.LocalCluster;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.server.Node;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.tls.TestAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Three nodes in this JVM. They have their own files, keys, metrics and ephemeral loopback ports,
 * and know nothing of the real node. Only {@link WarmUpThreads} may call its methods.
 */
final class PrivateCluster implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final int PARTITION_COUNT = 6;
  private static final String HOST = "127.0.0.1";

  /** A pool for so small a heap makes the nodes evict, load and flush, as a real node does. */
  private static final long HEAP_BYTES_PER_NODE = 48L << 20;

  private static final int MAX_CONNECTIONS_PER_NODE = 1_000;

  /** The connections, and a reserve for the files and the peers. */
  static final int MAX_DESCRIPTOR_COUNT = NODE_COUNT * (MAX_CONNECTIONS_PER_NODE + 100);

  private final Path directory;
  private final NodeConfig realConfig;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Socket> portReservations = new ArrayList<>();
  private final List<String> urls = new ArrayList<>();

  /** Of {@code realConfig}, it uses only the settings that select code paths. */
  PrivateCluster(Path directory, NodeConfig realConfig) {
    this.directory = directory;
    this.realConfig = realConfig;
  }

  static Path getAuthorityFile(Path directory) {
    return directory.resolve(TestAuthority.CERTIFICATE_FILE);
  }

  /** {@code haltHandler} is called instead of ending the process if a node fails. */
  void startNodes(Consumer<Throwable> haltHandler) throws IOException, GeneralSecurityException {
    Files.createDirectory(directory);
    SharedSecret.readOrCreate(directory.resolve(LocalCluster.SECRET_FILE));
    TestAuthority.readOrCreate(directory).issueCertificate("node", List.of(HOST));
    List<String> addresses = reserveAddresses(2 * NODE_COUNT);
    List<String> peerAddresses = addresses.subList(NODE_COUNT, 2 * NODE_COUNT);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      Path file = directory.resolve("node-" + nodeId + ".yaml");
      ConfigLoader.write(
          file, createConfig(nodeId, addresses.get(nodeId), peerAddresses), Map.of());
      NodeConfig config = ConfigLoader.load(file);
      nodes.add(Node.startPrivate(config, HEAP_BYTES_PER_NODE, haltHandler));
      urls.add(config.getClientUrl());
    }
  }

  boolean isReady() {
    return nodes.stream().allMatch(Node::isReady);
  }

  List<String> getUrls() {
    return urls;
  }

  /** The nodes stop together, so that none waits to hand over its leaders. */
  @Override
  public void close() throws IOException {
    nodes.stream()
        .map(node -> CompletableFuture.runAsync(node::close, WarmUpThreads::startThread))
        .toList()
        .forEach(CompletableFuture::join);
    LocalCluster.deleteDirectory(directory);
    for (Socket socket : portReservations) {
      socket.close();
    }
  }

  private Map<String, ?> createConfig(int nodeId, String clientAddress, List<String> seeds) {
    Map<String, Object> config = new HashMap<>();
    config.put("nodeId", nodeId);
    config.put("dataDirectory", "node-" + nodeId);
    config.put("client", Map.of("listen", clientAddress));
    config.put("peer", Map.of("listen", seeds.get(nodeId)));
    config.put("cluster", Map.of("seeds", seeds, "partitions", PARTITION_COUNT));
    config.put("auth", Map.of("secretFile", LocalCluster.SECRET_FILE));
    config.put(
        "limits", Map.of("maxConnections", MAX_CONNECTIONS_PER_NODE, "minFreeDiskMegabytes", 0));
    int shardCount = Math.min(2, realConfig.threads().getShardCount());
    config.put(
        "threads", Map.of("shards", shardCount, "http", 1, "workers", 1, "reserveCore", false));
    if (realConfig.tls() != null) {
      config.put(
          "tls",
          Map.of(
              "certificateFile", "node.pem",
              "keyFile", "node-key.pem",
              "authorityFile", TestAuthority.CERTIFICATE_FILE));
    }
    return config;
  }

  /**
   * The kernel gives no other socket the port of a bound one, and with {@code SO_REUSEADDR} a node
   * can still listen on it.
   */
  private List<String> reserveAddresses(int count) throws IOException {
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < count) {
      Socket socket = new Socket();
      portReservations.add(socket);
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(HOST, 0));
      addresses.add(HOST + ":" + socket.getLocalPort());
    }
    return addresses;
  }
}
