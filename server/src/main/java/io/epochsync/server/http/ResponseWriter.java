package io.epochsync.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a connection's output in slices. A slice is copied and encrypted only after the kernel has
 * accepted the previous one, and all but the first have low priority. It writes one output at a
 * time. Owned by the connection's I/O thread.
 */
final class ResponseWriter {
  /** Smaller outputs are bounded well enough by the number of connections. */
  private static final int MIN_COUNTED_BYTES = 4 << 10;

  /** A background slice waits behind the pages that arrive up to this much later. */
  private static final long BACKGROUND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Channel channel;
  private final SocketWriter socket;
  private final IoThread thread;
  private final ServerContext server;
  private final Deadline deadline;
  private long unblockedBytes;
  private volatile long blockedNanos;

  /**
   * Bytes to write.
   *
   * @param guard makes each system call; null if there is no record data
   * @param endsPage whether the last byte completes a page or a response with record data
   * @param onWritten runs when the kernel has accepted every byte, and never if the connection
   *     closes first
   * @param isBackground whether each slice waits behind the pages
   */
  record Output(
      Deque<OutputPart> buffers,
      @Nullable GuardedWrite guard,
      boolean endsPage,
      Runnable onWritten,
      boolean isBackground) {
    Output(
        Deque<OutputPart> buffers,
        @Nullable GuardedWrite guard,
        boolean endsPage,
        Runnable onWritten) {
      this(buffers, guard, endsPage, onWritten, false);
    }

    /** Returns the time by which the next slice is ordered in the egress queue. */
    long selectQueueNanos() {
      return isBackground ? System.nanoTime() + BACKGROUND_DELAY_NANOS : EgressWindow.STARTED;
    }
  }

  ResponseWriter(Channel channel, SocketWriter socket, IoThread thread, ServerContext server) {
    this.channel = channel;
    this.socket = socket;
    this.thread = thread;
    this.server = server;
    deadline = new Deadline(channel.eventLoop());
  }

  static long countBytes(Collection<OutputPart> buffers) {
    long byteCount = 0;
    for (OutputPart buffer : buffers) {
      byteCount += buffer.getRemainingBytes();
    }
    return byteCount;
  }

  /** Writes {@code parts}, which have no record data. */
  void writeUnguarded(Runnable onWritten, byte[]... parts) {
    Deque<OutputPart> buffers = new ArrayDeque<>(parts.length);
    for (byte[] part : parts) {
      buffers.add(OutputPart.of(part));
    }
    long byteCount = countBytes(buffers);
    writeSlice(
        new Output(buffers, null, false, onWritten),
        byteCount,
        byteCount < MIN_COUNTED_BYTES ? 0 : byteCount);
  }

  /** Writes a response whose {@code body} a cache holds anyway, with the lowest priority. */
  void writeShared(Runnable onWritten, byte[] head, byte[] body) {
    Deque<OutputPart> buffers = new ArrayDeque<>(List.of(OutputPart.of(head), OutputPart.of(body)));
    continueOutput(new Output(buffers, null, false, onWritten, true), countBytes(buffers), 0);
  }

  /** Writes record data, whose memory the send gate bounds. */
  void writeGuarded(Output output) {
    writeSlice(output, countBytes(output.buffers), 0);
  }

  /** Any thread may call this method. */
  long getStalledMillis() {
    return socket.getStalledMillis();
  }

  /**
   * Returns the total time for which the kernel has refused this connection's slices. Time in the
   * egress queue does not count. Any thread may call this method.
   */
  long getBlockedNanos() {
    return blockedNanos + TimeUnit.MILLISECONDS.toNanos(getStalledMillis());
  }

  int getSliceLimit() {
    return thread.getSliceLimit(unblockedBytes);
  }

  /** Sends the end of the stream after the written bytes, and leaves the socket open. */
  void shutDownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
  }

  void resetConnection(ResetCause cause) {
    if (channel.isOpen()) {
      server.metrics().countReset(cause);
      closeSocket();
    }
  }

  /** Closes the socket at once, which discards its send queue. */
  void closeSocket() {
    if (channel.isOpen()) {
      // Starting below the TLS handler avoids waiting for its close_notify to be written.
      channel.pipeline().context(socket).close();
    }
  }

  void onClosed() {
    deadline.close();
    thread.releaseResponse(this);
  }

  private void writeSlice(Output output, long remainingBytes, long countedBytes) {
    if (!channel.isOpen()) {
      return;
    }
    if (countedBytes > 0) {
      thread.retainResponse(this, countedBytes);
    }
    int byteCount = (int) Math.min(remainingBytes, getSliceLimit());
    thread.addSliceBytes(byteCount);
    if (byteCount >= MIN_COUNTED_BYTES) {
      thread.egress.recordWrite(channel, socket, byteCount);
    }
    socket.setGuard(
        output.guard, output.endsPage && remainingBytes - byteCount < WriteLimit.TAIL_BYTES);
    ChannelFuture write = channel.writeAndFlush(copySlice(output.buffers, byteCount));
    if (write.isDone()) {
      unblockedBytes += byteCount;
    } else {
      unblockedBytes = 0;
      long sinceNanos = System.nanoTime();
      write.addListener(_ -> addBlockedNanos(System.nanoTime() - sinceNanos));
      deadline.start(
          server.getWriteTimeoutNanos() + server.getTransferNanos(byteCount),
          () -> resetConnection(ResetCause.WRITE_TIMEOUT));
    }
    write.addListener(
        _ -> {
          thread.addSliceBytes(-byteCount);
          socket.setGuard(null, false);
          deadline.clear();
          if (write.isSuccess()) {
            continueOutput(output, remainingBytes - byteCount, countedBytes);
          } else if (channel.isOpen()) {
            channel.pipeline().fireExceptionCaught(write.cause());
          }
        });
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the I/O thread writes blockedNanos.
  private void addBlockedNanos(long durationNanos) {
    blockedNanos += durationNanos;
  }

  private void continueOutput(Output output, long remainingBytes, long countedBytes) {
    if (remainingBytes > 0) {
      thread.egress.submit(
          channel,
          () -> writeSlice(output, remainingBytes, countedBytes),
          output.selectQueueNanos());
      return;
    }
    if (countedBytes > 0) {
      thread.releaseResponse(this);
    }
    output.onWritten.run();
  }

  private ByteBuf copySlice(Deque<OutputPart> buffers, int byteCount) {
    ByteBuf slice = channel.alloc().directBuffer(byteCount, byteCount);
    MemorySegment target = MemorySegment.ofBuffer(slice.internalNioBuffer(0, byteCount));
    try {
      for (int offset = 0; offset < byteCount; ) {
        offset += buffers.element().drainTo(target, offset);
        if (buffers.element().getRemainingBytes() == 0) {
          buffers.remove();
        }
      }
    } catch (IllegalStateException e) {
      slice.release();
      resetConnection(ResetCause.INTERNAL_ERROR);
      throw e;
    }
    return slice.writerIndex(byteCount);
  }
}
