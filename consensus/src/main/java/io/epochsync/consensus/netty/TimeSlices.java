package io.epochsync.consensus.netty;

import io.netty.channel.epoll.Epoll;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Gives threads a short scheduler time slice. From Linux 6.12 on, such a thread preempts one with a
 * longer slice when it wakes; otherwise it waits for milliseconds, whatever their priorities. Its
 * share of the CPU does not change. Other systems ignore the request.
 */
public final class TimeSlices {
  /** The number of {@code sched_setattr}, which that of {@code sched_getattr} follows. */
  private static final Map<String, Long> SET_ATTRIBUTES_CALLS =
      Map.of("amd64", 314L, "aarch64", 274L);

  private static final long ATTRIBUTE_BYTES = 48;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;
  private static final long RESET_ON_FORK = 1;

  private TimeSlices() {}

  /** Returns a factory whose threads, but not their children, have {@code slice}. */
  public static ThreadFactory applySlice(Duration slice, ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              Long call = SET_ATTRIBUTES_CALLS.get(System.getProperty("os.arch"));
              if (call != null && Epoll.isAvailable()) {
                requestSlice(call, slice);
              }
              task.run();
            });
  }

  @SuppressWarnings("restricted")
  private static void requestSlice(long setCall, Duration slice) {
    Linker linker = Linker.nativeLinker();
    ValueLayout word = ValueLayout.JAVA_LONG;
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(word, word, word, ValueLayout.ADDRESS, word, word),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if ((long) syscall.invokeExact(setCall + 1, 0L, attributes, ATTRIBUTE_BYTES, 0L) == 0) {
        attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
        var _ = (long) syscall.invokeExact(setCall, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr with the slice " + slice, e);
    }
  }
}
