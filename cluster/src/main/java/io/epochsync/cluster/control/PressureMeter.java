package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.consensus.RaftHost;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Averages a node's counters over its last heartbeats. Runs on the main shard's loop. */
final class PressureMeter {
  private static final int SAMPLE_COUNT = 6;

  private record Sample(
      long timeMillis, int cpuPermille, RaftHost.LogStatus log, long loadCounter) {}

  private final IntSupplier cpuPressurePermille;
  private final Supplier<RaftHost.LogStatus> logStatus;
  private final Deque<Sample> samples = new ArrayDeque<>();

  PressureMeter(IntSupplier cpuPressurePermille, Supplier<RaftHost.LogStatus> logStatus) {
    this.cpuPressurePermille = cpuPressurePermille;
    this.logStatus = logStatus;
  }

  /** {@code loadCounter} is the sum over the running replicas, so it falls when one stops. */
  NodePressure measurePressure(long loadCounter, long nowMillis) {
    if (samples.size() == SAMPLE_COUNT) {
      samples.removeFirst();
    }
    Sample last =
        new Sample(nowMillis, cpuPressurePermille.getAsInt(), logStatus.get(), loadCounter);
    samples.addLast(last);
    Sample first = samples.getFirst();
    long syncCount = last.log.syncCount() - first.log.syncCount();
    return new NodePressure(
        samples.stream().mapToLong(Sample::cpuPermille).sum() / samples.size(),
        syncCount == 0 ? 0 : 1_000 * (last.log.syncMillis() - first.log.syncMillis()) / syncCount,
        1_000
            * Math.max(0, last.loadCounter - first.loadCounter)
            / Math.max(1, last.timeMillis - first.timeMillis));
  }
}
