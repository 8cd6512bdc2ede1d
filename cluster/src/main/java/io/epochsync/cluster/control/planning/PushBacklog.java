package io.epochsync.cluster.control.planning;

import io.epochsync.cluster.control.state.NodeReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;

/** The bulk pushes that wait on one node, and the rate at which they start. Not thread-safe. */
final class PushBacklog {
  /** The time in which the waiting pushes of a partition reach its new leader. */
  private static final long REDIRECTION_MILLIS = 1_000;

  /** The time until a planned transfer has run. */
  private static final long TRANSFER_MILLIS = 1_000;

  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 10;

  /** That of a typical saturated machine. */
  private static final double NOMINAL_PUSHES_PER_CORE_SECOND = 75;

  /** A stall or an arrival lowers the measured rate for seconds, so the nominal one has a part. */
  private static final double MEASURED_RATE_WEIGHT = 0.65;

  /** Fewer waiting pushes are no backlog, and their count shows no rate. */
  private static final int MIN_BACKLOG_PUSHES_PER_CORE = 12;

  private record Sample(long timeMillis, int pushCount) {}

  /** The latest ones since the backlog last grew, or the node's leaders last changed. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private NodeReport report;
  private long settlingEndMillis;

  /** That of the latest backlog. */
  private OptionalDouble measuredPushesPerSecond = OptionalDouble.empty();

  PushBacklog(NodeReport report) {
    this.report = report;
  }

  /** A report counts once, although a late successor leaves it the latest for several rounds. */
  @SuppressWarnings("ReferenceEquality")
  void recordReport(NodeReport latest, long nowMillis) {
    if (latest == report) {
      return;
    }
    if (latest.countPartitionLeaders() != report.countPartitionLeaders()) {
      settlingEndMillis = Math.max(settlingEndMillis, nowMillis + REDIRECTION_MILLIS);
    }
    report = latest;
    boolean hasGrown = !samples.isEmpty() && getPushCount() > samples.getFirst().pushCount;
    if (nowMillis < settlingEndMillis || (hasGrown && !isEmpty())) {
      samples.clear();
    } else if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(new Sample(nowMillis, getPushCount()));
    if (isSettled() && !isEmpty()) {
      Sample first = samples.getFirst();
      measuredPushesPerSecond =
          OptionalDouble.of(
              1e3 * (first.pushCount - getPushCount()) / Math.max(1, nowMillis - first.timeMillis));
    }
  }

  void recordTransfer(long nowMillis) {
    settlingEndMillis = nowMillis + TRANSFER_MILLIS + REDIRECTION_MILLIS;
    samples.clear();
  }

  /** Returns whether the backlog has stopped growing, and no transfer is changing it. */
  boolean isSettled() {
    return samples.size() >= MIN_SAMPLE_COUNT;
  }

  private boolean isEmpty() {
    return getPushCount() < MIN_BACKLOG_PUSHES_PER_CORE * getCoreCount();
  }

  /** Returns the mean number of waiting pushes of a partition that the node leads. */
  double getPartitionPushCount() {
    return (double) getPushCount() / Math.max(1, report.countPartitionLeaders());
  }

  /** Returns the time that the backlog needs with {@code extraCount} more pushes. */
  double estimateSeconds(double extraCount) {
    double nominalRate = NOMINAL_PUSHES_PER_CORE_SECOND * getCoreCount();
    return (getPushCount() + extraCount)
        / (MEASURED_RATE_WEIGHT * measuredPushesPerSecond.orElse(nominalRate)
            + (1 - MEASURED_RATE_WEIGHT) * nominalRate);
  }

  private int getPushCount() {
    return report.pressure().waitingPushCount();
  }

  private int getCoreCount() {
    return Math.max(1, report.pressure().cpu().coreCount());
  }
}
