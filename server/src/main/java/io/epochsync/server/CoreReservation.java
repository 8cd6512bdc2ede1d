package io.epochsync.server;

import io.epochsync.server.config.NodeConfig;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state thread and the HTTP threads on different cores of the process's affinity mask.
 * Linux otherwise often runs them on one core while low-priority threads have another. All other
 * threads may use every core. Linux only. Not thread-safe.
 */
final class CoreReservation {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoreReservation.class);
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final int MASK_WORDS = 128;

  /** Another process can change a thread's mask without changing that of this process. */
  private static final int CALLS_PER_REFRESH = 30;

  private final MethodHandle getAffinity = linkFunction("sched_getaffinity");
  private final MethodHandle setAffinity = linkFunction("sched_setaffinity");
  private final int processId = (int) ProcessHandle.current().pid();
  private final NodeConfig config;
  private boolean wasReserved;
  private List<String> previousThreadIds = List.of();
  private BitSet previousCores = new BitSet();
  private long unchangedCallCount;

  CoreReservation(NodeConfig config) {
    this.config = config;
  }

  static boolean isSupported() {
    return Files.isDirectory(THREAD_DIRECTORY);
  }

  /**
   * Returns the cores of a thread. Nodes that share {@code allowedCores} reserve different ones.
   */
  static BitSet selectCores(String threadName, BitSet allowedCores, int nodeId) {
    int reservedCore = allowedCores.stream().toArray()[nodeId % allowedCores.cardinality()];
    BitSet cores = (BitSet) allowedCores.clone();
    if (ThreadPool.of(threadName) == ThreadPool.STATE) {
      cores.clear();
      cores.set(reservedCore);
    } else if (ThreadPool.of(threadName) == ThreadPool.HTTP) {
      cores.clear(reservedCore);
    }
    return cores;
  }

  /** Call it periodically: the mask can change, and a new thread inherits that of its creator. */
  void updateAffinities() {
    BitSet allowedCores = callFunction(getAffinity, processId, new BitSet());
    boolean isReserved = config.threads().reservesCore(allowedCores.cardinality());
    if (!isReserved && !wasReserved) {
      return;
    }
    wasReserved = isReserved;
    List<String> threadIds =
        List.of(Objects.requireNonNullElse(THREAD_DIRECTORY.toFile().list(), new String[0]));
    unchangedCallCount =
        threadIds.equals(previousThreadIds) && allowedCores.equals(previousCores)
            ? unchangedCallCount + 1
            : 0;
    previousThreadIds = threadIds;
    previousCores = allowedCores;
    // The call after a change updates too, because a new thread gets its name after it starts.
    if (unchangedCallCount % CALLS_PER_REFRESH > 1) {
      return;
    }
    try {
      for (String thread : threadIds) {
        int threadId = Integer.parseInt(thread);
        String name =
            Files.readString(THREAD_DIRECTORY.resolve(thread, "comm"), StandardCharsets.ISO_8859_1);
        if (threadId != processId) {
          callFunction(
              setAffinity,
              threadId,
              isReserved ? selectCores(name, allowedCores, config.nodeId()) : allowedCores);
        }
      }
    } catch (IOException error) {
      LOGGER.debug("a thread has ended while the affinities were updated", error);
    }
  }

  /** Returns the mask after the call. A refused call changes nothing, which costs only speed. */
  private static BitSet callFunction(MethodHandle function, int threadId, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(ValueLayout.JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
      var _ = (int) function.invokeExact(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
    } catch (Throwable error) {
      throw new IllegalStateException("cannot access the affinity of thread " + threadId, error);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name) {
    return Linker.nativeLinker()
        .downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow(name),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.ADDRESS));
  }
}
