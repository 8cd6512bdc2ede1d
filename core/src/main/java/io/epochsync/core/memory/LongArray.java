package io.epochsync.core.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A mutable array that starts on the heap, where any one thread may use it. The state thread can
 * move it to {@link NativeMemory}, and must then free it.
 */
public final class LongArray {
  private static final int[] NO_CHUNKS = {};

  private final int length;
  private long @Nullable [] heapValues;
  private @Nullable NativeMemory memory;
  private int[] chunks = NO_CHUNKS;

  /** Creates an array of zeros. */
  public LongArray(int length) {
    this.length = length;
    heapValues = new long[length];
  }

  public int getLength() {
    return length;
  }

  public boolean isOnHeap() {
    return heapValues != null;
  }

  public long get(int index) {
    return heapValues != null
        ? heapValues[index]
        : getRegion().get(ValueLayout.JAVA_LONG_UNALIGNED, locateValue(index));
  }

  public void set(int index, long value) {
    if (heapValues != null) {
      heapValues[index] = value;
    } else {
      getRegion().set(ValueLayout.JAVA_LONG_UNALIGNED, locateValue(index), value);
    }
  }

  /** Moves the values to {@code target}, unless they have left the heap or do not fit. */
  public void moveInto(NativeMemory target) {
    int[] allocated = heapValues == null ? null : target.allocateChunks((long) Long.BYTES * length);
    if (allocated != null) {
      target.writeChunks(allocated, MemorySegment.ofArray(Objects.requireNonNull(heapValues)));
      chunks = allocated;
      memory = target;
      heapValues = null;
    }
  }

  /** Reverts {@link #moveInto}. */
  public void moveToHeap() {
    if (memory != null) {
      long[] values = new long[length];
      memory.readChunks(chunks, 0, MemorySegment.ofArray(values));
      free();
      heapValues = values;
    }
  }

  /** Loads what locates the values into the CPU cache. The caller must consume the result. */
  public int prefetchLocation() {
    return chunks.length;
  }

  /** Frees the memory, after which every access throws an exception. */
  public void free() {
    if (memory != null) {
      memory.freeChunks(chunks);
    }
    memory = null;
    heapValues = null;
  }

  private MemorySegment getRegion() {
    return Objects.requireNonNull(memory, "the array has been freed").region;
  }

  private long locateValue(int index) {
    return NativeMemory.locateByte(chunks, (long) Long.BYTES * Objects.checkIndex(index, length));
  }
}
