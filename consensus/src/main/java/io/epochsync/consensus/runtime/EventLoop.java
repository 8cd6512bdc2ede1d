package io.epochsync.consensus.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The state thread of one {@link Shard}, with the node's clocks and background threads. A task that
 * throws halts the node.
 */
public interface EventLoop {
  /** What a background job is for, which decides its class and that of its continuation. */
  enum Priority {
    /** Jobs that a live write, a removal or the next log entry waits for. */
    URGENT(WorkClass.CONSENSUS),
    /** Jobs that an admitted bulk write waits for, while it occupies the admission window. */
    BULK_WRITE(WorkClass.BULK_PUSH),
    /** Jobs that a short query or the page of an online tablet waits for. */
    LIVE_READ(WorkClass.LIVE),
    /** Jobs that the page of a catch-up waits for. */
    READ(WorkClass.BULK_PULL),
    /** Jobs that a resync waits for. */
    BULK_READ(WorkClass.RESYNC),
    /** Jobs that no request waits for. */
    BACKGROUND(WorkClass.BACKGROUND),
    /** Checkpoints, snapshot transfers and erasure. They can block, and have their own threads. */
    MAINTENANCE(WorkClass.BULK_PUSH),
    /** As {@link #MAINTENANCE}, without its niceness, because a request or an entry waits. */
    AWAITED_MAINTENANCE(WorkClass.BULK_PUSH),
    /** Writes and syncs of the write-ahead log, which has its own thread. */
    LOG_WRITE(WorkClass.CONSENSUS),
    /** Reads and deletions of the write-ahead log, which have their own thread. */
    LOG_READ(WorkClass.CONSENSUS);

    public final WorkClass workClass;

    Priority(WorkClass workClass) {
      this.workClass = workClass;
    }
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Call it on the loop. */
    void cancel();
  }

  /**
   * Queues {@code task}, and never runs it inline. The tasks of one class keep their order. A task
   * should take less than a millisecond or two. Any thread may call this method.
   */
  void execute(WorkClass workClass, Runnable task);

  /** Queues {@code task} in the class {@code LIVE}. Any thread may call this method. */
  default void execute(Runnable task) {
    execute(WorkClass.LIVE, task);
  }

  /** Queues {@code task} in the class {@code CONSENSUS}. Any thread may call this method. */
  default void executeUrgent(Runnable task) {
    execute(WorkClass.CONSENSUS, task);
  }

  /**
   * As {@link #executeUrgent}, but a busy loop is not woken before its next iteration. Any thread
   * may call this method.
   */
  default void executeWithNextBatch(Runnable task) {
    executeUrgent(task);
  }

  /** Queues {@code task} in the class {@code BACKGROUND}. Any thread may call this method. */
  default void executeBulk(Runnable task) {
    execute(WorkClass.BACKGROUND, task);
  }

  /**
   * Queues a short {@code task} that sends what other tasks have buffered. It runs when only bulk
   * tasks wait or the current time slice ends, ahead of any backlog. Call it on the loop.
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

  /**
   * As {@link #getBatchingMillis}, but also for a node with few tasks, on a busy machine. It is for
   * callers that know of concurrent work. Any thread may call it.
   */
  default long getConcurrentBatchingMillis() {
    return getBatchingMillis();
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
