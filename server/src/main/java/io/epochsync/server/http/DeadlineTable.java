package io.epochsync.server.http;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The memory that a node shares with its {@link LeaseWatchdog}. It has one slot for each of the
 * node's descriptors, with the ID and the deadline of the socket that has that number now.
 * Thread-safe.
 */
final class DeadlineTable {
  /** The deadline of a socket that has no unacknowledged record data. */
  static final long NO_DEADLINE = Long.MAX_VALUE - 1;

  private static final int SLOT_BITS = 22;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;
  private static final long SLOT_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();

  private final MemorySegment memory;

  /** Only the pages of {@code file} with a used slot take memory. */
  DeadlineTable(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      memory =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, SLOT_COUNT * SLOT_BYTES, Arena.ofAuto());
    }
  }

  /** Returns the ID of the socket {@code descriptor}. {@code sequence} is unique and positive. */
  long assignSlot(int descriptor, long sequence) throws IOException {
    if (descriptor >= SLOT_COUNT) {
      throw new IOException("descriptor is " + descriptor + ", expected less than " + SLOT_COUNT);
    }
    long id = sequence << SLOT_BITS | descriptor;
    WORD.setVolatile(memory, getIdOffset(id), id);
    setDeadline(id, NO_DEADLINE, false);
    return id;
  }

  /** Call it after the close, when another socket may already have the slot. */
  void releaseSlot(long id) {
    WORD.compareAndSet(memory, getIdOffset(id), id, 0L);
  }

  boolean hasSlot(long id) {
    return (long) WORD.getVolatile(memory, getIdOffset(id)) == id;
  }

  /**
   * Call it only while the socket is open.
   *
   * @param deadlineNanos a value of {@link System#nanoTime}, which all processes share on Linux
   * @param isWriting whether a system call with record data may follow without another lease check
   */
  void setDeadline(long id, long deadlineNanos, boolean isWriting) {
    WORD.setVolatile(
        memory, getIdOffset(id) + Long.BYTES, (deadlineNanos & ~1L) | (isWriting ? 1 : 0));
  }

  /** Returns the deadline, with the flag of {@link #isWriting} in its lowest bit. */
  long getDeadline(long id) {
    return (long) WORD.getVolatile(memory, getIdOffset(id) + Long.BYTES);
  }

  static boolean isWriting(long deadline) {
    return (deadline & 1) != 0;
  }

  private static long getIdOffset(long id) {
    return (id & (SLOT_COUNT - 1)) * SLOT_BYTES;
  }
}
