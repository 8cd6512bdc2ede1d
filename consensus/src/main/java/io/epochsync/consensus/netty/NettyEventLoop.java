package io.epochsync.consensus.netty;

import io.epochsync.consensus.runtime.ClassQueues;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.StarvationMeter;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.consensus.runtime.Workers;
import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The production {@link EventLoop}. The main shard's thread also owns the peer sockets. One
 * iteration reads the sockets, runs timers, and then runs tasks by {@link WorkClass} for one time
 * slice. It flushes when only bulk tasks are left. A backlog of tasks therefore delays neither
 * heartbeats nor commits.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The longest time in which tasks that are not bulk run without a flush and a poll. */
  private static final long TASK_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The least duration of an iteration while the CPU is contended. Other threads evict the state
   * thread's code and data from the cache, so an iteration costs far more than one of its tasks.
   */
  private static final long MIN_PACED_ITERATION_MILLIS = 1;

  /** Batching starts at this share of the machine's CPU time. See journal/state-thread.md. */
  private static final double MIN_BATCHING_CPU_LOAD = 0.5;

  private static final double MAX_BATCHING_CPU_LOAD = 0.75;
  private static final long MAX_BATCHING_MILLIS = 5;

  private static final int PACED_TASKS_PER_WINDOW = 75;

  /** A busy node with fewer cores than this paces its loops from proportionally fewer tasks. */
  private static final int PACED_CORE_COUNT = 4;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ClassQueues tasks = new ClassQueues(1, System.nanoTime());
  private final Queue<Runnable> afterBatchTasks = new ArrayDeque<>();
  private final RandomGenerator random = new SecureRandom();
  private final AtomicBoolean isStopped;

  /** The tasks of all shards in their last windows. */
  private final AtomicInteger nodeTaskCount;

  private final Consumer<Throwable> haltHandler;
  private final BackgroundThreads background;
  private final StarvationMeter starvation;
  private final Thread thread;
  private final ManualIoEventLoop ioLoop;
  private volatile boolean isPaced;
  private volatile long pacedBatchingMillis;
  private long windowStartNanos = System.nanoTime();
  private int windowTaskCount;
  private int lastWindowTaskCount;

  /**
   * Starts the only state thread of a process.
   *
   * @param workerCount the number of cores that background jobs may use
   * @param haltHandler called once, on any thread, when the node halts; it should end the process
   */
  public NettyEventLoop(int workerCount, Consumer<Throwable> haltHandler) {
    this(
        new BackgroundThreads(workerCount, 1),
        new AtomicBoolean(),
        new AtomicInteger(),
        haltHandler);
  }

  private NettyEventLoop(
      BackgroundThreads background,
      AtomicBoolean isStopped,
      AtomicInteger nodeTaskCount,
      Consumer<Throwable> haltHandler) {
    this.haltHandler = haltHandler;
    this.background = background;
    starvation = background.workers.createStarvationMeter();
    this.isStopped = isStopped;
    this.nodeTaskCount = nodeTaskCount;
    this.thread =
        new DefaultThreadFactory(WarmUpThreads.qualifyPoolName("state"))
            .newThread(this::runIterations);
    this.ioLoop =
        new ManualIoEventLoop(
            thread, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return tasks.isEmpty() && afterBatchTasks.isEmpty();
          }
        };
    thread.start();
  }

  /**
   * Starts {@code shardCount} state threads, which share their background threads and halt
   * together.
   */
  public static List<NettyEventLoop> startAll(
      int shardCount, int workerCount, Consumer<Throwable> haltHandler) {
    BackgroundThreads background = new BackgroundThreads(workerCount, shardCount);
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicInteger nodeTaskCount = new AtomicInteger();
    return Stream.generate(
            () -> new NettyEventLoop(background, isStopped, nodeTaskCount, haltHandler))
        .limit(shardCount)
        .toList();
  }

  /** Returns the workers that the loops of the node share. */
  public Workers getWorkers() {
    return background.workers;
  }

  @Override
  public void execute(WorkClass workClass, Runnable task) {
    if (!isStopped.get()) {
      tasks.addTask(workClass, task);
      if (!isPaced) {
        ioLoop.wakeup();
      } else if (workClass.compareTo(WorkClass.REMOVAL) <= 0 && !isCurrentThread()) {
        LockSupport.unpark(thread);
      }
    }
  }

  @Override
  public void executeWithNextBatch(Runnable task) {
    tasks.addTask(WorkClass.CONSENSUS, task);
    if (!isPaced) {
      ioLoop.wakeup();
    }
  }

  @Override
  public void executeAfterBatch(Runnable task) {
    assertCurrentThread();
    afterBatchTasks.add(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    assertCurrentThread();
    Future<?> future = ioLoop.schedule(() -> runOrHalt(task), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public <T> void runInBackground(Priority priority, Supplier<T> job, Consumer<T> continuation) {
    assertCurrentThread();
    background.execute(
        priority,
        () ->
            runOrHalt(
                () -> {
                  T result = job.get();
                  execute(priority.workClass, () -> continuation.accept(result));
                }));
  }

  @Override
  public long getBatchingMillis() {
    return isPaced ? pacedBatchingMillis : 0;
  }

  @Override
  public long getConcurrentBatchingMillis() {
    return pacedBatchingMillis;
  }

  /** Sets the busy share of the machine's CPU time. Any thread may call this method. */
  public void setCpuLoad(double cpuLoad) {
    pacedBatchingMillis = computeBatchingMillis(cpuLoad);
  }

  /** Returns 0 for a {@code cpuLoad} that is unknown, which is negative or NaN. */
  static long computeBatchingMillis(double cpuLoad) {
    double fraction =
        (cpuLoad - MIN_BATCHING_CPU_LOAD) / (MAX_BATCHING_CPU_LOAD - MIN_BATCHING_CPU_LOAD);
    return Math.clamp(Math.round(fraction * MAX_BATCHING_MILLIS), 0, MAX_BATCHING_MILLIS);
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void halt(Throwable cause) {
    if (stop()) {
      haltHandler.accept(cause);
    }
  }

  /** Drops the queued tasks, closes all sockets and waits for running jobs. */
  @Override
  public void close() {
    stop();
    try {
      if (!isCurrentThread()) {
        thread.join(CLOSE_TIMEOUT);
      }
      background.close(CLOSE_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  IoEventLoop getIoLoop() {
    return ioLoop;
  }

  /** Runs {@code task} unless the node has stopped, and halts the node if it throws. */
  void runOrHalt(Runnable task) {
    try {
      if (!isStopped.get()) {
        task.run();
      }
    } catch (Throwable e) {
      halt(e);
    }
  }

  private boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  private void assertCurrentThread() {
    assert isCurrentThread()
        : Thread.currentThread().getName() + " has used the loop of " + thread.getName();
  }

  /** Stops the tasks of all shards without waiting. Returns false if they were stopped before. */
  public boolean stop() {
    boolean isFirstCall = isStopped.compareAndSet(false, true);
    tasks.addTask(WorkClass.LIVE, () -> {});
    ioLoop.wakeup();
    return isFirstCall;
  }

  private void runIterations() {
    Runnable iteration = this::runIteration;
    while (!isStopped.get()) {
      runOrHalt(iteration);
    }
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!ioLoop.isTerminated()) {
      ioLoop.runNow();
    }
  }

  private void runIteration() {
    long pacedEndNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                Math.max(MIN_PACED_ITERATION_MILLIS, pacedBatchingMillis));
    if (isPaced) {
      ioLoop.runNow(SLICE_NANOS);
    } else {
      ioLoop.run(0, SLICE_NANOS);
    }
    runForegroundTasks();
    long nowNanos = System.nanoTime();
    long endNanos = nowNanos + (isPaced ? pacedEndNanos - nowNanos : SLICE_NANOS);
    // A finished sync of the log does not wait for the end, so that it is acknowledged.
    while (endNanos - nowNanos > 0 && (isPaced || !tasks.isEmpty())) {
      if (tasks.hasTasksDownTo(WorkClass.REMOVAL)) {
        runForegroundTasks();
      } else if (tasks.isEmpty()) {
        starvation.recordSlice(nowNanos, false);
        LockSupport.parkNanos(endNanos - nowNanos);
      } else {
        runTask(nowNanos);
      }
      nowNanos = System.nanoTime();
    }
    starvation.recordSlice(nowNanos, tasks.hasTasksDownTo(WorkClass.BULK_PULL));
    updatePacing();
  }

  /** Runs tasks while any that is not bulk waits, and flushes. Bulk classes get their shares. */
  private void runForegroundTasks() {
    long startNanos = System.nanoTime();
    long nowNanos = startNanos;
    do {
      nowNanos = runTask(nowNanos);
    } while (tasks.hasTasksDownTo(WorkClass.LIVE) && nowNanos - startNanos < TASK_SLICE_NANOS);
    finishBatch();
  }

  /** Runs the next task, if there is one, and returns the time of its end. */
  private long runTask(long startNanos) {
    ClassQueues.Selection next = tasks.pollTask(startNanos);
    if (next == null) {
      return startNanos;
    }
    runOrHalt(next.task());
    long endNanos = System.nanoTime();
    tasks.chargeTask(next, startNanos, endNanos - startNanos);
    windowTaskCount += next.workClass() == WorkClass.CONSENSUS ? 0 : 1;
    return endNanos;
  }

  private void finishBatch() {
    while (!afterBatchTasks.isEmpty()) {
      runOrHalt(afterBatchTasks.remove());
    }
  }

  private void updatePacing() {
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      int taskCount = nodeTaskCount.addAndGet(windowTaskCount - lastWindowTaskCount);
      lastWindowTaskCount = windowTaskCount;
      int coreCount =
          pacedBatchingMillis > 0
              ? Math.min(PACED_CORE_COUNT, background.coreCount)
              : PACED_CORE_COUNT;
      isPaced =
          taskCount >= PACED_TASKS_PER_WINDOW * coreCount / PACED_CORE_COUNT
              || background.workers.hasBacklog();
      windowStartNanos = nowNanos;
      windowTaskCount = 0;
    }
  }
}
