package io.epochsync.consensus.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.netty.Handshake.Purpose;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Network;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Network}: one TCP connection per pair of nodes that exchange messages, and
 * a second one for bulk transfers. Idle ones are closed. No frame is sent before both sides have
 * checked the other's {@link Handshake}. Owned by the event loop, except where a method says
 * otherwise.
 *
 * <p>A node ID has one process. A new one replaces the current one, unless another process responds
 * at the node's address. The other of the two is fenced in the {@link ProcessRegistry}, and halts
 * when it learns that.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final long WARNING_INTERVAL_MILLIS = 5_000;

  /**
   * A connection closes after one to two such intervals without a frame. Each new one costs TLS.
   */
  private static final long IDLE_CHECK_MILLIS = 120_000;

  private final NettyEventLoop loop;
  private final LevelRange levels;
  private final Sockets sockets;
  private final DiscoveryTransport discovery;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final ProcessRegistry processes = new ProcessRegistry();
  private final Channel serverChannel;
  private Supplier<RestoreNames> restoreNames = () -> RestoreNames.NONE;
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

  /**
   * Stores the known processes in {@code disk}. It blocks. Call it before any task uses this
   * network.
   */
  public void loadProcesses(Disk disk) {
    processes.loadFile(loop, disk);
  }

  /** Returns the bound address. Any thread may call this method. */
  public InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  @Override
  public void start(long clusterId, int localNode, Receiver frameReceiver) {
    identity =
        new Handshake(
            Purpose.MESSAGES,
            clusterId,
            localNode,
            loop.getRandom().nextLong(),
            levels,
            RestoreNames.NONE,
            0);
    receiver = frameReceiver;
    scheduleIdleCheck();
  }

  @Override
  public void setRestoreNames(Supplier<RestoreNames> names) {
    restoreNames = names;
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
  public void resetConnection(int node) {
    getPeer(node).getLink(Purpose.MESSAGES).closeConnections();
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
          processes.close();
          List.copyOf(peers.keySet()).forEach(this::removeAddress);
        });
  }

  /** Ends the connections that have carried no frame since the previous call. */
  void endIdleConnections() {
    List.copyOf(peers.values())
        .forEach(peer -> peer.links.values().forEach(PeerLink::endIdleSessions));
  }

  private void scheduleIdleCheck() {
    loop.schedule(
        IDLE_CHECK_MILLIS,
        () -> {
          endIdleConnections();
          scheduleIdleCheck();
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
    byte[] reply = local.withPurpose(remote.purpose()).encode();
    connection.setFrameHandler(0, _ -> connection.close());
    if (remote.equals(Handshake.PROBE)) {
      connection.send(reply);
      loop.schedule(HANDSHAKE_TIMEOUT_MILLIS, connection::close);
      return;
    }
    try {
      requireCompatiblePeer(remote);
    } catch (MalformedRecordException refusal) {
      connection.send(reply); // Both sides can then log the cause.
      throw refusal;
    }
    getPeer(remote.node()).acceptConnection(connection, remote, reply);
  }

  private void addFences(List<ProcessRegistry.Fence> candidates) {
    Handshake local = identity;
    if (local != null
        && candidates.stream().anyMatch(fence -> fence.processId() == local.processId())) {
      loop.halt(
          new IllegalStateException(
              "another process runs or has run as node "
                  + local.node()
                  + " since this one started, so the peers refuse this one; run only one process with this nodeId"));
      return;
    }
    if (processes.addFences(candidates)) {
      List.copyOf(peers.values()).forEach(Peer::disconnectIfFenced);
    }
  }

  private void fenceProcess(long processId) {
    addFences(List.of(processes.createFence(processId)));
  }

  private Handshake requireIdentity() {
    if (identity == null) {
      throw new UnavailableException("the network is not running");
    }
    return identity.withState(restoreNames.get(), processes.getDigest());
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
    if (!remote.restoreNames().isCompatibleWith(local.restoreNames())) {
      throw new MalformedRecordException(
          local.restoreNames().describeMismatch(remote.restoreNames()));
    }
    if (remote.node() == local.node()) {
      throw new MalformedRecordException("the peer has this node's ID " + local.node());
    }
  }

  private void logFailure(String remoteAddress, Throwable cause) {
    boolean isProtocolError =
        cause instanceof MalformedRecordException || cause instanceof SSLException;
    if (isProtocolError) {
      logRefusal(remoteAddress, String.valueOf(cause.getMessage()));
    }
  }

  private void logRefusal(String remoteAddress, String reason) {
    if (loop.getMonotonicMillis() >= nextWarningMillis) {
      nextWarningMillis = loop.getMonotonicMillis() + WARNING_INTERVAL_MILLIS;
      LOGGER.warn("Closed the peer connection with {}: {}", remoteAddress, reason);
    }
  }

  private final class Peer {
    final int node;
    final Map<Purpose, PeerLink> links = new EnumMap<>(Purpose.class);
    @Nullable String address;

    Peer(int node) {
      this.node = node;
    }

    PeerLink getLink(Purpose purpose) {
      return links.computeIfAbsent(purpose, this::createLink);
    }

    void closeConnections() {
      links.values().forEach(PeerLink::closeConnections);
    }

    void disconnectIfFenced() {
      Long processId = processes.findCurrentProcess(node);
      if (processId != null && processes.isFenced(processId)) {
        closeConnections(); // That process learns of its fence when it dials again.
      }
    }

    void acceptConnection(Connection connection, Handshake remote, byte[] reply) {
      Long knownProcess = processes.findCurrentProcess(node);
      Futures.onComplete(
          loop,
          isDuplicateProcess(remote),
          isDuplicate -> {
            if (identity == null
                || !connection.getChannel().isOpen()
                || isOutdated(remote, knownProcess)) {
              connection.close();
              return;
            }
            if (isDuplicate) {
              fenceProcess(remote.processId());
            }
            connection.send(reply);
            if (processes.isFenced(remote.processId())) {
              logRefusal(
                  String.valueOf(connection.getChannel().remoteAddress()), describeFencedProcess());
              // An immediate close could discard the fences, which make that process halt.
              connection.setFrameHandler(MAX_FRAME_BYTES, _ -> {});
              connection.queueControlFrame(
                  ProcessRegistry.encodeFences(processes.listFencesAfter(0)));
              connection.flush();
              loop.schedule(HANDSHAKE_TIMEOUT_MILLIS, connection::close);
            } else {
              addConnection(connection, remote, node < requireIdentity().node());
            }
          },
          loop::halt);
    }

    /**
     * Returns whether {@code remote} is unknown, and another process responds at the node's
     * address.
     */
    private CompletableFuture<Boolean> isDuplicateProcess(Handshake remote) {
      if (address == null || isCurrentProcess(remote) || processes.isFenced(remote.processId())) {
        return completedFuture(false);
      }
      return PeerProbe.requestHandshake(loop, sockets, address)
          .thenApply(
              reply ->
                  reply
                      .filter(
                          other -> other.isFromNode(remote.clusterId(), node, restoreNames.get()))
                      .map(Handshake::processId)
                      .filter(other -> other != remote.processId() && !processes.isFenced(other))
                      .isPresent());
    }

    private boolean isCurrentProcess(Handshake remote) {
      return Objects.equals(processes.findCurrentProcess(node), remote.processId());
    }

    /**
     * A third process that has replaced {@code knownProcess} during a handshake can be the later
     * one.
     */
    private boolean isOutdated(Handshake remote, @Nullable Long knownProcess) {
      return !isCurrentProcess(remote)
          && !Objects.equals(processes.findCurrentProcess(node), knownProcess);
    }

    private String describeFencedProcess() {
      return "another process runs or has run as node " + node + " since that one started";
    }

    private void addConnection(Connection connection, Handshake remote, boolean isPreferred) {
      if (!isCurrentProcess(remote)) {
        // No frame of the peer's earlier process may follow one of its later process.
        Long earlierProcess = processes.findCurrentProcess(node);
        if (earlierProcess != null) {
          fenceProcess(earlierProcess);
        }
        closeConnections();
        processes.setCurrentProcess(node, remote.processId());
      }
      Receiver target = requireNonNull(receiver);
      getLink(remote.purpose())
          .addSession(
              new PeerSession(
                  connection,
                  processes,
                  remote.fenceDigest(),
                  frame -> loop.runOrHalt(() -> target.onFrame(node, frame)),
                  NettyNetwork.this::addFences),
              isPreferred);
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
              Handshake local = requireIdentity().withPurpose(purpose);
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
      Long knownProcess = processes.findCurrentProcess(node);
      connection.send(local.encode());
      return awaitHandshake(
          connection,
          remote -> {
            requireCompatiblePeer(remote);
            if (remote.node() != node) {
              throw new MalformedRecordException(
                  "the peer is node " + remote.node() + ", expected " + node);
            }
            if (processes.isFenced(remote.processId()) || isOutdated(remote, knownProcess)) {
              throw new MalformedRecordException(describeFencedProcess());
            }
            addConnection(connection, remote, local.node() < node);
          });
    }
  }
}
