package io.epochsync.bench.run;

import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** Applies a workload's faults at their times, each on its own thread. */
final class FaultSchedule {
  private final TargetCluster cluster;
  private final RunClock clock;
  private final Progress progress;
  private final CountDownLatch loadEnded = new CountDownLatch(1);
  private final List<Future<?>> results = new ArrayList<>();

  FaultSchedule(TargetCluster cluster, RunClock clock, Progress progress) {
    this.cluster = cluster;
    this.clock = clock;
    this.progress = progress;
  }

  void scheduleFault(Workload.Fault fault, long stormStartMicros) {
    FutureTask<Workload.Fault> task =
        new FutureTask<>(
            () -> {
              applyFault(fault, stormStartMicros + RunClock.toMicros(fault.atSeconds()));
              return fault;
            });
    results.add(task);
    Thread.ofPlatform().daemon().name("bench-fault").start(task);
  }

  /** Ends the faults that are in force, and cancels those that have not started. */
  void endFaults() throws InterruptedException, ExecutionException {
    loadEnded.countDown();
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void applyFault(Workload.Fault fault, long startMicros)
      throws IOException, InterruptedException {
    if (awaitLoadEnd(startMicros)) {
      return;
    }
    int node = fault.nodeIndex() % cluster.getUrls().size();
    String kind = fault.action() + (fault.resource() == null ? "" : " " + fault.resource());
    String description = kind.toLowerCase(Locale.ROOT) + " of node " + node;
    progress.printLine("fault starts: " + description);
    TargetCluster.ActiveFault active = cluster.startFault(fault, node);
    awaitLoadEnd(startMicros + RunClock.toMicros(fault.durationSeconds()));
    active.endFault();
    progress.printLine("fault ended: " + description);
  }

  private boolean awaitLoadEnd(long deadlineMicros) throws InterruptedException {
    return loadEnded.await(deadlineMicros - clock.getMicros(), TimeUnit.MICROSECONDS);
  }
}
