package io.epochsync.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/**
 * Makes glibc return free memory. By default, each freed large block raises its thresholds, until
 * each of its arenas keeps up to 64 MiB at its end, where no trim reaches. The threads of the
 * warm-up leave about a hundred arenas on a large machine. See journal/resident-memory.md.
 */
final class MallocSettings {
  private static final int M_TRIM_THRESHOLD = -1;
  private static final int M_MMAP_THRESHOLD = -3;

  /** Covers the store's read of a span, which would otherwise fault its pages in each time. */
  private static final int TRIM_THRESHOLD_BYTES = 1 << 20;

  private static final int MMAP_THRESHOLD_BYTES = 4 << 20;

  private MallocSettings() {}

  /** Does nothing with a C library that lacks {@code mallopt}. */
  static void limitRetainedMemory() {
    Linker.nativeLinker()
        .defaultLookup()
        .find("mallopt")
        .ifPresent(
            mallopt -> {
              setParameter(mallopt, M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
              setParameter(mallopt, M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
            });
  }

  /** A library that refuses {@code value} costs only memory, so the result is ignored. */
  @SuppressWarnings("restricted")
  private static void setParameter(MemorySegment mallopt, int parameter, int value) {
    try {
      Linker.nativeLinker()
          .downcallHandle(mallopt, FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT))
          .invokeExact(parameter, value);
    } catch (Throwable failure) {
      throw new IllegalStateException("the call of mallopt failed", failure);
    }
  }
}
