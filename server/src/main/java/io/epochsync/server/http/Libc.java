package io.epochsync.server.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** Calls functions of the C library that take integers and addresses, on 64-bit Linux. */
final class Libc {
  static final int EAGAIN = 11;

  private static final int EINTR = 4;
  private static final int AF_UNSPEC_ADDRESS_BYTES = 16;
  private static final int MAX_ARGUMENT_COUNT = 5;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final VarHandle ERRNO =
      CALL_STATE.varHandle(MemoryLayout.PathElement.groupElement("errno"));

  /** Each argument has a register, so a function ignores those that it does not declare. */
  @SuppressWarnings("restricted")
  private static final MethodHandle FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.captureCallState("errno"));

  private Libc() {}

  /** Returns the result of {@code function}, or its negated {@code errno}. Repeats it on EINTR. */
  static int tryCall(String function, long... arguments) {
    MemorySegment address = Linker.nativeLinker().defaultLookup().findOrThrow(function);
    long[] values = Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      while (true) {
        int result =
            (int)
                FUNCTION.invokeExact(
                    address, state, values[0], values[1], values[2], values[3], values[4]);
        int errno = (int) ERRNO.get(state, 0L);
        if (result != -1 || errno != EINTR) {
          return result == -1 ? -errno : result;
        }
      }
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call " + function, error);
    }
  }

  /** Returns the result of {@code function}, and throws if it fails. */
  static int call(String function, long... arguments) throws IOException {
    return checkResult(function, tryCall(function, arguments));
  }

  static int checkResult(String function, int result) throws IOException {
    if (result < 0) {
      throw new IOException(function + " fails with errno " + -result);
    }
    return result;
  }

  /**
   * Discards the send queue of the TCP {@code socket} and resets its connection. Unlike {@code
   * close}, this also works while another process has a descriptor of the socket.
   */
  static void disconnectSocket(int socket) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      call(
          "connect",
          socket,
          arena.allocate(AF_UNSPEC_ADDRESS_BYTES).address(),
          AF_UNSPEC_ADDRESS_BYTES);
    }
  }
}
