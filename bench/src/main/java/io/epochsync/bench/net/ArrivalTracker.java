package io.epochsync.bench.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Knows a time after which the kernel received the bytes that it passes on. Each sample is the
 * kernel's count of received bytes, so neither a stalled nor a throttled reader makes a byte appear
 * later than it was. Any thread may call {@link #takeSample}.
 */
final class ArrivalTracker extends ChannelInboundHandlerAdapter {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int BYTES_RECEIVED_OFFSET = 128;
  private static final int TCP_INFO_BYTES = BYTES_RECEIVED_OFFSET + Long.BYTES;

  @SuppressWarnings("restricted")
  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  private final Channel channel;
  private final RunClock clock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long readBytes;
  private long earliestArrivalMicros;

  /** The bytes from {@code offset} on arrived after {@code micros}. */
  private record Sample(long offset, long micros) {}

  ArrivalTracker(Channel channel, RunClock clock) {
    this.channel = channel;
    this.clock = clock;
  }

  /** Returns a time before the arrival of the bytes that the next handlers are processing. */
  synchronized long getEarliestArrivalMicros() {
    return earliestArrivalMicros;
  }

  synchronized void takeSample() {
    long micros = clock.getMicros();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(TCP_INFO_BYTES, Long.BYTES);
      int descriptor = ((UnixChannel) channel).fd().intValue();
      int result =
          (int)
              GETSOCKOPT.invokeExact(
                  descriptor,
                  IPPROTO_TCP,
                  TCP_INFO,
                  info,
                  arena.allocateFrom(JAVA_INT, TCP_INFO_BYTES));
      // After a close, the descriptor can be that of another socket.
      if (!channel.isOpen()) {
        return;
      }
      if (result != 0) {
        throw new IllegalStateException("it returns " + result);
      }
      long offset = info.get(JAVA_LONG, BYTES_RECEIVED_OFFSET);
      if (!samples.isEmpty() && samples.getLast().offset == offset) {
        samples.removeLast();
      }
      samples.add(new Sample(offset, micros));
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call getsockopt(TCP_INFO)", error);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf buffer = (ByteBuf) message;
    while (buffer.isReadable()) {
      context.fireChannelRead(buffer.readRetainedSlice(advanceOffset(buffer.readableBytes())));
    }
    buffer.release();
  }

  /** Returns how many of the next {@code availableBytes} precede the next sample. */
  private synchronized int advanceOffset(int availableBytes) {
    while (!samples.isEmpty() && samples.element().offset <= readBytes) {
      earliestArrivalMicros = samples.remove().micros;
    }
    int byteCount =
        samples.isEmpty()
            ? availableBytes
            : (int) Math.min(availableBytes, samples.element().offset - readBytes);
    readBytes += byteCount;
    return byteCount;
  }
}
