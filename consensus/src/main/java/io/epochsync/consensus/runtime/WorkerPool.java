package io.epochsync.consensus.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads for all jobs that compute or read the store. They have the priority of the event
 * loops, so no other program starves them, and the pool itself keeps bulk jobs from taking the
 * loops' cores: pages and background jobs get their guaranteed shares and the {@link SpareCores}.
 * Bulk jobs never occupy every thread, and a hung disk leaves one for the class {@code REMOVAL},
 * which does not read the store. Thread-safe.
 */
public final class WorkerPool implements Workers {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerPool.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A share or a spare core becomes available by time alone, so one idle thread polls for it. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** The jobs of a class that may run on its share at once, because one can wait for the disk. */
  private static final int CORES_PER_GUARANTEED_JOB = 2;

  /** The shares are of this part of the cores, because the loops and the kernel need the rest. */
  private static final double GUARANTEED_CORE_FRACTION = 0.5;

  private final int coreCount;
  private final ClassQueues queues;
  private final SpareCores spareCores;
  private final int[] runningCounts = new int[WorkClass.values().length];
  private final List<Thread> threads = new ArrayList<>();

  /** The last one goes first, because its stack and buffers are in the CPU's cache. */
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();

  private @Nullable Worker pollingWorker;
  private boolean isClosed;

  /** Starts the threads for {@code coreCount} cores. */
  public WorkerPool(int coreCount, ThreadFactory threadFactory) {
    this.coreCount = coreCount;
    queues = new ClassQueues(GUARANTEED_CORE_FRACTION * coreCount, System.nanoTime());
    spareCores = new SpareCores(coreCount, System.nanoTime());
    // Bulk writes and other bulk jobs can each take coreCount threads.
    while (threads.size() < 2 * coreCount + 2) {
      threads.add(threadFactory.newThread(() -> new Worker().runJobs()));
    }
    threads.forEach(Thread::start);
  }

  @Override
  public void execute(WorkClass workClass, Runnable job) {
    Thread woken;
    synchronized (this) {
      if (isClosed) {
        throw new RejectedExecutionException("the node has stopped");
      }
      queues.addTask(workClass, job);
      woken = assignIdleWorker();
    }
    LockSupport.unpark(woken);
  }

  @Override
  public StarvationMeter createStarvationMeter() {
    return new StarvationMeter(THREADS::getCurrentThreadCpuTime, this::recordShortage);
  }

  /** Returns whether a page or a background job waits for a thread. */
  public boolean hasBacklog() {
    return queues.hasTasks(WorkClass.BULK_PULL)
        || queues.hasTasks(WorkClass.RESYNC)
        || queues.hasTasks(WorkClass.BACKGROUND);
  }

  /**
   * Drops the waiting jobs. Waits for running ones without interrupting them, because that would
   * close their files.
   */
  public void close(Duration timeout) {
    synchronized (this) {
      isClosed = true;
      queues.clear();
    }
    threads.forEach(LockSupport::unpark);
    long endNanos = System.nanoTime() + timeout.toNanos();
    try {
      for (Thread thread : threads) {
        thread.join(Duration.ofNanos(endNanos - System.nanoTime()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized void recordShortage() {
    spareCores.recordShortage(System.nanoTime(), countYieldingJobs());
  }

  private int countYieldingJobs() {
    return getRunningCount(WorkClass.BULK_PULL)
        + getRunningCount(WorkClass.RESYNC)
        + getRunningCount(WorkClass.BACKGROUND);
  }

  private int getRunningCount(WorkClass workClass) {
    return runningCounts[workClass.ordinal()];
  }

  private boolean hasThread(WorkClass workClass) {
    int otherCount = Arrays.stream(runningCounts).sum() - getRunningCount(WorkClass.REMOVAL);
    boolean isUnreserved = otherCount < threads.size() - 1;
    return switch (workClass) {
      case REMOVAL -> getRunningCount(workClass) < coreCount;
      case CONSENSUS, LIVE -> isUnreserved;
      case BULK_PUSH -> isUnreserved && getRunningCount(workClass) < coreCount;
      case BULK_PULL, RESYNC, BACKGROUND -> isUnreserved && countYieldingJobs() < coreCount;
    };
  }

  private boolean mayUseShare(WorkClass workClass) {
    return hasThread(workClass)
        && getRunningCount(workClass) < Math.ceilDiv(coreCount, CORES_PER_GUARANTEED_JOB);
  }

  /** Admission limits the bulk writes, whose jobs hold its window while they wait. */
  private boolean mayUseSpareTime(WorkClass workClass, long nowNanos) {
    return hasThread(workClass)
        && (workClass.compareTo(WorkClass.BULK_PUSH) <= 0
            || countYieldingJobs() < spareCores.getCount(nowNanos));
  }

  private ClassQueues.@Nullable Selection takeJob() {
    long nowNanos = System.nanoTime();
    ClassQueues.Selection job =
        queues.pollTask(
            nowNanos, this::mayUseShare, workClass -> mayUseSpareTime(workClass, nowNanos));
    if (job != null) {
      runningCounts[job.workClass().ordinal()]++;
    }
    return job;
  }

  /** Returns the thread to wake, which has got a job or must poll for one, or null. */
  private @Nullable Thread assignIdleWorker() {
    Worker worker = idleWorkers.peek();
    if (worker == null || queues.isEmpty()) {
      return null;
    }
    worker.job = takeJob();
    if (worker.job != null) {
      idleWorkers.pop();
    } else if (pollingWorker == null) {
      pollingWorker = worker;
    } else {
      return null;
    }
    return worker.thread;
  }

  private final class Worker {
    private final Thread thread = Thread.currentThread();

    /** Guarded by the pool. */
    private ClassQueues.@Nullable Selection job;

    void runJobs() {
      for (boolean isOpen = true; isOpen; ) {
        isOpen = runNextJob();
      }
    }

    /** The job is local to this method, so that an idle thread retains none of its data. */
    private boolean runNextJob() {
      ClassQueues.Selection next = awaitJob();
      if (next == null) {
        return false;
      }
      long startNanos = System.nanoTime();
      long startCpuNanos = readCpuNanos(next);
      try {
        next.task().run();
      } catch (RuntimeException | Error e) {
        LOGGER.error("A job of the class {} failed.", next.workClass(), e);
      }
      long cpuNanos = readCpuNanos(next) - startCpuNanos;
      synchronized (WorkerPool.this) {
        queues.chargeTask(next, startNanos, cpuNanos);
        runningCounts[next.workClass().ordinal()]--;
        job = null;
      }
      return true;
    }

    private static long readCpuNanos(ClassQueues.Selection job) {
      return job.isGuaranteed() ? THREADS.getCurrentThreadCpuTime() : 0;
    }

    /** Returns null when the pool is closed. */
    private ClassQueues.@Nullable Selection awaitJob() {
      while (true) {
        ClassQueues.Selection next;
        Thread woken = null;
        boolean isPolling;
        synchronized (WorkerPool.this) {
          if (isClosed) {
            return null;
          }
          if (job == null) {
            idleWorkers.remove(this);
            job = takeJob();
          }
          next = job;
          if (equals(pollingWorker)) {
            pollingWorker = null;
          }
          isPolling = next == null && pollingWorker == null && !queues.isEmpty();
          if (isPolling) {
            pollingWorker = this;
          }
          if (next == null) {
            idleWorkers.push(this);
          } else {
            woken = assignIdleWorker();
          }
        }
        LockSupport.unpark(woken);
        if (next != null) {
          return next;
        }
        LockSupport.parkNanos(isPolling ? POLL_NANOS : Long.MAX_VALUE);
      }
    }
  }
}
