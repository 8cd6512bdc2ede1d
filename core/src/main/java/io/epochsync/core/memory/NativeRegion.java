package io.epochsync.core.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Allocates large ranges of native memory. Unlike {@link Arena#allocate}, it does not write them,
 * so they become resident only as they are used, and then in huge pages.
 */
@SuppressWarnings("restricted")
final class NativeRegion {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private NativeRegion() {}

  /** Returns a range with arbitrary content, which is freed once it is unreachable. */
  static MemorySegment allocateRegion(long minBytes) {
    long byteCount = Math.ceilDiv(Math.max(1, minBytes), HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    MemorySegment start = (MemorySegment) callFunction(ALIGNED_ALLOC, HUGE_PAGE_BYTES, byteCount);
    if (start.address() == 0) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes for the cache");
    }
    MemorySegment region =
        start.reinterpret(byteCount, Arena.ofAuto(), address -> callFunction(FREE, address));
    // The first huge page is left out, so that a nearly empty cache stays small.
    advise(region.asSlice(HUGE_PAGE_BYTES), MADV_HUGEPAGE);
    return region;
  }

  /** Makes {@code region} resident without changing its content. */
  static void preTouchRegion(MemorySegment region) {
    // Each call is short, because it delays the process's other changes of its address space.
    for (long offset = 0; offset < region.byteSize(); offset += HUGE_PAGE_BYTES) {
      advise(region.asSlice(offset, HUGE_PAGE_BYTES), MADV_POPULATE_WRITE);
    }
  }

  /** A kernel that refuses {@code advice} costs only speed, so the result is ignored. */
  private static void advise(MemorySegment range, int advice) {
    callFunction(MADVISE, range, range.byteSize(), advice);
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable error) {
      throw new IllegalStateException("cannot call the C function " + function, error);
    }
  }
}
