package io.epochsync.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A fixed amount of memory outside the heap, in chunks of one size. A value takes any free chunks,
 * so the memory cannot fragment, and what one cache frees is usable by every other. Owned by the
 * state thread.
 */
public final class NativeMemory {
  public static final int CHUNK_BYTES = 1 << 10;

  /** One value may take this fraction of the capacity, so that it cannot empty the caches. */
  private static final int MAX_VALUE_DIVISOR = 4;

  final MemorySegment region;
  private final int chunkCount;

  /** A stack. Chunks from {@link #firstUntouchedChunk} on are free too. */
  private int[] freeChunks = new int[64];

  private int freeChunkCount;
  private int firstUntouchedChunk;
  private BooleanSupplier evictor = () -> false;

  public NativeMemory(long capacityBytes) {
    chunkCount = Math.toIntExact(capacityBytes / CHUNK_BYTES);
    region = NativeRegion.allocateRegion(capacityBytes);
  }

  /** Returns the memory that a value of {@code byteCount} bytes takes. */
  public static long roundToChunks(long byteCount) {
    return Math.ceilDiv(byteCount, CHUNK_BYTES) * CHUNK_BYTES;
  }

  /**
   * Sets what evicts one value when an allocation does not fit. It returns false if none is left.
   */
  public void setEvictor(BooleanSupplier evictor) {
    this.evictor = evictor;
  }

  /** Makes all of the memory resident. Any thread may call it, also while the memory is in use. */
  public void preTouch() {
    NativeRegion.preTouchRegion(region);
  }

  public long getUsedBytes() {
    return (long) (firstUntouchedChunk - freeChunkCount) * CHUNK_BYTES;
  }

  public long getFreeBytes() {
    return (long) chunkCount * CHUNK_BYTES - getUsedBytes();
  }

  /** Returns the numbers of chunks for {@code byteCount} bytes, or null if there are too few. */
  int @Nullable [] allocateChunks(long byteCount) {
    long count = Math.ceilDiv(byteCount, CHUNK_BYTES);
    if (count > chunkCount / MAX_VALUE_DIVISOR) {
      return null;
    }
    while (getFreeBytes() < byteCount) {
      if (!evictor.getAsBoolean()) {
        return null;
      }
    }
    int[] chunks = new int[(int) count];
    for (int index = 0; index < count; index++) {
      chunks[index] = freeChunkCount > 0 ? freeChunks[--freeChunkCount] : firstUntouchedChunk++;
    }
    return chunks;
  }

  void freeChunks(int[] chunks) {
    if (freeChunkCount + chunks.length > freeChunks.length) {
      freeChunks = Arrays.copyOf(freeChunks, (freeChunkCount + chunks.length) * 3 / 2);
    }
    // In reverse, so that adjacent chunks stay adjacent in the next value.
    for (int index = chunks.length - 1; index >= 0; index--) {
      freeChunks[freeChunkCount++] = chunks[index];
    }
  }

  /** Copies all of {@code source} to the start of {@code chunks}. */
  void writeChunks(int[] chunks, MemorySegment source) {
    for (long offset = 0; offset < source.byteSize(); ) {
      long length = measureRun(chunks, offset, source.byteSize() - offset);
      MemorySegment.copy(source, offset, region, locateByte(chunks, offset), length);
      offset += length;
    }
  }

  /** Fills {@code target} from byte {@code start} of {@code chunks} on. Any thread may call it. */
  void readChunks(int[] chunks, long start, MemorySegment target) {
    for (long offset = 0; offset < target.byteSize(); ) {
      long length = measureRun(chunks, start + offset, target.byteSize() - offset);
      MemorySegment.copy(region, locateByte(chunks, start + offset), target, offset, length);
      offset += length;
    }
  }

  /** Returns the position in {@link #region} of byte {@code offset} of {@code chunks}. */
  static long locateByte(int[] chunks, long offset) {
    return (long) chunks[(int) (offset / CHUNK_BYTES)] * CHUNK_BYTES + (offset & (CHUNK_BYTES - 1));
  }

  /** Returns how many bytes from {@code offset} on are contiguous, up to {@code maxLength}. */
  private static long measureRun(int[] chunks, long offset, long maxLength) {
    long length = CHUNK_BYTES - offset % CHUNK_BYTES;
    for (int index = (int) (offset / CHUNK_BYTES);
        length < maxLength && chunks[index + 1] == chunks[index] + 1;
        index++) {
      length += CHUNK_BYTES;
    }
    return Math.min(length, maxLength);
  }
}
