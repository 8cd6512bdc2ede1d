package io.epochsync.cluster.control;

import io.epochsync.cluster.runtime.CpuUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A fluid model of the pushes of the full-size storm, on the production control plane. A node
 * spends on pushes the cores that its live load leaves. The pushes that wait at a former leader
 * reconnect to the new one. The constants are from journal/storm-with-node-speeds.md.
 */
final class PushStorm {
  static final int NODE_COUNT = 12;
  static final int PARTITION_COUNT = 64;

  private static final long STEP_MILLIS = 100;
  private static final long TIMEOUT_MILLIS = 90_000;
  private static final long ARRIVAL_MILLIS = 2_500;
  private static final long REDIRECTION_MILLIS = 1_000;
  private static final long FAILOVER_MILLIS = 4_000;
  private static final double MEAN_PUSHES_PER_PARTITION = 660;
  private static final double USUAL_CORES = 2.9;
  private static final double LIVE_CORES_PER_LEADER = 0.15;
  private static final double LIVE_CORES_AS_FOLLOWER = 0.3;
  private static final double SECONDS_PER_PUSH = 0.0055;
  private static final double SECONDS_PER_HANDSHAKE = 0.0017;

  final TestCluster cluster;
  private final SplittableRandom random;
  private final double[] speeds = new double[NODE_COUNT];
  private final double[] reportedSpeeds = new double[NODE_COUNT];
  private final double[] noiseFactors = new double[NODE_COUNT];
  private final double[] handshakeSeconds = new double[NODE_COUNT];
  private final double[] totalCounts = new double[PARTITION_COUNT];
  private final double[] waitingCounts = new double[PARTITION_COUNT];
  private final int[] leaders = new int[PARTITION_COUNT];
  private final List<Reconnection> reconnections = new ArrayList<>();
  private long nowMillis;
  private int leaderChangeCount;

  private record Reconnection(int partition, double pushCount, long dueMillis) {}

  PushStorm(long seed) {
    cluster = new TestCluster(seed, NODE_COUNT, 3, PARTITION_COUNT, 3).formCluster();
    random = new SplittableRandom(seed);
    Arrays.fill(speeds, 1);
    Arrays.fill(reportedSpeeds, 1);
    Arrays.setAll(totalCounts, _ -> MEAN_PUSHES_PER_PARTITION * random.nextGaussian(1, 0.1));
    cluster.runFor(15_000);
    Arrays.setAll(leaders, partition -> cluster.findLeader(partition).orElseThrow().getId());
  }

  /** The node's CPU signals show {@code reportedSpeed}. */
  void setSpeed(int node, double speed, double reportedSpeed) {
    speeds[node] = speed;
    reportedSpeeds[node] = reportedSpeed;
  }

  void setPushCount(int partition, double count) {
    totalCounts[partition] = count;
  }

  void killNode(int node) {
    speeds[node] = 0;
    cluster.getNode(node).killProcess();
  }

  int getLeaderChangeCount() {
    return leaderChangeCount;
  }

  int countLeaders(int node) {
    return listPartitions(node).length;
  }

  void runUntil(long endMillis) {
    while (nowMillis < endMillis) {
      runStep();
    }
  }

  /** Returns the time at which the last push has ended. */
  long runToEnd() {
    while (nowMillis < TIMEOUT_MILLIS && hasBacklog()) {
      runStep();
    }
    return nowMillis;
  }

  private boolean hasBacklog() {
    return nowMillis < ARRIVAL_MILLIS
        || !reconnections.isEmpty()
        || Arrays.stream(waitingCounts).sum() > 0;
  }

  private void runStep() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      if (nowMillis < ARRIVAL_MILLIS) {
        waitingCounts[partition] += totalCounts[partition] * STEP_MILLIS / ARRIVAL_MILLIS;
      }
      followLeader(partition);
    }
    for (Reconnection reconnection : List.copyOf(reconnections)) {
      if (reconnection.dueMillis <= nowMillis) {
        reconnections.remove(reconnection);
        waitingCounts[reconnection.partition] += reconnection.pushCount;
        handshakeSeconds[leaders[reconnection.partition]] +=
            reconnection.pushCount * SECONDS_PER_HANDSHAKE;
      }
    }
    IntStream.range(0, NODE_COUNT).forEach(this::servePushes);
    cluster.runFor(STEP_MILLIS);
    nowMillis += STEP_MILLIS;
  }

  private void followLeader(int partition) {
    int previous = leaders[partition];
    leaders[partition] = cluster.findLeader(partition).map(TestNode::getId).orElse(previous);
    leaderChangeCount += leaders[partition] == previous ? 0 : 1;
    if (waitingCounts[partition] > 0 && (leaders[partition] != previous || speeds[previous] == 0)) {
      long delayMillis = speeds[previous] == 0 ? FAILOVER_MILLIS : REDIRECTION_MILLIS;
      reconnections.add(
          new Reconnection(partition, waitingCounts[partition], nowMillis + delayMillis));
      waitingCounts[partition] = 0;
    }
  }

  private void servePushes(int node) {
    int[] partitions = listPartitions(node);
    if (nowMillis % 1_000 == 0) {
      noiseFactors[node] = random.nextDouble(0.85, 1.15);
    }
    double noise = noiseFactors[node];
    double freeCores =
        USUAL_CORES * speeds[node] * noise
            - LIVE_CORES_AS_FOLLOWER
            - LIVE_CORES_PER_LEADER * partitions.length;
    double seconds = Math.max(0, freeCores) * STEP_MILLIS / 1e3;
    double pushSeconds = Math.max(0, seconds - handshakeSeconds[node]);
    handshakeSeconds[node] -= seconds - pushSeconds;
    double count = Arrays.stream(partitions).mapToDouble(index -> waitingCounts[index]).sum();
    double remainingCount = Math.max(0, count - pushSeconds / SECONDS_PER_PUSH);
    for (int partition : partitions) {
      waitingCounts[partition] *= remainingCount / Math.max(1, count);
    }

    TestNode testNode = cluster.getNode(node);
    testNode.setWaitingPushCount((int) remainingCount);
    testNode.setBulkLoad(hasBacklog());
    int millicores = (int) (1e3 * USUAL_CORES * reportedSpeeds[node] * noise);
    testNode.setCpuUsage(new CpuUsage(900, 4, millicores, true, 50, 50_000));
  }

  private int[] listPartitions(int node) {
    return IntStream.range(0, PARTITION_COUNT).filter(index -> leaders[index] == node).toArray();
  }
}
