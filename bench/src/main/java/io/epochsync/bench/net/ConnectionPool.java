package io.epochsync.bench.net;

import io.epochsync.client.routing.NodeHealth;
import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.routing.QueueTime;
import io.epochsync.client.routing.Route;
import io.epochsync.client.wire.Problem;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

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
  private final PeerWatcher peerWatcher = new PeerWatcher(this::sendWatch);

  /** Null if many tablets share the pool. */
  private final @Nullable QueueTime queueTime;

  /** Empty if many tablets share the pool. Guarded by itself. */
  private final NodeHealth nodeHealth;

  private volatile boolean isClosed;

  private record Node(
      URI url,
      Semaphore permits,
      Queue<Connection> idleConnections,
      AtomicLong connectFailureMicros,
      AtomicLong unreachableMicros) {}

  public ConnectionPool(Connector connector, Link link, int maxConnectionsPerNode) {
    this(connector, link, maxConnectionsPerNode, null);
  }

  /** Creates the pool of one tablet. */
  public ConnectionPool(Connector connector, Link link) {
    this(
        connector,
        link,
        Integer.MAX_VALUE,
        new QueueTime(() -> connector.getClock().getMicros() / 1000));
  }

  private ConnectionPool(
      Connector connector, Link link, int maxConnectionsPerNode, @Nullable QueueTime queueTime) {
    this.queueTime = queueTime;
    this.connector = connector;
    this.clock = connector.getClock();
    nodeHealth = new NodeHealth(() -> clock.getMicros() / 1000);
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
        && exchangeOnNewConnection(node, Request.createGet("/health/live", ""), NodeWatch.NONE)
                .problem()
            == null) {
      remainingCount--;
    }
  }

  /** Waits for a connection to {@code baseUrl}, and makes one exchange on it. */
  public Response exchange(String baseUrl, Request request) {
    return exchange(baseUrl, request, NodeWatch.NONE);
  }

  /**
   * As {@link #exchange(String, Request)}. After each silence of {@code silenceMillis}, it asks one
   * of {@code nodes} whether {@code baseUrl} has failed, as the client libraries do.
   */
  public Response exchange(
      String baseUrl, Request request, List<String> nodes, long silenceMillis) {
    NodeWatch watch = new NodeWatch(silenceMillis, () -> watchNode(baseUrl, nodes));
    if (queueTime == null) {
      return exchange(baseUrl, request, watch);
    }
    long dropStamp = getDropStamp();
    Response response =
        exchange(baseUrl, request.withPath(queueTime.addQuery(request.path())), watch);
    if (response.problem() != null) {
      queueTime.recordProblem(response.problem());
    }
    synchronized (nodeHealth) {
      if (response.problem() == null || response.problem().status() != Problem.NO_RESPONSE) {
        nodeHealth.recordResponse(baseUrl);
      } else if (getDropStamp() == dropStamp) {
        nodeHealth.recordNoResponse(baseUrl);
      }
    }
    return response;
  }

  /** As in the client libraries, a tablet tries a node last that has not responded to it. */
  public String selectBaseUrl(Route route) {
    synchronized (nodeHealth) {
      route.skipReplicas(nodeHealth::isUnresponsive);
    }
    return route.getBaseUrl();
  }

  private CompletableFuture<Boolean> watchNode(String baseUrl, List<String> nodes) {
    return peerWatcher
        .watchNode(baseUrl, nodes)
        .thenApply(
            isUnreachable -> {
              if (isUnreachable) {
                getNode(baseUrl).unreachableMicros.set(clock.getMicros());
              }
              return isUnreachable;
            });
  }

  private Response exchange(String baseUrl, Request request, NodeWatch watch) {
    Node node = getNode(baseUrl);
    long startMicros = clock.getMicros();
    long connectDeadlineMicros = startMicros + 1000L * Connector.CONNECT_TIMEOUT_MILLIS;
    node.permits.acquireUninterruptibly();
    if (!watch.equals(NodeWatch.NONE) && node.unreachableMicros.get() > startMicros) {
      // A real client would have had its own connection, and have learned this after one silence.
      node.permits.release();
      clock.sleepUntil(startMicros + 1000 * watch.silenceMillis());
      return Response.createFailure("the cluster cannot reach the node", clock.getMicros());
    }
    try {
      // Real clients share no connections, so their attempts on a lost node time out concurrently.
      if (node.connectFailureMicros.get() > connectDeadlineMicros) {
        return Response.createFailure("the node accepts no connection", clock.getMicros());
      }
      clock.sleepUntil(link.getOutageEndMicros());
      return exchangeOnAnyConnection(node, request, watch);
    } finally {
      node.permits.release();
    }
  }

  private Response exchangeOnAnyConnection(Node node, Request request, NodeWatch watch) {
    Connection connection = node.idleConnections.poll();
    while (connection != null && !connection.isOpen()) {
      connection = node.idleConnections.poll();
    }
    return connection == null
        ? exchangeOnNewConnection(node, request, watch)
        : exchangeOnConnection(node, connection, request, watch);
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
                new AtomicLong(),
                new AtomicLong(Long.MIN_VALUE)));
  }

  /** A watch takes no permit, because it must not delay the pool's other requests. */
  private CompletableFuture<byte[]> sendWatch(String baseUrl, String path) {
    return CompletableFuture.supplyAsync(
        () ->
            exchangeOnAnyConnection(getNode(baseUrl), Request.createGet(path, ""), NodeWatch.NONE)
                .body(),
        Thread::startVirtualThread);
  }

  private Response exchangeOnNewConnection(Node node, Request request, NodeWatch watch) {
    int handshakeCount = node.url.getScheme().equals("https") ? 2 : 1;
    clock.sleepMicros(handshakeCount * link.getRoundTripMicros());
    if (connector.isClosed()) {
      // The tasks of a failed run outlive it, and Netty would log a stack trace for each.
      return Response.createFailure("the run has ended", clock.getMicros());
    }
    ChannelFuture connected = connector.connect(node.url, link, this::closeChannels);
    while (!connected.awaitUninterruptibly(watch.silenceMillis())) {
      watch.runOnFailure(connected.channel()::close);
    }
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
    return exchangeOnConnection(node, connection, request, watch);
  }

  private Response exchangeOnConnection(
      Node node, Connection connection, Request request, NodeWatch watch) {
    clock.sleepMicros(link.getRoundTripMicros() / 2);
    Response response = connection.exchange(request, watch);
    if (response.problem() != null && response.problem().status() == Problem.NO_RESPONSE) {
      closeIdleConnections(node);
    } else {
      node.idleConnections.add(connection);
    }
    clock.sleepMicros(link.getRoundTripMicros() / 2);
    return response;
  }

  /**
   * A power loss leaves all connections to a node half-open. Each would otherwise fail one more
   * attempt, after a backoff.
   */
  private static void closeIdleConnections(Node node) {
    for (Connection connection = node.idleConnections.poll();
        connection != null;
        connection = node.idleConnections.poll()) {
      connection.close();
    }
  }
}
