package io.epochsync.consensus.netty;

import io.epochsync.consensus.runtime.EventLoop.Priority;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The background threads of a node's {@link NettyEventLoop}s. Thread-safe. */
final class WorkerPools {
  /** On a full disk, a checkpoint of each shard blocks one further thread. */
  private static final int SPARE_MAINTENANCE_THREADS = 3;

  private final ThreadPoolExecutor workers;

  /**
   * Writes, and all entries of a partition, wait for these jobs. On a saturated machine, a
   * low-priority thread would take hundreds of milliseconds to finish its page and start them.
   */
  private final ExecutorService urgentWorkers;

  private final ExecutorService maintenance;
  private final ExecutorService logWriter = createPool("log-write", 1);
  private final ExecutorService logReader = createPool("log-read", 1);
  private final RankedJobs urgentJobs = new RankedJobs(System::nanoTime);
  private final RankedJobs workerJobs = new RankedJobs(System::nanoTime);

  WorkerPools(int workerCount, int shardCount) {
    urgentWorkers = createRankedPool("urgent-worker", workerCount, Thread.NORM_PRIORITY);
    maintenance =
        Executors.newFixedThreadPool(
            SPARE_MAINTENANCE_THREADS + shardCount,
            new DefaultThreadFactory(
                WarmUpThreads.qualifyPoolName("maintenance"), true, Thread.MIN_PRIORITY));
    workers = createRankedPool("worker", workerCount, Thread.MIN_PRIORITY);
  }

  void execute(Priority priority, Runnable job) {
    switch (priority) {
      case URGENT, BULK_WRITE, LIVE_READ ->
          submitJob(urgentWorkers, urgentJobs, job, priority != Priority.URGENT);
      case READ, BULK_READ -> submitJob(workers, workerJobs, job, priority == Priority.BULK_READ);
      case MAINTENANCE -> maintenance.execute(job);
      case LOG_WRITE -> logWriter.execute(job);
      case LOG_READ -> logReader.execute(job);
    }
  }

  /** Returns whether a CPU-heavy job waits for a thread. */
  boolean hasBacklog() {
    return !workers.getQueue().isEmpty();
  }

  /** Waits for running jobs without interrupting them, because that would close their files. */
  void close(Duration timeout) throws InterruptedException {
    for (ExecutorService pool :
        List.of(urgentWorkers, workers, maintenance, logWriter, logReader)) {
      pool.shutdown();
      pool.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** The thread that runs the pool's task decides which of {@code jobs} is next. */
  private static void submitJob(
      ExecutorService pool, RankedJobs jobs, Runnable job, boolean isBulk) {
    jobs.addJob(job, isBulk);
    pool.execute(() -> jobs.takeJob().run());
  }

  private static ThreadPoolExecutor createRankedPool(
      String name, int threadCount, int threadPriority) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        new DefaultThreadFactory(WarmUpThreads.qualifyPoolName(name), true, threadPriority));
  }

  private static ExecutorService createPool(String name, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, new DefaultThreadFactory(WarmUpThreads.qualifyPoolName(name), true));
  }
}
