package io.epochsync.consensus.netty;

import io.epochsync.consensus.runtime.EventLoop.Priority;
import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.consensus.runtime.WorkerPool;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The workers of a node, and its threads for jobs that can block for long. Thread-safe. */
final class BackgroundThreads {
  /** On a full disk, a checkpoint of each shard blocks one further thread. */
  private static final int SPARE_MAINTENANCE_THREADS = 3;

  final WorkerPool workers;
  final int coreCount;

  /** Their jobs take seconds in native code, so only the kernel can make them yield. */
  private final ExecutorService maintenance;

  private final ExecutorService awaitedMaintenance;

  private final ExecutorService logWriter =
      Executors.newSingleThreadExecutor(createFactory("log-write", Thread.NORM_PRIORITY));
  private final ExecutorService logReader =
      Executors.newSingleThreadExecutor(createFactory("log-read", Thread.NORM_PRIORITY));

  BackgroundThreads(int workerCount, int shardCount) {
    coreCount = workerCount;
    workers = new WorkerPool(workerCount, createFactory("worker", Thread.NORM_PRIORITY));
    maintenance =
        Executors.newFixedThreadPool(
            SPARE_MAINTENANCE_THREADS + shardCount,
            createFactory("maintenance", Thread.MIN_PRIORITY));
    awaitedMaintenance =
        Executors.newFixedThreadPool(
            SPARE_MAINTENANCE_THREADS + shardCount, createFactory("awaited", Thread.NORM_PRIORITY));
  }

  void execute(Priority priority, Runnable job) {
    switch (priority) {
      case MAINTENANCE -> maintenance.execute(job);
      case AWAITED_MAINTENANCE -> awaitedMaintenance.execute(job);
      case LOG_WRITE -> logWriter.execute(job);
      case LOG_READ -> logReader.execute(job);
      default -> workers.execute(priority.workClass, job);
    }
  }

  /** Waits for running jobs without interrupting them, because that would close their files. */
  void close(Duration timeout) throws InterruptedException {
    workers.close(timeout);
    for (ExecutorService pool : List.of(maintenance, awaitedMaintenance, logWriter, logReader)) {
      pool.shutdown();
      pool.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private static ThreadFactory createFactory(String name, int threadPriority) {
    return new DefaultThreadFactory(WarmUpThreads.qualifyPoolName(name), true, threadPriority);
  }
}
