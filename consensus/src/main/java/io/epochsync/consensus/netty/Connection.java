package io.epochsync.consensus.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One socket that carries frames. An invalid frame closes it. Created on the socket thread, which
 * passes its frames and its end to the event loop in order. Owned by the event loop.
 */
final class Connection {
  /** The socket is not read while more bytes than this wait for the event loop. */
  private static final long MAX_QUEUED_INPUT_BYTES = 1 << 20;

  private final NettyEventLoop loop;
  private final Channel channel;
  private final AtomicLong queuedInputBytes = new AtomicLong();
  private final List<Consumer<Optional<Throwable>>> closeListeners = new ArrayList<>();
  private Consumer<byte[]> frameHandler = _ -> {};
  private int maxFrameBytes;
  private @Nullable Throwable failure;
  private boolean isClosed;

  Connection(NettyEventLoop loop, Channel channel, int maxFirstFrameBytes) {
    this.loop = loop;
    this.channel = channel;
    channel.pipeline().addLast(new FrameDecoder(maxFirstFrameBytes), new InputHandler());
    // TLS closes the socket before it reports the cause.
    channel
        .closeFuture()
        .addListener(_ -> channel.eventLoop().execute(() -> loop.executeInput(this::close)));
  }

  Channel getChannel() {
    return channel;
  }

  /** Sets the receiver of the next frames. If it throws, the connection closes. */
  void setFrameHandler(int maxBytes, Consumer<byte[]> handler) {
    maxFrameBytes = maxBytes;
    frameHandler = handler;
  }

  /**
   * Calls {@code listener} once the connection is closed, with the error that closed it, if any.
   */
  void addCloseListener(Consumer<Optional<Throwable>> listener) {
    if (isClosed) {
      listener.accept(Optional.ofNullable(failure));
    } else {
      closeListeners.add(listener);
    }
  }

  void send(byte[] content) {
    send(FrameDecoder.encodeFrame(content, content.length));
  }

  void send(ByteBuf frame) {
    channel.writeAndFlush(frame, channel.voidPromise());
  }

  /** Drops all further input, and closes the socket without waiting for TLS to flush. */
  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    closeSocket();
    closeListeners.forEach(this::addCloseListener);
    closeListeners.clear();
  }

  private void closeSocket() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private void fail(Throwable cause) {
    if (!isClosed) {
      failure = cause;
      close();
    }
  }

  private void receiveFrame(byte[] content) {
    long queuedBytes = queuedInputBytes.getAndAdd(-content.length);
    if (queuedBytes > MAX_QUEUED_INPUT_BYTES
        && queuedBytes - content.length <= MAX_QUEUED_INPUT_BYTES) {
      channel.eventLoop().execute(this::updateAutoRead);
    }
    if (!isClosed) {
      try {
        FrameDecoder.requireLength(content.length, maxFrameBytes);
        frameHandler.accept(content);
      } catch (RuntimeException error) {
        fail(error);
      }
    }
  }

  /** Runs on the socket thread. */
  private void updateAutoRead() {
    channel.config().setAutoRead(queuedInputBytes.get() <= MAX_QUEUED_INPUT_BYTES);
  }

  /** Runs on the socket thread. */
  private final class InputHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      byte[] content = (byte[]) message;
      queuedInputBytes.addAndGet(content.length);
      updateAutoRead();
      loop.executeInput(() -> receiveFrame(content));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      Throwable cause =
          error instanceof DecoderException
              ? Objects.requireNonNullElse(error.getCause(), error)
              : error;
      loop.executeInput(() -> fail(cause));
      // The input after an invalid frame must not be buffered until the loop closes the socket.
      closeSocket();
    }
  }
}
