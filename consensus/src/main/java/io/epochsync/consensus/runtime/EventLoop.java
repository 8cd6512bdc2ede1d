package io.epochsync.consensus.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The state thread of one {@link Shard}, with the node's clocks and background threads. A task that
 * throws halts the node.
 */
public interface EventLoop {
  /** The order in which background jobs get a thread. */
  enum Priority {
    /** Jobs that a live write or a removal waits for. They have their own threads. */
    URGENT,
    /** Jobs that an admitted bulk write waits for, while it occupies the admission window. */
    BULK_WRITE,
    /** Jobs that the page of an online tablet waits for. */
    LIVE_READ,
    /** Jobs that the page of a catch-up waits for. */
    READ,
    /** Jobs that a resync waits for. */
    BULK_READ,
    /** Checkpoints, snapshot transfers and erasure. They can block, and have their own threads. */
    MAINTENANCE,
    /** Writes and syncs of the write-ahead log, which has its own thread. */
    LOG_WRITE,
    /** Reads and deletions of the write-ahead log, which have their own thread. */
    LOG_READ
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Call it on the loop. */
    void cancel();
  }

  /** Queues {@code task}, and never runs it inline. Any thread may call this method. */
  void execute(Runnable task);

  /**
   * Queues {@code task} ahead of those of {@link #execute}. Urgent tasks keep their own order. Any
   * thread may call this method.
   */
  default void executeUrgent(Runnable task) {
    execute(task);
  }

  /**
   * As {@link #executeUrgent}, but a busy loop is not woken before its next iteration. Any thread
   * may call this method.
   */
  default void executeWithNextBatch(Runnable task) {
    execute(task);
  }

  /**
   * Queues a {@code task} of a catch-up, which the tasks of {@link #execute} may overtake. Call it
   * on the loop.
   */
  default void executeBulk(Runnable task) {
    execute(task);
  }

  /**
   * Queues a short {@code task} that sends what other tasks have buffered. It runs when the queue
   * is empty or the current time slice ends, ahead of any backlog. Call it on the loop.
   */
  default void executeAfterBatch(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} after {@code delayMillis} on the monotonic clock. Call it on the loop. */
  Timer schedule(long delayMillis, Runnable task);

  /**
   * Runs {@code job} on another thread, and then {@code continuation} with its result on the loop.
   * A job that throws halts the node. Call it on the loop.
   */
  <T> void runInBackground(Priority priority, Supplier<T> job, Consumer<T> continuation);

  /**
   * Returns how long a message or a log record may wait to share a system call with later ones. It
   * is 0 unless the node is busy. Any thread may call it.
   */
  default long getBatchingMillis() {
    return 0;
  }

  /** Returns the monotonic clock. Any thread may call this method. */
  long getMonotonicMillis();

  /** Returns the wall clock, which can jump. Any thread may call this method. */
  long getWallMillis();

  /** Returns the node's source of randomness. Call it on the loop. */
  RandomGenerator getRandom();

  /** Stops the node at once because of {@code cause}. Any thread may call this method. */
  void halt(Throwable cause);
}
