package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Counts the frames of idle clusters, of reassignments and of a restart. {@code -Dgrowth.nodeCount}
 * sets the size of the larger one.
 */
final class NodeGrowthTest {
  private static final int SMALL_NODE_COUNT = 30;
  private static final int LARGE_NODE_COUNT = Integer.getInteger("growth.nodeCount", 90);
  private static final double MAX_GROWTH = 1.2;
  private static final int REASSIGNMENT_COUNT = 40;

  /** A multiple of every periodic interval. */
  private static final long WINDOW_MILLIS = 3_000;

  /**
   * In a second, each of four peers gets five keepalives, a probe and an answer. The rest is the
   * controller's.
   */
  private static final long MAX_IDLE_FRAMES_PER_NODE = 40 * WINDOW_MILLIS / 1_000;

  private static final long RECOVERY_MILLIS = 10_000;

  /**
   * @param restartLinkCount the pairs of nodes that exchange a frame only because one node restarts
   */
  private record Costs(
      double idleFramesPerNode, double framesPerReassignment, int restartLinkCount) {}

  @Test
  void costsDoNotGrowWithTheCluster() {
    Costs small = new Measurement(SMALL_NODE_COUNT, 2).measureCosts();
    Costs large = new Measurement(LARGE_NODE_COUNT, 2).measureCosts();

    String description = small + ", " + large;
    assertThat(large.idleFramesPerNode).as(description).isLessThan(MAX_IDLE_FRAMES_PER_NODE);
    assertThat(large.idleFramesPerNode)
        .as(description)
        .isLessThan(MAX_GROWTH * small.idleFramesPerNode);
    assertThat(large.framesPerReassignment)
        .as(description)
        .isLessThan(MAX_GROWTH * small.framesPerReassignment);
    assertThat(large.restartLinkCount).as(description).isLessThan(SMALL_NODE_COUNT / 2);
  }

  @Test
  void idleFramesDoNotGrowWithThePartitions() {
    long frameCount = new Measurement(SMALL_NODE_COUNT, 8).countIdleFrames();

    assertThat(frameCount).isLessThan(MAX_IDLE_FRAMES_PER_NODE * SMALL_NODE_COUNT);
  }

  private static final class Measurement {
    private final Scenario scenario;
    private final List<SimulatedNode> nodes;
    private final Set<Set<Integer>> links = new HashSet<>();
    private long frameCount;

    Measurement(int nodeCount, int partitionsPerNode) {
      scenario =
          new Scenario(
              new ClusterShape(
                  nodeCount,
                  partitionsPerNode * nodeCount,
                  3,
                  1 << 20,
                  1L << 30,
                  Long.MAX_VALUE,
                  300_000));
      nodes = scenario.cluster.getNodes();
      nodes.forEach(node -> node.setDiskSpace(new DiskSpace(100L << 30, 1L << 30)));
      scenario.cluster.setFrameListener(
          (source, target) -> {
            frameCount++;
            links.add(Set.of(source, target));
          });
    }

    Costs measureCosts() {
      for (int index = 0; index <= REASSIGNMENT_COUNT; index++) {
        scenario.awaitResult(scenario.administrator.createTeam("t" + index));
        scenario.importPatient("p" + index, "t" + index);
      }

      long idleFrameCount = countIdleFrames();
      Set<Set<Integer>> idleLinks = Set.copyOf(links);
      long reassignmentFrameCount =
          countFrames(WINDOW_MILLIS, this::reassignPatients) - idleFrameCount;
      countFrames(RECOVERY_MILLIS, this::restartNode);
      assertThat(nodes).allMatch(SimulatedNode::isReady);
      links.removeAll(idleLinks);
      return new Costs(
          (double) idleFrameCount / nodes.size(),
          (double) reassignmentFrameCount / REASSIGNMENT_COUNT,
          links.size());
    }

    long countIdleFrames() {
      scenario.scheduler.runFor(RECOVERY_MILLIS);
      return countFrames(WINDOW_MILLIS, () -> {});
    }

    private void reassignPatients() {
      for (int index = 0; index < REASSIGNMENT_COUNT; index++) {
        scenario.awaitResult(
            scenario.administrator.assignPatient("p" + index, List.of("t" + (index + 1))));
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

    private long countFrames(long durationMillis, Runnable action) {
      long endMillis = scenario.scheduler.getTimeMillis() + durationMillis;
      frameCount = 0;
      links.clear();
      action.run();
      assertThat(scenario.scheduler.getTimeMillis()).isLessThan(endMillis);
      scenario.scheduler.runFor(endMillis - scenario.scheduler.getTimeMillis());
      return frameCount;
    }
  }
}
