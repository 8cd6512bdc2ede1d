package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;

/**
 * Counts the frames and bytes of a cluster's formation, of its idle time, of reassignments, of a
 * restart and of the loss of ten nodes. {@code -Dgrowth.baseNodeCount} and {@code
 * -Dgrowth.nodeCount} set the two sizes. They must be multiples of 3, or a node has up to eight
 * peers instead of four.
 */
final class NodeGrowthTest {
  private static final int SMALL_NODE_COUNT = Integer.getInteger("growth.baseNodeCount", 30);
  private static final int LARGE_NODE_COUNT = Integer.getInteger("growth.nodeCount", 90);
  private static final double MAX_GROWTH = 1.2;
  private static final int REASSIGNMENT_COUNT = 40;
  private static final int KILLED_NODE_COUNT = 10;
  private static final int PARTITIONS_PER_NODE = 2;

  /** A multiple of every periodic interval of a small cluster. */
  private static final long WINDOW_MILLIS = 3_000;

  /**
   * In a second, each of four peers gets five keepalives, a probe and an answer. The rest is the
   * controller's.
   */
  private static final long MAX_IDLE_FRAMES_PER_NODE = 40 * WINDOW_MILLIS / 1_000;

  private static final long MAX_IDLE_FRAMES_WITH_EIGHT_PEERS =
      MAX_IDLE_FRAMES_PER_NODE + 4 * 7 * WINDOW_MILLIS / 1_000;

  /** The controller's leader also answers up to 400 heartbeats in a second. */
  private static final long MAX_IDLE_FRAMES_OF_BUSIEST_NODE = 500 * WINDOW_MILLIS / 1_000;

  private static final long RECOVERY_MILLIS = 10_000;

  /** What the nodes have sent in one period. */
  private record Traffic(double framesPerNode, double bytesPerNode, long framesOfBusiestNode) {}

  /**
   * @param restartLinkCount the pairs of nodes that exchange a frame only because one node restarts
   */
  private record Costs(
      Traffic formation,
      Traffic idle,
      double framesPerReassignment,
      int restartLinkCount,
      Traffic loss) {}

  @Test
  void costsDoNotGrowWithTheCluster(TestReporter reporter) {
    Costs small = new Measurement(SMALL_NODE_COUNT, PARTITIONS_PER_NODE).measureCosts();
    Costs large = new Measurement(LARGE_NODE_COUNT, PARTITIONS_PER_NODE).measureCosts();

    String description = small + ", " + large;
    reporter.publishEntry(description);

    assertThat(large.idle.framesPerNode).as(description).isLessThan(MAX_IDLE_FRAMES_PER_NODE);
    assertThat(large.idle.framesOfBusiestNode)
        .as(description)
        .isLessThan(MAX_IDLE_FRAMES_OF_BUSIEST_NODE);
    assertBoundedGrowth(small.idle, large.idle, MAX_GROWTH);
    assertBoundedGrowth(small.loss, large.loss, MAX_GROWTH);
    // Each new partition compares its sequences with those of all others.
    assertBoundedGrowth(
        small.formation, large.formation, MAX_GROWTH * LARGE_NODE_COUNT / SMALL_NODE_COUNT);
    assertThat(large.framesPerReassignment)
        .as(description)
        .isLessThan(MAX_GROWTH * small.framesPerReassignment);
    assertThat(large.restartLinkCount).as(description).isLessThan(SMALL_NODE_COUNT / 2);
  }

  @Test
  void idleFramesDoNotGrowWithThePartitions() {
    Traffic idle = new Measurement(SMALL_NODE_COUNT, 8).measureIdleTraffic();

    assertThat(idle.framesPerNode).isLessThan(MAX_IDLE_FRAMES_PER_NODE);
  }

  @Test
  void idleTrafficDoesNotGrowWithAClusterWhoseSizeIsNoMultipleOfThree() {
    Traffic small = new Measurement(SMALL_NODE_COUNT + 1, PARTITIONS_PER_NODE).measureIdleTraffic();
    Traffic large = new Measurement(LARGE_NODE_COUNT + 1, PARTITIONS_PER_NODE).measureIdleTraffic();

    assertThat(large.framesPerNode).isLessThan(MAX_IDLE_FRAMES_WITH_EIGHT_PEERS);
    assertBoundedGrowth(small, large, MAX_GROWTH);
  }

  private static void assertBoundedGrowth(Traffic small, Traffic large, double maxFactor) {
    assertThat(large.framesPerNode)
        .as("%s, %s", small, large)
        .isLessThan(maxFactor * small.framesPerNode);
    assertThat(large.bytesPerNode)
        .as("%s, %s", small, large)
        .isLessThan(maxFactor * small.bytesPerNode);
  }

  private static final class Measurement {
    private final Scenario scenario;
    private final List<SimulatedNode> nodes;
    private final long[] frameCounts;
    private final BitSet links = new BitSet();
    private long byteCount;

    Measurement(int nodeCount, int partitionsPerNode) {
      frameCounts = new long[nodeCount];
      scenario =
          new Scenario(
              new ClusterShape(
                  nodeCount,
                  partitionsPerNode * nodeCount,
                  3,
                  1 << 20,
                  1L << 30,
                  Long.MAX_VALUE,
                  300_000),
              this::recordFrame);
      nodes = scenario.cluster.getNodes();
      nodes.forEach(node -> node.setDiskSpace(new DiskSpace(100L << 30, 1L << 30)));
    }

    Costs measureCosts() {
      scenario.scheduler.runFor(RECOVERY_MILLIS);
      Traffic formation = summarizeTraffic();
      for (int index = 0; index <= REASSIGNMENT_COUNT; index++) {
        scenario.awaitResult(scenario.administrator.createTeam("t" + index));
        scenario.importPatient("p" + index, "t" + index);
      }
      Traffic idle = measureIdleTraffic();
      BitSet idleLinks = (BitSet) links.clone();
      Traffic reassignments = measureTraffic(WINDOW_MILLIS, () -> reassignPatients(1));
      measureTraffic(RECOVERY_MILLIS, this::restartNode);
      assertThat(nodes).allMatch(SimulatedNode::isReady);
      links.andNot(idleLinks);
      int restartLinkCount = links.cardinality();
      Traffic loss = measureTraffic(2 * RECOVERY_MILLIS, this::killNodes);
      reassignPatients(0);
      return new Costs(
          formation,
          idle,
          (reassignments.framesPerNode - idle.framesPerNode) * nodes.size() / REASSIGNMENT_COUNT,
          restartLinkCount,
          loss);
    }

    Traffic measureIdleTraffic() {
      scenario.scheduler.runFor(RECOVERY_MILLIS);
      return measureTraffic(WINDOW_MILLIS, () -> {});
    }

    private void recordFrame(int sourceNode, int targetNode, int frameBytes) {
      frameCounts[sourceNode]++;
      byteCount += frameBytes;
      links.set(
          Math.min(sourceNode, targetNode) * frameCounts.length + Math.max(sourceNode, targetNode));
    }

    private void reassignPatients(int teamOffset) {
      for (int index = 0; index < REASSIGNMENT_COUNT; index++) {
        scenario.awaitResult(
            scenario.administrator.assignPatient("p" + index, List.of("t" + (index + teamOffset))));
      }
    }

    /** Its partitions elect other leaders, which it later gets back. */
    private void restartNode() {
      SimulatedNode node =
          nodes.reversed().stream().filter(SimulatedNode::isLeader).findFirst().orElseThrow();
      node.killProcess();
      scenario.scheduler.runFor(1_000);
      node.startProcess();
    }

    /** Kills up to a tenth of the nodes, no two of which share a group. */
    private void killNodes() {
      Set<Integer> degradedGroups = new HashSet<>();
      int remainingCount = Math.min(KILLED_NODE_COUNT, nodes.size() / 10);
      for (SimulatedNode node : nodes.reversed()) {
        List<Integer> groups = node.listReplicas().stream().map(ReplicaStatus::group).toList();
        if (remainingCount > 0
            && node != scenario.leader
            && Collections.disjoint(groups, degradedGroups)) {
          degradedGroups.addAll(groups);
          node.killProcess();
          remainingCount--;
        }
      }
      assertThat(remainingCount).isZero();
    }

    private Traffic measureTraffic(long durationMillis, Runnable action) {
      long endMillis = scenario.scheduler.getTimeMillis() + durationMillis;
      Arrays.fill(frameCounts, 0);
      byteCount = 0;
      links.clear();
      action.run();
      assertThat(scenario.scheduler.getTimeMillis()).isLessThan(endMillis);
      scenario.scheduler.runFor(endMillis - scenario.scheduler.getTimeMillis());
      return summarizeTraffic();
    }

    private Traffic summarizeTraffic() {
      LongSummaryStatistics frames = Arrays.stream(frameCounts).summaryStatistics();
      return new Traffic(
          frames.getAverage(), (double) byteCount / frameCounts.length, frames.getMax());
    }
  }
}
