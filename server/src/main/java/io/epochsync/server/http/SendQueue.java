package io.epochsync.server.http;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Inspects the kernel's send queue of a TCP socket. */
final class SendQueue {
  private static final long SIOCOUTQ = 0x5411;

  @SuppressWarnings("restricted")
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.ADDRESS),
              Linker.Option.firstVariadicArg(2));

  private SendQueue() {}

  /**
   * Returns the number of bytes that the kernel has accepted and the peer has not acknowledged.
   * Without the epoll transport the queue cannot be inspected, and the result is 0.
   */
  static int getUnacknowledgedBytes(Channel channel) throws IOException {
    if (!(channel instanceof UnixChannel socket)) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment byteCount = arena.allocate(ValueLayout.JAVA_INT);
      if ((int) IOCTL.invokeExact(socket.fd().intValue(), SIOCOUTQ, byteCount) == 0) {
        return byteCount.get(ValueLayout.JAVA_INT, 0);
      }
    } catch (Throwable error) {
      throw new IOException("cannot call ioctl(SIOCOUTQ)", error);
    }
    throw new IOException("ioctl(SIOCOUTQ) failed on " + channel);
  }
}
