package io.epochsync.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.function.BooleanSupplier;

/**
 * The outbound handler next to the socket. It counts the bytes that the kernel accepts, and
 * evaluates a guard directly before each system call.
 *
 * <p>Netty writes a queued {@link ByteBuf} whenever the socket becomes writable, without calling
 * any handler. It does call a {@link FileRegion} for each attempt, so every buffer is wrapped in
 * one. Owned by the connection's I/O thread.
 */
final class SocketWriter extends ChannelOutboundHandlerAdapter {
  static final BooleanSupplier UNGUARDED = () -> true;

  private BooleanSupplier currentGuard = UNGUARDED;
  private long writtenBytes;

  /** Sets the guard of the buffers that follow. If it returns false, the connection is reset. */
  void setGuard(BooleanSupplier guard) {
    currentGuard = guard;
  }

  /** Returns the number of bytes that the kernel has accepted, including TLS overhead. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    context.write(
        message instanceof ByteBuf buffer && buffer.isReadable()
            ? new GuardedRegion(buffer, currentGuard)
            : message,
        promise);
  }

  private final class GuardedRegion extends AbstractReferenceCounted implements FileRegion {
    private final ByteBuf buffer;
    private final BooleanSupplier guard;
    private final int byteCount;
    private int transferredBytes;

    GuardedRegion(ByteBuf buffer, BooleanSupplier guard) {
      this.buffer = buffer;
      this.guard = guard;
      byteCount = buffer.readableBytes();
    }

    @Override
    public long transferTo(WritableByteChannel socket, long position) throws IOException {
      ByteBuffer remainder =
          buffer.nioBuffer(buffer.readerIndex() + transferredBytes, byteCount - transferredBytes);
      if (!guard.getAsBoolean()) {
        throw new IOException("the serving lease ended during a response");
      }
      int acceptedBytes = socket.write(remainder);
      transferredBytes += acceptedBytes;
      writtenBytes += acceptedBytes;
      return acceptedBytes;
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
    protected void deallocate() {
      buffer.release();
    }
  }
}
