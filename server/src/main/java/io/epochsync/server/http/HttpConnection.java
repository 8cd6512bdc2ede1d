package io.epochsync.server.http;

import io.epochsync.protocol.DeferredResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, which runs one {@link Exchange} at a time and enforces the timeouts of
 * reading.
 *
 * <p>The socket's {@code SO_LINGER} is always 0, so no way of closing it leaves record data in the
 * kernel. An orderly close therefore only shuts down the output and waits for the client to close.
 * Owned by its I/O thread, except for {@link #execute} and {@link #isOpen}.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED_MESSAGES = 32;
  private static final int MAX_PIPELINED_BYTES = 16 << 10;

  private final Channel channel;
  private final IoThread thread;
  private final ServerContext server;
  private final ResponseWriter writer;
  private final DeliveryTracker tracker;
  private final Deadline readDeadline;

  private final Deque<HttpObject> pipelinedMessages = new ArrayDeque<>(0);
  private @Nullable Exchange exchange;
  private IdleConnections.@Nullable State idleState;
  private int pipelinedBytes;
  private boolean isAwaitingFirstByte;
  private boolean isClosing;
  private boolean isBusy;

  HttpConnection(Channel channel, SocketWriter socket, IoThread thread, ServerContext server) {
    this.channel = channel;
    this.thread = thread;
    this.server = server;
    writer = new ResponseWriter(channel, socket, thread, server);
    tracker =
        new DeliveryTracker(
            channel,
            socket,
            channel.pipeline().get(WatchedSocket.class),
            new RetransmissionWatchdog(channel, server.getAcknowledgementTimeoutMillis()),
            writer::resetConnection);
    readDeadline = new Deadline(channel.eventLoop());
  }

  ResponseWriter getWriter() {
    return writer;
  }

  DeliveryTracker getTracker() {
    return tracker;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Returns how long ago the kernel last received data on the open socket, or 0 if unknown. */
  long getInputAgeMillis() {
    return channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
  }

  /** Runs {@code task} on the I/O thread. If it throws, the connection is reset. */
  void execute(Runnable task) {
    try {
      channel.eventLoop().execute(() -> runTask(task));
    } catch (RejectedExecutionException error) {
      LOGGER.debug("the HTTP server has stopped, so a response is dropped");
    }
  }

  /**
   * As {@link #execute}, with low priority. See {@link IoThread#queueHandshakeFlight}. The
   * connection is not idle while it waits for the node.
   */
  void queueHandshakeFlight(Runnable task, boolean isFirst) {
    setIdleState(null);
    thread.queueHandshakeFlight(
        () -> {
          setIdleState(isBusy ? null : IdleConnections.State.OTHER);
          runTask(task);
        },
        isFirst);
  }

  /** As {@link #execute}, for a task that writes bulk data. See {@link EgressWindow#submit}. */
  void executeInEgressWindow(Runnable task, long sinceNanos) {
    thread.egress.submit(channel, () -> runTask(task), sinceNanos);
  }

  void resetConnection(ResetCause cause) {
    writer.resetConnection(cause);
  }

  /** Resets this idle connection, unless it is a catch-up's and its last page is on its way. */
  void evictConnection() {
    if (idleState == IdleConnections.State.CAUGHT_UP && tracker.hasUnacknowledgedPage()) {
      setIdleState(IdleConnections.State.OTHER);
    } else {
      setIdleState(null);
      resetConnection(ResetCause.CONNECTION_LIMIT);
    }
  }

  void closeSocket() {
    writer.closeSocket();
  }

  void extendReadDeadline(int receivedBytes) {
    readDeadline.extend(server.getTransferNanos(receivedBytes));
  }

  /** Returns the handler that precedes the HTTP decoder, and so sees incomplete heads. */
  ChannelHandler createInputMonitor() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        countInput(((ByteBuf) message).readableBytes());
        if (isClosing || !isOpen()) {
          ReferenceCountUtil.release(message);
        } else {
          context.fireChannelRead(message);
        }
      }
    };
  }

  /** Continues with the next request, or closes the connection. */
  void finishExchange(boolean isKeepAlive, IdleConnections.State nextState) {
    exchange = null;
    setBusy(false);
    if (!isOpen()) {
      return;
    }
    setIdleState(nextState);
    if (!isKeepAlive) {
      closeOrderly();
      return;
    }
    isAwaitingFirstByte = true;
    readDeadline.start(server.getIdleTimeoutNanos(), this::closeOrderly);
    if (pipelinedMessages.isEmpty()) {
      pipelinedBytes = 0;
    } else {
      execute(this::readPipelinedMessages);
    }
  }

  /** Exempts the connection from eviction, because its request was admitted. */
  void markBusy() {
    setBusy(isOpen());
    setIdleState(null);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setIdleState(IdleConnections.State.OTHER);
    readDeadline.start(
        server.getReadTimeoutNanos(), () -> resetConnection(ResetCause.READ_TIMEOUT));
    // The future completes after the close system call, and possibly in the middle of a write.
    channel
        .closeFuture()
        .addListener(
            _ -> {
              setBusy(false);
              setIdleState(null);
              execute(this::onClosed);
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isOpen() || (pipelinedMessages.isEmpty() && !isAwaitingResponse())) {
      readMessage((HttpObject) message);
      return;
    }
    pipelinedMessages.add((HttpObject) message);
    if (pipelinedMessages.size() > MAX_PIPELINED_MESSAGES) {
      resetConnection(ResetCause.EXCESS_INPUT);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof SSLException || cause.getCause() instanceof SSLException) {
      resetConnection(ResetCause.TLS_ERROR);
    } else if (cause instanceof IOException) {
      resetConnection(ResetCause.SOCKET_ERROR);
    } else if (isOpen()) {
      LOGGER.error("resetting a client connection after an internal error", cause);
      resetConnection(ResetCause.INTERNAL_ERROR);
    }
  }

  private void setIdleState(IdleConnections.@Nullable State state) {
    IdleConnections.State previous = idleState;
    idleState = isOpen() ? state : null;
    thread.idleConnections.updateState(this, previous, idleState);
  }

  private void setBusy(boolean isNowBusy) {
    if (isBusy != isNowBusy) {
      isBusy = isNowBusy;
      server.connectionLimit().addBusyConnections(isBusy ? 1 : -1);
    }
  }

  private boolean isAwaitingResponse() {
    return exchange != null && exchange.isRequestComplete();
  }

  private void countInput(int byteCount) {
    if (isAwaitingFirstByte) {
      startReadTimeout();
    } else if (isAwaitingResponse()) {
      pipelinedBytes += byteCount;
      if (pipelinedBytes > MAX_PIPELINED_BYTES) {
        resetConnection(ResetCause.EXCESS_INPUT);
      }
    }
  }

  private void startReadTimeout() {
    isAwaitingFirstByte = false;
    readDeadline.start(
        server.getReadTimeoutNanos(), () -> resetConnection(ResetCause.READ_TIMEOUT));
  }

  private void readPipelinedMessages() {
    while (!pipelinedMessages.isEmpty() && !isAwaitingResponse()) {
      readMessage(pipelinedMessages.remove());
    }
    // A client that always has a request queued never empties the queue.
    pipelinedBytes = pipelinedMessages.stream().mapToInt(HttpConnection::countBytes).sum();
  }

  /** Returns the size of {@code message} without its delimiters. */
  private static int countBytes(HttpObject message) {
    if (!(message instanceof HttpRequest head)) {
      return ((HttpContent) message).content().readableBytes();
    }
    return head.uri().length()
        + head.headers().entries().stream()
            .mapToInt(header -> header.getKey().length() + header.getValue().length())
            .sum();
  }

  private void readMessage(HttpObject message) {
    try {
      if (isClosing || !isOpen()) {
        return;
      }
      if (isAwaitingFirstByte) {
        startReadTimeout();
      }
      if (exchange == null) {
        exchange = new Exchange(this, server);
      }
      exchange.readMessage(message);
      if (isAwaitingResponse()) {
        readDeadline.clear();
        scheduleKeepalive();
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** No read times out while a response is awaited, so the keepalives use that timer. */
  private void scheduleKeepalive() {
    Exchange current = exchange;
    if (current != null && current.needsKeepalive()) {
      readDeadline.start(
          TimeUnit.MILLISECONDS.toNanos(DeferredResponse.INTERVAL_MILLIS),
          () -> {
            if (isOpen() && current.needsKeepalive()) {
              current.sendKeepalive();
              scheduleKeepalive();
            }
          });
    }
  }

  private void closeOrderly() {
    isClosing = true;
    isAwaitingFirstByte = false;
    // The kernel can still hold the end of the last response.
    readDeadline.start(
        server.getWriteTimeoutNanos(), () -> resetConnection(ResetCause.READ_TIMEOUT));
    writer.shutDownOutput();
  }

  private void onClosed() {
    readDeadline.close();
    writer.onClosed();
    tracker.onClosed();
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
    if (exchange != null) {
      exchange.onClosed();
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException error) {
      LOGGER.error("resetting a client connection after a failed task", error);
      resetConnection(ResetCause.INTERNAL_ERROR);
    }
  }
}
