package io.epochsync.core.memory;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Objects;

/**
 * Immutable bytes, on the heap or in {@link NativeMemory}. Any thread may read them while it, or
 * the state thread on its behalf, holds a reference. Only the state thread counts references.
 *
 * <p>A read that overlaps or follows the last release throws an exception, so a missing reference
 * cannot expose the bytes of the value that reuses the memory.
 */
public abstract sealed class Payload {
  private final int length;

  private Payload(int length) {
    this.length = length;
  }

  /** Returns a payload that needs no references. Nothing may modify {@code bytes} afterwards. */
  public static Payload wrap(byte[] bytes) {
    return new OnHeap(bytes);
  }

  public final int getLength() {
    return length;
  }

  /** Returns the bytes, which must not be modified. It copies them unless they are on the heap. */
  public abstract byte[] toArray();

  /** Fills {@code target} with the bytes from {@code offset} on. */
  public abstract void copyTo(int offset, MemorySegment target);

  /** Returns how much {@link NativeMemory} the payload takes, which is 0 on the heap. */
  public long getNativeBytes() {
    return 0;
  }

  public void retain() {}

  public void release() {}

  /** Returns a copy in {@code memory}, or else this payload. The caller gets one reference. */
  public final Payload copyInto(NativeMemory memory) {
    byte[] bytes = toArray();
    int[] chunks = memory.allocateChunks(length);
    if (chunks == null) {
      retain();
      return this;
    }
    memory.writeChunks(chunks, MemorySegment.ofArray(bytes));
    return new OffHeap(memory, chunks, length);
  }

  private static final class OnHeap extends Payload {
    private final byte[] bytes;

    OnHeap(byte[] bytes) {
      super(bytes.length);
      this.bytes = bytes;
    }

    @Override
    public byte[] toArray() {
      return bytes;
    }

    @Override
    public void copyTo(int offset, MemorySegment target) {
      MemorySegment.copy(MemorySegment.ofArray(bytes), offset, target, 0, target.byteSize());
    }
  }

  private static final class OffHeap extends Payload {
    private final NativeMemory memory;
    private final int[] chunks;
    private int referenceCount = 1;
    private volatile boolean isFreed;

    OffHeap(NativeMemory memory, int[] chunks, int length) {
      super(length);
      this.memory = memory;
      this.chunks = chunks;
    }

    @Override
    public byte[] toArray() {
      byte[] bytes = new byte[getLength()];
      copyTo(0, MemorySegment.ofArray(bytes));
      return bytes;
    }

    @Override
    public void copyTo(int offset, MemorySegment target) {
      Objects.checkFromIndexSize(offset, target.byteSize(), getLength());
      memory.readChunks(chunks, offset, target);
      VarHandle.acquireFence();
      checkNotFreed();
    }

    @Override
    public long getNativeBytes() {
      return NativeMemory.roundToChunks(getLength());
    }

    @Override
    public void retain() {
      checkNotFreed();
      referenceCount++;
    }

    @Override
    public void release() {
      checkNotFreed();
      if (--referenceCount == 0) {
        isFreed = true;
        // A reader that sees a byte of the next value must also see the flag.
        VarHandle.storeStoreFence();
        memory.freeChunks(chunks);
      }
    }

    private void checkNotFreed() {
      if (isFreed) {
        throw new IllegalStateException(
            "a payload of " + getLength() + " bytes is used after its last release");
      }
    }
  }
}
