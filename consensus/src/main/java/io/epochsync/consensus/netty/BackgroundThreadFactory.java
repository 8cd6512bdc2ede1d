package io.epochsync.consensus.netty;

import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;

/**
 * Creates daemon threads that yield the CPU to the state, log and I/O threads, which a live write
 * passes through. The JVM ignores {@link Thread#setPriority} on Linux.
 */
public final class BackgroundThreadFactory extends DefaultThreadFactory {
  private static final int NICENESS = 8;

  public BackgroundThreadFactory(String name) {
    super(name, true);
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(
        () -> {
          // Only on Linux does niceness belong to a thread and not to the process.
          if (Epoll.isAvailable()) {
            lowerPriority();
          }
          task.run();
        });
  }

  @SuppressWarnings("restricted")
  private static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("nice"),
                      FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                  .invokeExact(NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice(" + NICENESS + ")", e);
    }
  }
}
