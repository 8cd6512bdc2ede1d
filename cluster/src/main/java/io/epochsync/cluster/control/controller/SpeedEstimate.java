package io.epochsync.cluster.control.controller;

import io.epochsync.cluster.control.controller.NodeComparison.Sample;
import io.epochsync.cluster.control.state.NodeSpeed;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The speed of one node by one signal. It is constant until a cumulative sum shows that the samples
 * have left it, and then becomes their median. A large loss is thus detected in 2 s, a small one
 * later, and noise never. Durations are in reports. See journal/slow-nodes.md. Not thread-safe.
 */
final class SpeedEstimate {
  /** Samples within this ratio of the speed are noise, and so is a speed within it of 1. */
  private static final double TOLERATED_RATIO = 0.8;

  /** The deficit that lowers the speed is 1, so a stall of up to three reports has no effect. */
  private static final double MAX_DEFICIT_PER_REPORT = 0.25;

  /** A sample of this speed supports a rise from any speed. */
  private static final double RECOVERED_SPEED = 0.9;

  /** In a storm, a node looks faster merely because it has fewer leaders than the others. */
  private static final double BACKLOG_RISE_WEIGHT = 0.125;

  /** A fall within this many recovery times of a rise is a relapse, which doubles that time. */
  private static final int RELAPSE_WINDOW_FACTOR = 4;

  private static final int MAX_RECOVERY_REPORTS = 3_600;
  private static final int MAX_SAMPLE_COUNT = 9;

  private final NodeSpeed.Signal signal;

  /** The latest samples since the deficit and the recovery score were both 0. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private NodeSpeed speed;
  private double deficit;
  private double recoveryScore;
  private int recoveryReports;
  private int remainingRelapseReports;

  SpeedEstimate(NodeSpeed.Signal signal, NodeSpeed reported) {
    this.signal = signal;
    speed = reported.signal() == signal ? reported : NodeSpeed.FULL;
    recoveryReports = getFirstRecoveryReports();
  }

  /** Only the cores of a node without leaders show reliably how fast it would be with them. */
  private int getFirstRecoveryReports() {
    return switch (signal) {
      case CORES -> 20;
      case PAUSES, SYNC, ROUND_TRIP, REQUESTS, WAITING_PUSHES -> 60;
      case PRESSURE -> 120;
    };
  }

  NodeSpeed getSpeed() {
    return speed;
  }

  double getFraction() {
    return speed.permille() / 1e3;
  }

  /** Raises the speed if that is due. A fall waits for {@link #lowerSpeed}. */
  void recordSample(Sample sample, boolean hasClusterBacklog) {
    if (deficit == 0 && recoveryScore == 0) {
      samples.clear();
    } else if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(sample);
    remainingRelapseReports = Math.max(0, remainingRelapseReports - 1);

    double shortfall = TOLERATED_RATIO * getFraction() - sample.speed();
    deficit =
        Math.clamp(deficit + sample.weight() * Math.min(MAX_DEFICIT_PER_REPORT, shortfall), 0, 1);
    boolean supportsRise =
        speed.isReduced()
            && sample.speed()
                >= Math.min(
                    RECOVERED_SPEED,
                    Math.max(NodeSpeeds.MIN_SPEED, getFraction()) / TOLERATED_RATIO);
    double riseWeight = hasClusterBacklog ? BACKLOG_RISE_WEIGHT : 1;
    recoveryScore = Math.max(0, recoveryScore + (supportsRise ? riseWeight : -2));
    if (recoveryScore >= recoveryReports) {
      Sample median = findMedian();
      setSpeed(Math.max(NodeSpeeds.MIN_SPEED, median.speed()), median.reason());
      remainingRelapseReports = RELAPSE_WINDOW_FACTOR * recoveryReports;
    }
  }

  /** Returns the sample to which the speed is due to fall, or null. */
  @Nullable Sample findFall() {
    if (deficit < 1) {
      return null;
    }
    Sample median = findMedian();
    return median.speed() < TOLERATED_RATIO * getFraction() ? median : null;
  }

  void lowerSpeed(double fraction, String reason) {
    if (remainingRelapseReports > 0) {
      recoveryReports = Math.min(MAX_RECOVERY_REPORTS, 2 * recoveryReports);
    } else if (!speed.isReduced()) {
      recoveryReports = getFirstRecoveryReports();
    }
    remainingRelapseReports = 0;
    setSpeed(fraction, reason);
  }

  private void setSpeed(double fraction, String reason) {
    speed =
        fraction >= TOLERATED_RATIO
            ? NodeSpeed.FULL
            : new NodeSpeed((int) Math.round(1_000 * fraction), signal, reason);
    deficit = 0;
    recoveryScore = 0;
  }

  private Sample findMedian() {
    return samples.stream()
        .sorted(Comparator.comparingDouble(Sample::speed))
        .toList()
        .get((samples.size() - 1) / 2);
  }
}
