package io.epochsync.protocol;

/**
 * A temporary array that each thread reuses, so that it stays in the CPU cache and causes no
 * garbage collection. A caller must be done with it before its thread acquires it again.
 */
public final class ScratchArray {
  static final int MAX_RETAINED_BYTES = 1 << 20;

  @SuppressWarnings("ThreadLocalUsage") // Every instance is a constant.
  private final ThreadLocal<byte[]> arrays = ThreadLocal.withInitial(() -> new byte[0]);

  /** Returns an array of at least {@code minLength} bytes, with arbitrary content. */
  public byte[] acquireArray(int minLength) {
    if (minLength > MAX_RETAINED_BYTES) {
      return new byte[minLength];
    }
    byte[] array = arrays.get();
    if (array.length < minLength) {
      array = new byte[Math.min(MAX_RETAINED_BYTES, 2 * minLength)];
      arrays.set(array);
    }
    return array;
  }

  public ByteWriter acquireWriter(int minCapacity) {
    return new ByteWriter(acquireArray(minCapacity));
  }
}
