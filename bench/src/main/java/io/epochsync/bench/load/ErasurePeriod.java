package io.epochsync.bench.load;

import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.net.RunClock;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Violation;
import io.epochsync.bench.workload.Workload;
import java.util.concurrent.Semaphore;

/**
 * The time from the first measured purge until every purge is erased. Any thread may call {@link
 * #finishOperation}; one thread calls the other methods.
 */
final class ErasurePeriod {
  private static final long POLL_INTERVAL_MICROS = 1_000_000;
  private static final long TIMEOUT_SECONDS = 3_600;

  private final LoadContext context;
  private final Administrator administrator;
  private final Semaphore finishedPurges = new Semaphore(0);
  private int purgeCount;
  private long startMicros = Long.MAX_VALUE;
  private long endMicros = Long.MIN_VALUE;

  ErasurePeriod(LoadContext context, Administrator administrator) {
    this.context = context;
    this.administrator = administrator;
  }

  void addOperation(AccessOperation operation, long dueMicros) {
    if (operation.action() == Workload.AccessAction.PURGE) {
      purgeCount++;
      startMicros = Math.min(startMicros, dueMicros);
    }
  }

  void finishOperation(AccessOperation operation) {
    if (operation.action() == Workload.AccessAction.PURGE) {
      finishedPurges.release();
    }
  }

  /** Without measured purges, the period starts now and covers those of the backlog. */
  void awaitErasure(GeneratorMesh mesh) throws InterruptedException {
    finishedPurges.acquire(purgeCount);
    // The minimum over all processes. The exchange also waits for their purges.
    startMicros = -mesh.findMaximum(-Math.min(startMicros, context.clock.getMicros()));
    if (mesh.getShard().index() == 0) {
      context.tasks.runTask(this::runSweep);
    }
    endMicros = mesh.findMaximum(context.clock.getMicros());
    context.tally.recordValue(Metrics.ERASURE, endMicros - startMicros);
  }

  /** Records nothing unless {@link #awaitErasure} has returned. */
  void recordLiveWrite(long dueMicros, long answeredMicros) {
    if (dueMicros <= endMicros) {
      context.tally.recordValue(
          dueMicros < startMicros
              ? Metrics.LIVE_WRITE_BEFORE_ERASURE
              : Metrics.LIVE_WRITE_DURING_ERASURE,
          answeredMicros - dueMicros);
    }
  }

  private void runSweep() {
    administrator.startSweep();
    while (!administrator.areAllPurgesErased()) {
      if (context.clock.getMicros() - startMicros > RunClock.toMicros(TIMEOUT_SECONDS)) {
        throw new ViolationException(
            Violation.TIMEOUT, "the purges were not erased within " + TIMEOUT_SECONDS + " s");
      }
      context.clock.sleepMicros(POLL_INTERVAL_MICROS);
    }
  }
}
