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
import org.jspecify.annotations.Nullable;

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
  private final List<PeerSession> sessions = new ArrayList<>();
  private long queuedBytes;
  private long nextDialMillis;
  private boolean isDialing;
  private boolean isFailureScheduled;
  private boolean isClosed;

  /** The network that the link belongs to. */
  interface Owner {
    /** Opens a connection. It is passed to {@link #addSession} before the future completes. */
    CompletableFuture<Void> dial();

    void reportFailure(boolean isRefused);
  }

  PeerLink(EventLoop loop, Owner owner) {
    this.loop = loop;
    this.owner = owner;
    this.nextDialMillis = loop.getMonotonicMillis();
  }

  void send(byte[] frame, int length) {
    PeerSession session = findSession();
    if (session == null && queuedBytes < Sockets.MAX_QUEUED_BYTES) {
      queuedFrames.add(Connection.encodeFrame(frame, length));
      queuedBytes += length;
      scheduleDial();
    } else if (session != null && session.getConnection().getChannel().isWritable()) {
      session.send(Connection.encodeFrame(frame, length));
    } else {
      scheduleFailureReport();
    }
  }

  void addSession(PeerSession session, boolean isPreferred) {
    if (isClosed) {
      session.getConnection().close();
      return;
    }
    sessions.add(isPreferred ? 0 : sessions.size(), session);
    session.getConnection().addCloseListener(_ -> onClosed(session));
    drainQueue(session::send);
  }

  /** See {@link PeerSession#endIfIdle}. */
  void endIdleSessions() {
    List.copyOf(sessions).forEach(PeerSession::endIfIdle);
  }

  void closeConnections() {
    List.copyOf(sessions).forEach(session -> session.getConnection().close());
  }

  void close() {
    isClosed = true;
    closeConnections();
    drainQueue(ByteBuf::release);
  }

  private @Nullable PeerSession findSession() {
    for (PeerSession session : sessions) {
      if (!session.isEnding()) {
        return session;
      }
    }
    return null;
  }

  private void onClosed(PeerSession session) {
    sessions.remove(session);
    if (session.isEnding()) {
      return;
    }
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
    return findSession() == null && !isClosed;
  }

  private void dial() {
    isDialing = needsConnection();
    if (isDialing) {
      nextDialMillis = loop.getMonotonicMillis() + REDIAL_MILLIS;
      Futures.continueOnLoop(loop, owner.dial(), _ -> onDialSuccess(), this::onDialFailure);
    }
  }

  /** The new session can have ended already. */
  private void onDialSuccess() {
    isDialing = false;
    if (!queuedFrames.isEmpty()) {
      scheduleDial();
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
