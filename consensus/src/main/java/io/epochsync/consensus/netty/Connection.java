package io.epochsync.consensus.netty;

import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.runtime.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One socket that carries frames: a length, the CRC32C of the content, and the content. An invalid
 * frame closes it. The highest bit of the length marks a control frame, which has its own handler.
 * Owned by the event loop.
 */
final class Connection extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 8;
  private static final int CONTROL_FLAG = Integer.MIN_VALUE;

  private final Channel channel;
  private Consumer<byte[]> frameHandler = _ -> {};
  private Consumer<byte[]> controlHandler = _ -> {};
  private int maxFrameBytes;
  private @Nullable Throwable failure;

  Connection(Channel channel) {
    this.channel = channel;
    channel.pipeline().addLast(this);
  }

  static ByteBuf encodeFrame(byte[] content, int length) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(HEADER_BYTES + length)
        .writeInt(length)
        .writeInt(Checksums.computeCrc32c(content, 0, length))
        .writeBytes(content, 0, length);
  }

  Channel getChannel() {
    return channel;
  }

  /** Sets the receiver of the next frames. If it throws, the connection closes. */
  void setFrameHandler(int maxBytes, Consumer<byte[]> handler) {
    maxFrameBytes = maxBytes;
    frameHandler = handler;
  }

  void setControlHandler(Consumer<byte[]> handler) {
    controlHandler = handler;
  }

  /** Queues a control frame, which leaves with the next {@link #send} or {@link #flush}. */
  void queueControlFrame(byte[] content) {
    channel.write(
        encodeFrame(content, content.length).setInt(0, content.length | CONTROL_FLAG),
        channel.voidPromise());
  }

  void flush() {
    channel.flush();
  }

  /** Closes the socket once it has taken every queued frame. */
  void closeAfterFlush() {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> close());
  }

  /** Calls {@code listener} once the socket is closed, with the error that closed it, if any. */
  void addCloseListener(Consumer<Optional<Throwable>> listener) {
    channel.closeFuture().addListener(_ -> listener.accept(Optional.ofNullable(failure)));
  }

  void send(byte[] content) {
    send(encodeFrame(content, content.length));
  }

  void send(ByteBuf frame) {
    channel.writeAndFlush(frame, channel.voidPromise());
  }

  /** Closes the socket at once, without waiting for TLS to flush. */
  void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(
        cause instanceof DecoderException
            ? Objects.requireNonNullElse(cause.getCause(), cause)
            : cause);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!channel.isOpen()) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < HEADER_BYTES) {
      return;
    }
    int header = input.getInt(input.readerIndex());
    int length = header & ~CONTROL_FLAG;
    if (length > maxFrameBytes) {
      throw new MalformedRecordException(
          "a frame of "
              + length
              + " bytes exceeds the limit of "
              + maxFrameBytes
              + "; check that both nodes use the same TLS setting");
    }
    if (input.readableBytes() - HEADER_BYTES >= length) {
      int checksum = input.skipBytes(Integer.BYTES).readInt();
      byte[] content = new byte[length];
      input.readBytes(content);
      if (checksum != Checksums.computeCrc32c(content, 0, length)) {
        throw new MalformedRecordException("the checksum of a frame does not match");
      }
      (header == length ? frameHandler : controlHandler).accept(content);
    }
  }
}
