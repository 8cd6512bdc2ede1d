package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Inspects the kernel's send queue of a TCP socket. */
final class SendQueue {
  static final int IPPROTO_TCP = 6;

  private static final long SIOCOUTQ = 0x5411;
  private static final int SOL_SOCKET = 1;
  private static final int SO_MEMINFO = 55;
  private static final int WMEM_ALLOC_OFFSET = 8;
  private static final int TCP_INFO = 11;
  private static final int TCP_INFO_BYTES = 232;
  private static final int CA_STATE_OFFSET = 1;
  private static final int SND_MSS_OFFSET = 16;
  private static final int UNACKED_OFFSET = 24;
  private static final int SND_CWND_OFFSET = 80;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int MIN_RTT_OFFSET = 148;
  private static final int SND_WND_OFFSET = 228;
  private static final int TCP_CA_RECOVERY = 3;

  /** Each thread reuses one, because an arena and its accessors cost more than the system call. */
  private static final ThreadLocal<CallBuffer> BUFFER = ThreadLocal.withInitial(CallBuffer::new);

  @SuppressWarnings("restricted")
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_LONG),
              Linker.Option.firstVariadicArg(2));

  @SuppressWarnings("restricted")
  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_LONG));

  /**
   * Fields of Linux's {@code tcp_info}.
   *
   * @param segmentCount the segments that were sent and are not acknowledged
   * @param receiveWindowBytes how many bytes after {@code acknowledgedBytes} the peer accepts
   */
  record Flight(
      int segmentCount,
      long acknowledgedBytes,
      int unsentBytes,
      int minRoundTripMicros,
      int receiveWindowBytes,
      int congestionWindowSegments,
      int segmentBytes,
      boolean isRetransmitting) {
    boolean hasUnsentBytes() {
      return unsentBytes != 0;
    }
  }

  /** Native memory for a {@code tcp_info} and then an {@code int}. */
  private static final class CallBuffer {
    final ByteBuffer bytes =
        ByteBuffer.allocateDirect(TCP_INFO_BYTES + Integer.BYTES).order(ByteOrder.nativeOrder());
    final long address = MemorySegment.ofBuffer(bytes).address();
  }

  private SendQueue() {}

  /** Returns the state of the socket's transmission, or null if it cannot be inspected. */
  static @Nullable Flight findFlight(Channel channel) {
    return channel.isOpen() ? findFlight(((UnixChannel) channel).fd()) : null;
  }

  static @Nullable Flight findFlight(FileDescriptor socket) {
    CallBuffer buffer = BUFFER.get();
    ByteBuffer info = buffer.bytes;
    // An old kernel leaves the last field as it is.
    info.putInt(SND_WND_OFFSET, 0);
    return readOption(socket, IPPROTO_TCP, TCP_INFO, buffer)
        ? new Flight(
            info.getInt(UNACKED_OFFSET),
            info.getLong(BYTES_ACKED_OFFSET),
            info.getInt(NOTSENT_BYTES_OFFSET),
            info.getInt(MIN_RTT_OFFSET),
            info.getInt(SND_WND_OFFSET),
            info.getInt(SND_CWND_OFFSET),
            info.getInt(SND_MSS_OFFSET),
            info.get(CA_STATE_OFFSET) >= TCP_CA_RECOVERY)
        : null;
  }

  /**
   * Returns the memory of the packets that TCP has sent on the open {@code channel}, and that still
   * wait in this machine's queueing discipline or network device. Returns 0 if it is unknown.
   */
  static int getTransmitQueueBytes(Channel channel) {
    CallBuffer buffer = BUFFER.get();
    return readOption(((UnixChannel) channel).fd(), SOL_SOCKET, SO_MEMINFO, buffer)
        ? buffer.bytes.getInt(WMEM_ALLOC_OFFSET)
        : 0;
  }

  /** Returns whether the kernel has written the value of {@code option} to {@code buffer}. */
  private static boolean readOption(
      FileDescriptor socket, int level, int option, CallBuffer buffer) {
    buffer.bytes.putInt(TCP_INFO_BYTES, TCP_INFO_BYTES);
    try {
      return (int)
              GETSOCKOPT.invokeExact(
                  socket.intValue(), level, option, buffer.address, buffer.address + TCP_INFO_BYTES)
          == 0;
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call getsockopt for option " + option, error);
    }
  }

  static int getUnacknowledgedBytes(Channel channel) throws IOException {
    return getUnacknowledgedBytes(((UnixChannel) channel).fd());
  }

  static int getUnacknowledgedBytes(FileDescriptor socket) throws IOException {
    return getUnacknowledgedBytes(socket.intValue());
  }

  /** Returns the number of bytes that the kernel has accepted and the peer has not acknowledged. */
  static int getUnacknowledgedBytes(int socket) throws IOException {
    CallBuffer buffer = BUFFER.get();
    try {
      if ((int) IOCTL.invokeExact(socket, SIOCOUTQ, buffer.address) == 0) {
        return buffer.bytes.getInt(0);
      }
    } catch (Throwable error) {
      throw new IOException("cannot call ioctl(SIOCOUTQ)", error);
    }
    throw new IOException("ioctl(SIOCOUTQ) fails");
  }
}
