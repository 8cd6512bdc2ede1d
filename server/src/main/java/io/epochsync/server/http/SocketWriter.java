package io.epochsync.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The outbound handler next to the socket. It counts the bytes that the kernel accepts. For each
 * system call with record data, it applies the {@link WriteLimit} and calls a {@link GuardedWrite}.
 *
 * <p>Netty writes a queued {@link ByteBuf} whenever the socket becomes writable, without calling
 * any handler. It does call a {@link FileRegion} for each attempt, so every buffer is wrapped in
 * one. Owned by the connection's I/O thread.
 */
final class SocketWriter extends ChannelOutboundHandlerAdapter {
  private static final long MAX_WINDOW_POLL_MILLIS = 256;
  private static final int MAX_MERGED_BYTES = 4 << 10;
  private static final long NOT_BLOCKED = Long.MIN_VALUE;

  /** Netty has only the first, so that no buffer overtakes a tail that waits for the window. */
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>(1);

  private boolean isFirstWriteSubmitted;
  private @Nullable GuardedWrite currentGuard;
  private boolean hasTail;
  private int lowWatermarkBytes = WriteLimit.BULK_WATERMARK_BYTES;
  private long writtenBytes;

  /** The time of the last attempt that the kernel accepted in part, until it accepts the rest. */
  private volatile long blockedSinceNanos = NOT_BLOCKED;

  private record PendingWrite(
      ByteBuf buffer, @Nullable GuardedWrite guard, boolean hasTail, ChannelPromise promise) {}

  /**
   * Sets the guard of the buffers that follow, or null if they have no record data. If it throws,
   * the connection is reset. {@code hasTail} is whether the buffers can complete a page.
   */
  void setGuard(@Nullable GuardedWrite guard, boolean hasTail) {
    this.hasTail = hasTail;
    currentGuard = guard;
  }

  /** Returns the number of bytes that the kernel has accepted, including TLS overhead. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns for how long the kernel has refused the pending bytes. Any thread may call it. */
  long getStalledMillis() {
    long sinceNanos = blockedSinceNanos;
    return sinceNanos == NOT_BLOCKED
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    PendingWrite write = new PendingWrite((ByteBuf) message, currentGuard, hasTail, promise);
    if (!isFirstWriteSubmitted && !pendingWrites.isEmpty() && canMerge(write)) {
      write = mergeWrites(context, pendingWrites.removeLast(), write);
    }
    pendingWrites.add(write);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isFirstWriteSubmitted && !pendingWrites.isEmpty()) {
      isFirstWriteSubmitted = true;
      submitFirstWrite(context, 1);
    }
    context.flush();
  }

  /** Netty fails the writes of a closed channel, which releases those that were not flushed. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    flush(context);
  }

  /** TLS splits its session tickets into buffers of the size of the first response. */
  private boolean canMerge(PendingWrite next) {
    PendingWrite last = pendingWrites.getLast();
    return Objects.equals(last.guard, next.guard)
        && last.hasTail == next.hasTail
        && last.buffer.readableBytes() + next.buffer.readableBytes() <= MAX_MERGED_BYTES;
  }

  private static PendingWrite mergeWrites(
      ChannelHandlerContext context, PendingWrite first, PendingWrite second) {
    ByteBuf buffer =
        context
            .alloc()
            .directBuffer(first.buffer.readableBytes() + second.buffer.readableBytes())
            .writeBytes(first.buffer)
            .writeBytes(second.buffer);
    first.buffer.release();
    second.buffer.release();
    ChannelPromise promise = context.newPromise();
    promise.addListener(
        result -> {
          completePromise(first.promise, result.cause());
          completePromise(second.promise, result.cause());
        });
    return new PendingWrite(buffer, first.guard, first.hasTail, promise);
  }

  private static void completePromise(ChannelPromise promise, @Nullable Throwable failure) {
    if (failure == null) {
      promise.trySuccess();
    } else {
      promise.tryFailure(failure);
    }
  }

  private void submitFirstWrite(ChannelHandlerContext context, long pollMillis) {
    PendingWrite write = pendingWrites.element();
    context
        .write(new GuardedRegion(context.channel(), write))
        .addListener(
            result -> {
              if (!result.isSuccess() || !write.buffer.isReadable()) {
                completeFirstWrite(context, result.cause());
                return;
              }
              context
                  .executor()
                  .schedule(
                      () -> {
                        submitFirstWrite(context, Math.min(2 * pollMillis, MAX_WINDOW_POLL_MILLIS));
                        context.flush();
                      },
                      pollMillis,
                      TimeUnit.MILLISECONDS);
            });
  }

  private void completeFirstWrite(ChannelHandlerContext context, @Nullable Throwable failure) {
    PendingWrite write = pendingWrites.element();
    write.buffer.release();
    completePromise(write.promise, failure);
    pendingWrites.remove();
    isFirstWriteSubmitted = false;
    if (!pendingWrites.isEmpty()) {
      flush(context);
    }
  }

  /** Consumes the buffer of {@code write}, or ends early if the window must be polled. */
  private final class GuardedRegion extends AbstractReferenceCounted implements FileRegion {
    private final Channel channel;
    private final PendingWrite write;
    private int byteCount;
    private int transferredBytes;

    GuardedRegion(Channel channel, PendingWrite write) {
      this.channel = channel;
      this.write = write;
      byteCount = write.buffer.readableBytes();
    }

    @Override
    public long transferTo(WritableByteChannel socket, long position) throws IOException {
      int acceptedBytes = writeBytes(socket);
      write.buffer.skipBytes(acceptedBytes);
      transferredBytes += acceptedBytes;
      writtenBytes += acceptedBytes;
      if (!write.buffer.isReadable()) {
        blockedSinceNanos = NOT_BLOCKED;
      } else if (acceptedBytes > 0 || blockedSinceNanos == NOT_BLOCKED) {
        blockedSinceNanos = System.nanoTime();
      }
      return acceptedBytes;
    }

    private int writeBytes(WritableByteChannel socket) throws IOException {
      try {
        int length = write.guard == null ? write.buffer.readableBytes() : applyWriteLimit();
        ByteBuffer bytes = write.buffer.nioBuffer(write.buffer.readerIndex(), length);
        if (write.guard != null) {
          return write.guard.writeBytes(socket, bytes);
        }
        return length == 0 ? 0 : socket.write(bytes);
      } catch (IOException error) {
        channel.pipeline().get(WatchedSocket.class).disconnectSocket();
        throw error;
      }
    }

    /** Returns how many bytes to write, and makes the socket unwritable until more may follow. */
    private int applyWriteLimit() throws IOException {
      int remainingBytes = write.buffer.readableBytes();
      SendQueue.Flight flight = SendQueue.findFlight(channel);
      if (flight == null) {
        throw new IOException("getsockopt(TCP_INFO) fails");
      }
      WriteLimit limit = WriteLimit.compute(flight, writtenBytes, remainingBytes, write.hasTail);
      if (limit.lowWatermarkBytes() != lowWatermarkBytes) {
        lowWatermarkBytes = limit.lowWatermarkBytes();
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) lowWatermarkBytes);
      }
      if (limit.byteCount() == 0 && !flight.hasUnsentBytes()) {
        // The socket stays writable, so Netty would call this region in a busy loop.
        byteCount = transferredBytes;
      }
      return limit.byteCount();
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public long count() {
      return byteCount;
    }

    @Override
    public long transferred() {
      return transferredBytes;
    }

    @Deprecated
    @Override
    public long transfered() {
      return transferredBytes;
    }

    @Override
    public FileRegion retain() {
      return retain(1);
    }

    @Override
    public FileRegion retain(int increment) {
      super.retain(increment);
      return this;
    }

    @Override
    public FileRegion touch() {
      return this;
    }

    @Override
    public FileRegion touch(Object hint) {
      return this;
    }

    @Override
    protected void deallocate() {}
  }
}
