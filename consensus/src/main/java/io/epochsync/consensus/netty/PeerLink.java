package io.epochsync.consensus.netty;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The path to one peer for one {@link Handshake.Purpose}. It sends on a connection that either side
 * has opened, and opens one when it has none. If both sides open one at once, both send on the one
 * from the lower node ID. Owned by the event loop.
 */
final class PeerLink {
  private static final long REDIAL_MILLIS = 50;

  private final EventLoop loop;
  private final Owner owner;
  private final Deque<ByteBuf> queuedFrames = new ArrayDeque<>();
  private final List<Connection> connections = new ArrayList<>();
  private long queuedBytes;
  private long nextDialMillis;
  private boolean isDialing;
  private boolean isFailureScheduled;
  private boolean isClosed;

  /** The network that the link belongs to. */
  interface Owner {
    /** Opens a connection. It is passed to {@link #addConnection} before the future completes. */
    CompletableFuture<Void> dial();

    void reportFailure(boolean isRefused);
  }

  PeerLink(EventLoop loop, Owner owner) {
    this.loop = loop;
    this.owner = owner;
    this.nextDialMillis = loop.getMonotonicMillis();
  }

  void send(byte[] frame, int length) {
    if (connections.isEmpty() && queuedBytes < Sockets.MAX_QUEUED_BYTES) {
      queuedFrames.add(Connection.encodeFrame(frame, length));
      queuedBytes += length;
      scheduleDial();
    } else if (!connections.isEmpty() && connections.getFirst().getChannel().isWritable()) {
      connections.getFirst().send(Connection.encodeFrame(frame, length));
    } else {
      scheduleFailureReport();
    }
  }

  /** Adds a connection whose handshake is complete. */
  void addConnection(Connection connection, boolean isPreferred) {
    if (isClosed) {
      connection.close();
      return;
    }
    connections.add(isPreferred ? 0 : connections.size(), connection);
    connection.addCloseListener(_ -> onClosed(connection));
    drainQueue(connection::send);
  }

  void sendControlFrame(byte[] content) {
    List.copyOf(connections).forEach(connection -> connection.sendControlFrame(content));
  }

  void closeConnections() {
    List.copyOf(connections).forEach(Connection::close);
  }

  void close() {
    isClosed = true;
    closeConnections();
    drainQueue(ByteBuf::release);
  }

  private void onClosed(Connection connection) {
    connections.remove(connection);
    scheduleFailureReport();
    // A refusal proves that the peer is down. Its listening socket can outlive this one briefly.
    scheduleDial();
    loop.schedule(2 * REDIAL_MILLIS, this::scheduleDial);
  }

  private void scheduleDial() {
    if (!isDialing && needsConnection()) {
      isDialing = true;
      loop.schedule(Math.max(0, nextDialMillis - loop.getMonotonicMillis()), this::dial);
    }
  }

  private boolean needsConnection() {
    return connections.isEmpty() && !isClosed;
  }

  private void dial() {
    isDialing = needsConnection();
    if (isDialing) {
      nextDialMillis = loop.getMonotonicMillis() + REDIAL_MILLIS;
      Futures.continueOnLoop(loop, owner.dial(), _ -> isDialing = false, this::onDialFailure);
    }
  }

  private void onDialFailure(Throwable failure) {
    isDialing = false;
    if (needsConnection()) {
      drainQueue(ByteBuf::release);
      owner.reportFailure(
          failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException));
    }
  }

  private void drainQueue(Consumer<ByteBuf> consumer) {
    queuedBytes = 0;
    while (!queuedFrames.isEmpty()) {
      consumer.accept(queuedFrames.remove());
    }
  }

  private void scheduleFailureReport() {
    if (!isFailureScheduled) {
      isFailureScheduled = true;
      loop.execute(
          () -> {
            isFailureScheduled = false;
            owner.reportFailure(false);
          });
    }
  }
}
