package io.epochsync.consensus.simulated;

import io.epochsync.consensus.runtime.ClassQueues;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One shard's loop in a simulated process. The main loop also has the background threads, and its
 * faults apply to all loops. A call from another loop fails the test, unless any thread may make
 * it. Loop tasks take no time, but are selected as in production and charged a random cost. A
 * background job runs at one random instant and its continuation at a later one. Jobs of the two
 * log threads keep their order; all other jobs overtake each other.
 */
public final class SimulatedEventLoop implements EventLoop {
  private static final double SLOW_JOB_PROBABILITY = 0.03;
  private static final int SLOW_JOB_FACTOR = 30;

  /** A loop sometimes waits for a core while the other shards continue. */
  private static final double PREEMPTION_PROBABILITY = 0.005;

  private static final int MAX_PREEMPTION_MICROS = 5_000;
  private static final int MAX_TASK_NANOS = 100_000;

  private final SimulatedEventLoop main;
  private final List<SimulatedEventLoop> shardLoops = new ArrayList<>();
  private final Scheduler scheduler;
  private final SimulatedClock clock;
  private final Consumer<Throwable> haltHandler;
  private final SplittableRandom timingRandom;
  private final SplittableRandom processRandom;
  private final ClassQueues tasks = new ClassQueues(1, 0);
  private final Queue<Runnable> delayedTasks = new ArrayDeque<>();
  private final Map<Priority, JobQueue> jobQueues = new EnumMap<>(Priority.class);
  private int taskCount;
  private long bulkDelayMicros;
  private long batchingMillis;
  private boolean isBatchScheduled;
  private long stallEndMicros;
  private boolean isPaused;
  private boolean isTerminated;

  SimulatedEventLoop(
      Scheduler scheduler, SimulatedClock clock, Consumer<Throwable> haltHandler, int shardCount) {
    this(null, scheduler, clock, haltHandler);
    while (shardLoops.size() < shardCount) {
      new SimulatedEventLoop(this, scheduler, clock, haltHandler);
    }
  }

  private SimulatedEventLoop(
      SimulatedEventLoop mainLoop,
      Scheduler scheduler,
      SimulatedClock clock,
      Consumer<Throwable> haltHandler) {
    main = mainLoop == null ? this : mainLoop;
    main.shardLoops.add(this);
    this.scheduler = scheduler;
    this.clock = clock;
    this.haltHandler = haltHandler;
    timingRandom = scheduler.createRandom();
    processRandom = scheduler.createRandom();
    for (Priority priority : Priority.values()) {
      jobQueues.put(
          priority, new JobQueue(priority == Priority.LOG_WRITE || priority == Priority.LOG_READ));
    }
    // The two differ only in niceness, which is not simulated.
    jobQueues.put(Priority.AWAITED_MAINTENANCE, jobQueues.get(Priority.MAINTENANCE));
  }

  @Override
  public void execute(WorkClass workClass, Runnable task) {
    if (workClass.compareTo(WorkClass.BULK_PULL) < 0
        || (main.bulkDelayMicros == 0 && delayedTasks.isEmpty())) {
      queueTask(workClass, task);
    } else {
      delayedTasks.add(() -> queueTask(workClass, task));
      scheduler.scheduleMicros(
          timingRandom.nextLong(main.bulkDelayMicros + 1), () -> delayedTasks.remove().run());
    }
  }

  @Override
  public void executeAfterBatch(Runnable task) {
    checkOwnership();
    execute(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    checkOwnership();
    ScheduledTask timer = new ScheduledTask(clock.getMonotonicMillis() + delayMillis, task);
    timer.scheduleWakeup();
    return timer;
  }

  @Override
  public <T> void runInBackground(Priority priority, Supplier<T> job, Consumer<T> continuation) {
    checkOwnership();
    main.jobQueues
        .get(priority)
        .submitJob(
            continuationTask -> queueTask(priority.workClass, continuationTask),
            () -> {
              T result = job.get();
              return () -> continuation.accept(result);
            });
  }

  @Override
  public long getBatchingMillis() {
    return main.batchingMillis;
  }

  public void setBatchingMillis(long millis) {
    batchingMillis = millis;
  }

  @Override
  public long getMonotonicMillis() {
    return clock.getMonotonicMillis();
  }

  @Override
  public long getWallMillis() {
    return clock.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    checkOwnership();
    return processRandom;
  }

  @Override
  public void halt(Throwable cause) {
    if (!main.isTerminated) {
      main.terminate();
      haltHandler.accept(cause);
    }
  }

  /** Returns the loops of all shards of the process, the main one first. */
  public List<EventLoop> getShardLoops() {
    return List.copyOf(main.shardLoops);
  }

  /** Lets this loop start no batch of tasks for {@code millis}, while the other shards continue. */
  public void stallFor(long millis) {
    stallEndMicros = scheduler.getTimeMicros() + 1_000 * millis;
  }

  /** Stops all threads, as SIGSTOP does. Frames and timers queue up. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    shardLoops.forEach(SimulatedEventLoop::scheduleBatch);
    jobQueues.values().forEach(JobQueue::scheduleDueSteps);
  }

  public boolean isPaused() {
    return isPaused;
  }

  public boolean isTerminated() {
    return isTerminated;
  }

  /** Sets the usual upper bound of a job's duration. With {@code LOG_WRITE} it slows the disk. */
  public void setJobDurationMicros(Priority priority, long durationMicros) {
    jobQueues.get(priority).durationMicros = durationMicros;
  }

  /** Makes each write of the log take {@code delayMillis} longer, as a slow disk does. */
  public void setSyncDelayMillis(long delayMillis) {
    jobQueues.get(Priority.LOG_WRITE).delayMicros = 1_000 * delayMillis;
  }

  /** Delays each task below {@code BULK_PUSH} by up to {@code delayMicros}, in their order. */
  public void setBulkDelayMicros(long delayMicros) {
    bulkDelayMicros = delayMicros;
  }

  /** Stops or restarts the threads of {@code priority}, so that a test can force a race. */
  public void setJobsSuspended(Priority priority, boolean isSuspended) {
    jobQueues.get(priority).isSuspended = isSuspended;
    jobQueues.get(priority).scheduleDueSteps();
  }

  /** Suspends or resumes the builds of polls and catch-ups. */
  public void setPageBuildsSuspended(boolean isSuspended) {
    setJobsSuspended(Priority.LIVE_READ, isSuspended);
    setJobsSuspended(Priority.READ, isSuspended);
  }

  void terminate() {
    isTerminated = true;
    shardLoops.forEach(loop -> loop.tasks.clear());
  }

  private void checkOwnership() {
    SimulatedEventLoop current = scheduler.runningLoop;
    if (current != null && current != this && current.main == main) {
      scheduler.reportFailure(
          new AssertionError(
              "shard "
                  + main.shardLoops.indexOf(current)
                  + " has used the loop of shard "
                  + main.shardLoops.indexOf(this)));
    }
  }

  private void queueTask(WorkClass workClass, Runnable task) {
    if (!main.isTerminated) {
      tasks.addTask(workClass, task);
      taskCount++;
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    if (!isBatchScheduled && !main.isPaused && !tasks.isEmpty()) {
      isBatchScheduled = true;
      boolean isPreempted =
          main.shardLoops.size() > 1 && timingRandom.nextDouble() < PREEMPTION_PROBABILITY;
      scheduler.scheduleMicros(
          Math.max(0, stallEndMicros - scheduler.getTimeMicros())
              + timingRandom.nextLong(1, isPreempted ? MAX_PREEMPTION_MICROS : 40),
          this::runBatch);
    }
  }

  private void runBatch() {
    scheduler.runningLoop = this;
    long nowNanos = 1_000 * scheduler.getTimeMicros();
    for (int count = taskCount; count > 0 && !main.isPaused && !main.isTerminated; count--) {
      ClassQueues.Selection next = tasks.pollTask(nowNanos);
      taskCount--;
      tasks.chargeTask(next, nowNanos, timingRandom.nextLong(MAX_TASK_NANOS));
      runOrHalt(next.task());
    }
    scheduler.runningLoop = null;
    isBatchScheduled = false;
    scheduleBatch();
  }

  private void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      halt(failure);
    }
  }

  private final class ScheduledTask implements Timer {
    private final long deadlineMillis;
    private Runnable task;

    ScheduledTask(long deadlineMillis, Runnable task) {
      this.deadlineMillis = deadlineMillis;
      this.task = task;
    }

    @Override
    public void cancel() {
      checkOwnership();
      task = null;
    }

    void scheduleWakeup() {
      scheduler.scheduleMicros(
          clock.convertToTrueMicros(deadlineMillis - clock.getMonotonicMillis()),
          () -> {
            if (task != null) {
              execute(this::runIfDue);
            }
          });
    }

    private void runIfDue() {
      if (clock.getMonotonicMillis() < deadlineMillis) {
        // The clock's rate fell after the wakeup was scheduled.
        scheduleWakeup();
      } else if (task != null) {
        task.run();
      }
    }
  }

  private final class JobQueue {
    private final boolean isSingleThread;
    private final Queue<Runnable> dueSteps = new ArrayDeque<>();
    private long durationMicros = 1000;
    private long delayMicros;
    private long lastEndMicros;
    private boolean isSuspended;

    JobQueue(boolean isSingleThread) {
      this.isSingleThread = isSingleThread;
    }

    void submitJob(Executor caller, Supplier<Runnable> job) {
      long nowMicros = scheduler.getTimeMicros();
      long waitMicros = isSingleThread ? Math.max(0, lastEndMicros - nowMicros) : 0;
      long runDelayMicros = waitMicros + delayMicros + drawStepMicros();
      long endDelayMicros = runDelayMicros + drawStepMicros();
      lastEndMicros = nowMicros + endDelayMicros;
      Runnable[] continuation = new Runnable[1];
      scheduleStep(runDelayMicros, () -> continuation[0] = job.get());
      scheduleStep(endDelayMicros, () -> caller.execute(continuation[0]));
    }

    void scheduleDueSteps() {
      scheduler.scheduleMicros(timingRandom.nextLong(1, 40), this::runDueSteps);
    }

    private long drawStepMicros() {
      int factor = timingRandom.nextDouble() < SLOW_JOB_PROBABILITY ? SLOW_JOB_FACTOR : 1;
      return 1 + timingRandom.nextLong(1 + factor * durationMicros / 2);
    }

    private void scheduleStep(long stepDelayMicros, Runnable step) {
      scheduler.scheduleMicros(
          stepDelayMicros,
          () -> {
            dueSteps.add(step);
            runDueSteps();
          });
    }

    private void runDueSteps() {
      while (!dueSteps.isEmpty() && !isSuspended && !isPaused && !isTerminated) {
        runOrHalt(dueSteps.remove());
      }
    }
  }
}
