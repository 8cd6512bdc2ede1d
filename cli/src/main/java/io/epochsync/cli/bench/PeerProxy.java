package io.epochsync.cli.bench;

import io.epochsync.bench.run.TargetCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Forwards the traffic between the nodes of a local cluster, so that one can be isolated without a
 * firewall. A connection from or to an isolated node forwards nothing until the fault ends, which
 * is what TCP makes of dropped packets. Needs Linux, where {@code /proc} tells which node
 * connected.
 */
final class PeerProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final LocalClusterOptions options;
  private final List<String> addresses = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final int[] isolationCounts;

  PeerProxy(LocalClusterOptions options) throws IOException {
    if (!Files.exists(Path.of("/proc/net/tcp"))) {
      throw new IOException("the isolate fault needs Linux");
    }
    this.options = options;
    isolationCounts = new int[options.nodeCount()];
    for (int index = 0; index < options.nodeCount(); index++) {
      int node = index;
      ServerSocket listener =
          new ServerSocket(0, options.nodeCount() * 4, InetAddress.getLoopbackAddress());
      addresses.add(listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort());
      runUntilFailure(
          listener,
          () -> {
            while (true) {
              Socket source = listener.accept();
              runUntilFailure(source, () -> forwardConnection(source, node));
            }
          });
    }
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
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

  TargetCluster.ActiveFault isolateNode(int node) {
    addIsolation(node, 1);
    return () -> addIsolation(node, -1);
  }

  /** Interrupts the threads, which closes their sockets. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void runUntilFailure(Closeable socket, SocketTask task) {
    threads.execute(
        () -> {
          try (socket) {
            task.run();
          } catch (IOException | InterruptedException _) {
            // Closing the socket passes the failure on to the node at its other end.
          }
        });
  }

  private void forwardConnection(Socket source, int targetNode)
      throws IOException, InterruptedException {
    int sourceNode = findSourceNode(source);
    try (Socket target =
        new Socket(
            InetAddress.getLoopbackAddress(),
            options.basePort() + LocalClusterOptions.PEER_PORT_OFFSET + targetNode)) {
      runUntilFailure(source, () -> copyBytes(target, source, targetNode, sourceNode));
      copyBytes(source, target, sourceNode, targetNode);
    }
  }

  private int findSourceNode(Socket source) throws IOException {
    for (int node = 0; node < options.nodeCount(); node++) {
      Path pidFile = options.directory().resolve("node-" + node, "pid");
      String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
      if (!pid.isEmpty()
          && Processes.ownsConnection(
              Long.parseLong(pid), source.getPort(), source.getLocalPort())) {
        return node;
      }
    }
    throw new IOException("no node owns the connection from port " + source.getPort());
  }

  private void copyBytes(Socket source, Socket target, int sourceNode, int targetNode)
      throws IOException, InterruptedException {
    target.setTcpNoDelay(true);
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = 0; length >= 0; ) {
      target.getOutputStream().write(buffer, 0, length);
      length = source.getInputStream().read(buffer);
      awaitConnectivity(sourceNode, targetNode);
    }
  }

  private synchronized void addIsolation(int node, int count) {
    isolationCounts[node] += count;
    notifyAll();
  }

  private synchronized void awaitConnectivity(int firstNode, int secondNode)
      throws InterruptedException {
    while (firstNode != secondNode
        && isolationCounts[firstNode] + isolationCounts[secondNode] > 0) {
      wait();
    }
  }
}
