package io.epochsync.cluster.control;

import io.epochsync.cluster.control.state.NodePressure;
import io.epochsync.cluster.runtime.CpuUsage;
import io.epochsync.consensus.RaftHost;
import java.util.List;
import java.util.function.Supplier;

/** Turns a node's counters into rates between two heartbeats. Runs on the main shard's loop. */
final class PressureMeter {
  private record Sample(long timeMillis, RaftHost.LogStatus log, long loadCounter) {}

  private final Supplier<CpuUsage> cpuUsage;
  private final Supplier<RaftHost.LogStatus> logStatus;
  private Sample last;

  PressureMeter(
      Supplier<CpuUsage> cpuUsage, Supplier<RaftHost.LogStatus> logStatus, long nowMillis) {
    this.cpuUsage = cpuUsage;
    this.logStatus = logStatus;
    last = new Sample(nowMillis, logStatus.get(), 0);
  }

  /**
   * The counter of {@code load} is the sum over the running replicas, so it falls when one stops.
   */
  NodePressure measurePressure(
      JoinedShard.ShardLoad load, List<NodePressure.RoundTrip> roundTrips, long nowMillis) {
    Sample first = last;
    last = new Sample(nowMillis, logStatus.get(), load.counter());
    long syncCount = last.log.syncCount() - first.log.syncCount();
    List<Long> latencies = load.requestLatencies();
    return new NodePressure(
        cpuUsage.get(),
        syncCount == 0 ? 0 : 1_000 * (last.log.syncMillis() - first.log.syncMillis()) / syncCount,
        latencies.stream().sorted().skip(latencies.size() / 2).findFirst().orElse(0L),
        1_000
            * Math.max(0, last.loadCounter - first.loadCounter)
            / Math.max(1, last.timeMillis - first.timeMillis),
        load.waitingPushCount(),
        roundTrips);
  }
}
