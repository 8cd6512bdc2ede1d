package io.epochsync.bench.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.URI;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keep-alive connections over one {@link Link}, with a limit for each node. Thread-safe. Its
 * methods block, and are meant for virtual threads.
 */
public final class ConnectionPool implements AutoCloseable {
  private final Connector connector;
  private final RunClock clock;
  private final Link link;
  private final int maxConnectionsPerNode;
  private final Map<String, Node> nodes = new ConcurrentHashMap<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  private record Node(
      URI url,
      Semaphore permits,
      Queue<Connection> idleConnections,
      AtomicLong connectFailureMicros) {}

  public ConnectionPool(Connector connector, Link link, int maxConnectionsPerNode) {
    this.connector = connector;
    this.clock = connector.getClock();
    this.link = link;
    this.maxConnectionsPerNode = maxConnectionsPerNode;
  }

  /**
   * Opens {@code count} connections to {@code baseUrl}, so that no later request waits for a
   * handshake.
   */
  public void openConnections(String baseUrl, int count) {
    Node node = getNode(baseUrl);
    int remainingCount = Math.min(count, maxConnectionsPerNode);
    while (remainingCount > 0
        && exchangeOnNewConnection(node, Request.createGet("/health/live", "")).problem() == null) {
      remainingCount--;
    }
  }

  /** Waits for a connection to {@code baseUrl}, and makes one exchange on it. */
  public Response exchange(String baseUrl, Request request) {
    Node node = getNode(baseUrl);
    long connectDeadlineMicros = clock.getMicros() + 1000L * Connector.CONNECT_TIMEOUT_MILLIS;
    node.permits.acquireUninterruptibly();
    try {
      // Real clients share no connections, so their attempts on a lost node time out concurrently.
      if (node.connectFailureMicros.get() > connectDeadlineMicros) {
        return Response.createFailure("the node accepts no connection", clock.getMicros());
      }
      clock.sleepUntil(link.getOutageEndMicros());
      Connection connection = node.idleConnections.poll();
      while (connection != null && !connection.isOpen()) {
        connection = node.idleConnections.poll();
      }
      return connection == null
          ? exchangeOnNewConnection(node, request)
          : exchangeOnConnection(node, connection, request);
    } finally {
      node.permits.release();
    }
  }

  /** Returns a value that changes whenever the link drops. */
  public long getDropStamp() {
    return link.getOutageEndMicros();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Fails every current and later exchange. */
  @Override
  public void close() {
    isClosed = true;
    closeChannels();
  }

  private void closeChannels() {
    channels.forEach(Channel::close);
  }

  private Node getNode(String baseUrl) {
    return nodes.computeIfAbsent(
        baseUrl,
        _ ->
            new Node(
                URI.create(baseUrl),
                new Semaphore(maxConnectionsPerNode, true),
                new ConcurrentLinkedQueue<>(),
                new AtomicLong()));
  }

  private Response exchangeOnNewConnection(Node node, Request request) {
    int handshakeCount = node.url.getScheme().equals("https") ? 2 : 1;
    clock.sleepMicros(handshakeCount * link.getRoundTripMicros());
    if (connector.isClosed()) {
      // The tasks of a failed run outlive it, and Netty would log a stack trace for each.
      return Response.createFailure("the run has ended", clock.getMicros());
    }
    ChannelFuture connected =
        connector.connect(node.url, link, this::closeChannels).awaitUninterruptibly();
    if (!connected.isSuccess()) {
      node.connectFailureMicros.set(clock.getMicros());
      return Response.createFailure(String.valueOf(connected.cause()), clock.getMicros());
    }
    Channel channel = connected.channel();
    channels.add(channel);
    channel.closeFuture().addListener(_ -> channels.remove(channel));
    Connection connection = channel.pipeline().get(Connection.class);
    if (isClosed || connection == null) {
      channel.close();
      return Response.createFailure("the connection was closed", clock.getMicros());
    }
    return exchangeOnConnection(node, connection, request);
  }

  private Response exchangeOnConnection(Node node, Connection connection, Request request) {
    clock.sleepMicros(link.getRoundTripMicros() / 2);
    Response response = connection.exchange(request);
    node.idleConnections.add(connection);
    clock.sleepMicros(link.getRoundTripMicros() / 2);
    return response;
  }
}
