package io.epochsync.cli.bench;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The process of a {@link PeerProxy}. A connection from or to an isolated node forwards nothing
 * until the fault ends, which is what TCP makes of dropped packets.
 *
 * <p>The arguments are the cluster's directory, its node count and the peer port of node 0. The
 * process prints one address for each node. It then reads lines of {@code NODE ISOLATION_CHANGE
 * DELAY_CHANGE_MILLIS}, prints an empty line after each, and exits at the end of its input.
 */
final class PeerProxyServer {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_DELAYED_CHUNKS = 1_024;
  private static final int BACKLOG_PER_NODE = 16;

  private final Path directory;
  private final int firstPeerPort;
  private final int[] isolationCounts;
  private final int[] delaysMillis;

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }

  /** Empty {@code bytes} stand for the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, long dueNanos) {}

  private PeerProxyServer(Path directory, int nodeCount, int firstPeerPort) {
    this.directory = directory;
    this.firstPeerPort = firstPeerPort;
    isolationCounts = new int[nodeCount];
    delaysMillis = new int[nodeCount];
  }

  static void main(String[] arguments) throws IOException {
    int nodeCount = Integer.parseInt(arguments[1]);
    PeerProxyServer server =
        new PeerProxyServer(Path.of(arguments[0]), nodeCount, Integer.parseInt(arguments[2]));
    for (int node = 0; node < nodeCount; node++) {
      System.out.println(server.startListener(node));
    }
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      int[] fields = Arrays.stream(line.split(" ")).mapToInt(Integer::parseInt).toArray();
      server.changeFaults(fields[0], fields[1], fields[2]);
      System.out.println();
    }
  }

  private String startListener(int node) throws IOException {
    ServerSocket listener =
        new ServerSocket(
            0, BACKLOG_PER_NODE * delaysMillis.length, InetAddress.getLoopbackAddress());
    runUntilFailure(
        listener,
        () -> {
          while (true) {
            Socket source = listener.accept();
            runUntilFailure(source, () -> forwardConnection(source, node));
          }
        });
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  /** A virtual thread would keep its carrier while it reads {@code /proc}. */
  private static Thread runUntilFailure(Closeable socket, SocketTask task) {
    return Thread.ofPlatform()
        .daemon()
        .start(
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
    try (Socket target = new Socket(InetAddress.getLoopbackAddress(), firstPeerPort + targetNode)) {
      runUntilFailure(source, () -> copyBytes(target, source, targetNode, sourceNode));
      copyBytes(source, target, sourceNode, targetNode);
    }
  }

  private int findSourceNode(Socket source) throws IOException {
    Set<String> sockets = Processes.findSockets(source.getPort(), source.getLocalPort());
    for (int node = 0; node < delaysMillis.length; node++) {
      Path pidFile = directory.resolve("node-" + node, "pid");
      String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
      if (!pid.isEmpty() && Processes.ownsAnySocket(Long.parseLong(pid), sockets)) {
        return node;
      }
    }
    throw new IOException("no node owns the connection from port " + source.getPort());
  }

  private void copyBytes(Socket source, Socket target, int sourceNode, int targetNode)
      throws IOException, InterruptedException {
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_DELAYED_CHUNKS);
    Thread reader =
        runUntilFailure(() -> {}, () -> readChunks(source, chunks, sourceNode, targetNode));
    try {
      target.setTcpNoDelay(true);
      while (true) {
        Chunk chunk = chunks.take();
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        awaitConnectivity(sourceNode, targetNode);
        if (chunk.bytes().length == 0) {
          return;
        }
        target.getOutputStream().write(chunk.bytes());
      }
    } finally {
      reader.interrupt();
    }
  }

  private void readChunks(
      Socket source, BlockingQueue<Chunk> chunks, int sourceNode, int targetNode)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        awaitConnectivity(sourceNode, targetNode);
        chunks.put(new Chunk(Arrays.copyOf(buffer, length), getDueNanos(sourceNode, targetNode)));
      }
    } finally {
      chunks.put(new Chunk(new byte[0], getDueNanos(sourceNode, targetNode)));
    }
  }

  private synchronized void changeFaults(int node, int isolationChange, int delayChangeMillis) {
    isolationCounts[node] += isolationChange;
    delaysMillis[node] += delayChangeMillis;
    notifyAll();
  }

  private synchronized long getDueNanos(int firstNode, int secondNode) {
    return System.nanoTime()
        + TimeUnit.MILLISECONDS.toNanos(delaysMillis[firstNode] + (long) delaysMillis[secondNode]);
  }

  private synchronized void awaitConnectivity(int firstNode, int secondNode)
      throws InterruptedException {
    while (firstNode != secondNode
        && isolationCounts[firstNode] + isolationCounts[secondNode] > 0) {
      wait();
    }
  }
}
