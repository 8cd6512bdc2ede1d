package io.epochsync.protocol;

/**
 * A temporary array that each thread reuses, so that it stays in the CPU cache and causes no
 * garbage collection. A caller must be done with it before its thread acquires it again.
 */
public final class ScratchArray {
  /** With its header, such an array fits the smallest region of the G1 collector. */
  static final int MAX_RETAINED_BYTES = (1 << 20) - 64;

  /** Every thread may keep this much, so that small encodings never allocate. */
  private static final int MAX_UNCHARGED_BYTES = 64 << 10;

  private final ScratchBudget budget;

  @SuppressWarnings("ThreadLocalUsage") // Every instance is a constant.
  private final ThreadLocal<byte[]> arrays = ThreadLocal.withInitial(() -> new byte[0]);

  public ScratchArray() {
    this(ScratchBudget.PROCESS);
  }

  ScratchArray(ScratchBudget budget) {
    this.budget = budget;
  }

  /** Returns an array of at least {@code minLength} bytes, with arbitrary content. */
  public byte[] acquireArray(int minLength) {
    if (minLength > MAX_RETAINED_BYTES) {
      return new byte[minLength];
    }
    byte[] array = arrays.get();
    if (array.length < minLength) {
      int length = Math.min(MAX_RETAINED_BYTES, 2 * minLength);
      int addedBytes = getChargedBytes(length) - getChargedBytes(array.length);
      if (addedBytes > 0 && !budget.tryReserveForThread(addedBytes)) {
        return new byte[minLength];
      }
      array = new byte[length];
      arrays.set(array);
    }
    return array;
  }

  public ByteWriter acquireWriter(int minCapacity) {
    return new ByteWriter(acquireArray(minCapacity));
  }

  private static int getChargedBytes(int length) {
    return length > MAX_UNCHARGED_BYTES ? length : 0;
  }
}
