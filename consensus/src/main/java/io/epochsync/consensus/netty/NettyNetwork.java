package io.epochsync.consensus.netty;

import static java.util.Objects.requireNonNull;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.netty.Handshake.Purpose;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Network;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Network}: one TCP connection per pair of nodes that exchange messages, and
 * a second one for bulk transfers. No frame is sent before both sides have checked the other's
 * {@link Handshake}. Owned by the event loop, except where a method says otherwise.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final long WARNING_INTERVAL_MILLIS = 5_000;

  private final NettyEventLoop loop;
  private final LevelRange levels;
  private final Sockets sockets;
  private final DiscoveryTransport discovery;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Channel serverChannel;
  private @Nullable Handshake identity;
  private @Nullable Receiver receiver;
  private long nextWarningMillis = Long.MIN_VALUE;

  private NettyNetwork(
      NettyEventLoop loop,
      InetSocketAddress address,
      @Nullable Supplier<PeerTls> tls,
      LevelRange levels)
      throws IOException {
    this.loop = loop;
    this.levels = levels;
    this.sockets = new Sockets(loop, tls);
    this.discovery = new DiscoveryTransport(loop, sockets);
    this.serverChannel =
        sockets.listen(
            address,
            connection ->
                awaitHandshake(connection, remote -> acceptHandshake(connection, remote)));
  }

  /**
   * Listens on {@code address}. It blocks, so do not call it on the loop.
   *
   * @param tls called for each new connection, so that certificates can be reloaded; null disables
   *     TLS
   * @param levels a peer that supports none of them is refused
   */
  public static NettyNetwork bind(
      NettyEventLoop loop,
      InetSocketAddress address,
      @Nullable Supplier<PeerTls> tls,
      LevelRange levels)
      throws IOException {
    return new NettyNetwork(loop, address, tls, levels);
  }

  /** Returns the bound address. Any thread may call this method. */
  public InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  @Override
  public void start(long clusterId, int localNode, Receiver frameReceiver) {
    identity =
        new Handshake(Purpose.MESSAGES, clusterId, localNode, loop.getRandom().nextLong(), levels);
    receiver = frameReceiver;
  }

  @Override
  public void setAddress(int node, String address) {
    Peer peer = getPeer(node);
    if (peer.address != null && !peer.address.equals(address)) {
      peer.closeConnections();
    }
    peer.address = address;
  }

  @Override
  public void removeAddress(int node) {
    Peer peer = peers.remove(node);
    if (peer != null) {
      peer.links.values().forEach(PeerLink::close);
    }
  }

  @Override
  public void send(int node, byte[] frame, int length) {
    getPeer(node).getLink(Purpose.MESSAGES).send(frame, length);
  }

  @Override
  public void sendBulk(int node, byte[] frame, int length) {
    getPeer(node).getLink(Purpose.BULK).send(frame, length);
  }

  @Override
  public void setDiscoveryHandler(DiscoveryHandler handler) {
    discovery.setHandler(handler);
  }

  @Override
  public CompletableFuture<byte[]> discover(String address, byte[] request, long timeoutMillis) {
    return discovery.sendRequest(address, request, timeoutMillis);
  }

  /** Starts to close all sockets. Any thread may call this method. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          identity = null;
          serverChannel.close();
          List.copyOf(peers.keySet()).forEach(this::removeAddress);
        });
  }

  private Peer getPeer(int node) {
    return peers.computeIfAbsent(node, Peer::new);
  }

  private CompletableFuture<Void> awaitHandshake(
      Connection connection, Consumer<Handshake> handler) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    EventLoop.Timer timeout =
        loop.schedule(
            HANDSHAKE_TIMEOUT_MILLIS,
            () -> {
              result.completeExceptionally(new UnavailableException("the handshake timed out"));
              connection.close();
            });
    String remoteAddress = String.valueOf(connection.getChannel().remoteAddress());
    connection.addCloseListener(
        failure -> {
          timeout.cancel();
          failure.ifPresent(cause -> logFailure(remoteAddress, cause));
          // A proxy in front of a stopped node accepts the connection and then closes it.
          result.completeExceptionally(new ConnectException("the peer refused the handshake"));
        });
    connection.setFrameHandler(
        Handshake.MAX_BYTES,
        frame -> {
          timeout.cancel();
          handler.accept(Handshake.decode(frame));
          result.complete(null);
        });
    return result;
  }

  private void acceptHandshake(Connection connection, Handshake remote) {
    if (remote.purpose() == Purpose.DISCOVERY) {
      discovery.serveConnection(connection);
      return;
    }
    Handshake local = requireIdentity();
    // The reply precedes the check, so that both sides can log the cause of a refusal.
    connection.send(local.withPurpose(remote.purpose()).encode());
    if (remote.equals(Handshake.PROBE)) {
      connection.setFrameHandler(0, _ -> connection.close());
      loop.schedule(HANDSHAKE_TIMEOUT_MILLIS, connection::close);
      return;
    }
    requireCompatiblePeer(remote);
    getPeer(remote.node()).addConnection(connection, remote, remote.node() < local.node());
  }

  private Handshake requireIdentity() {
    if (identity == null) {
      throw new UnavailableException("the network is not running");
    }
    return identity;
  }

  private void requireCompatiblePeer(Handshake remote) {
    Handshake local = requireIdentity();
    if (remote.clusterId() != local.clusterId()) {
      throw new MalformedRecordException(
          "the peer belongs to cluster "
              + Long.toHexString(remote.clusterId())
              + ", expected "
              + Long.toHexString(local.clusterId()));
    }
    if (!remote.levels().overlaps(levels)) {
      throw new MalformedRecordException(
          "node "
              + remote.node()
              + " runs a release that supports "
              + remote.levels()
              + ", but this node supports "
              + levels);
    }
    if (remote.node() == local.node()) {
      throw new MalformedRecordException("the peer has this node's ID " + local.node());
    }
  }

  private void logFailure(String remoteAddress, Throwable cause) {
    boolean isProtocolError =
        cause instanceof MalformedRecordException || cause instanceof SSLException;
    if (isProtocolError && loop.getMonotonicMillis() >= nextWarningMillis) {
      nextWarningMillis = loop.getMonotonicMillis() + WARNING_INTERVAL_MILLIS;
      LOGGER.warn("Closed the peer connection with {}: {}", remoteAddress, cause.getMessage());
    }
  }

  private final class Peer {
    final int node;
    final Map<Purpose, PeerLink> links = new EnumMap<>(Purpose.class);
    @Nullable String address;
    long processId;

    Peer(int node) {
      this.node = node;
    }

    PeerLink getLink(Purpose purpose) {
      return links.computeIfAbsent(purpose, this::createLink);
    }

    void closeConnections() {
      links.values().forEach(PeerLink::closeConnections);
    }

    void addConnection(Connection connection, Handshake remote, boolean isPreferred) {
      if (remote.processId() != processId) {
        // No frame of the peer's earlier process may follow one of its later process.
        processId = remote.processId();
        closeConnections();
      }
      Receiver target = requireNonNull(receiver);
      connection.setFrameHandler(
          MAX_FRAME_BYTES, frame -> loop.runOrHalt(() -> target.onFrame(node, frame)));
      getLink(remote.purpose()).addConnection(connection, isPreferred);
    }

    private PeerLink createLink(Purpose purpose) {
      return new PeerLink(
          loop,
          new PeerLink.Owner() {
            @Override
            public CompletableFuture<Void> dial() {
              if (address == null || identity == null) {
                return Failures.createUnavailable("node " + node + " has no address");
              }
              Handshake local = identity.withPurpose(purpose);
              return sockets
                  .connect(address)
                  .thenCompose(connection -> exchangeHandshakes(connection, local));
            }

            @Override
            public void reportFailure(boolean isRefused) {
              if (receiver != null) {
                receiver.onConnectionFailure(node, isRefused);
              }
            }
          });
    }

    private CompletableFuture<Void> exchangeHandshakes(Connection connection, Handshake local) {
      connection.send(local.encode());
      return awaitHandshake(
          connection,
          remote -> {
            requireCompatiblePeer(remote);
            if (remote.node() != node) {
              throw new MalformedRecordException(
                  "the peer is node " + remote.node() + ", expected " + node);
            }
            addConnection(connection, remote, local.node() < node);
          });
    }
  }
}
