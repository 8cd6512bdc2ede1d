package io.epochsync.cluster.control;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterService;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes operators' commands with crashes, partitions and disk loss under continuous writes. The
 * system properties {@code membership.firstSeed} and {@code membership.seedCount} select the runs.
 */
class MembershipFaultTest {
  private static final int STEP_COUNT = 30;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("membership.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("membership.seedCount", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void clusterSettlesWithEveryAcknowledgedWrite(long seed) {
    int replicationFactor = seed % 4 == 3 ? 5 : 3;
    TestCluster cluster =
        new TestCluster(seed, replicationFactor + 3, 1, 4, replicationFactor)
            .formCluster()
            .startWrites();
    RandomGenerator random = cluster.getScheduler().createRandom();
    // Writes survive the loss of a minority of disks, so only one node ever loses its disk.
    TestNode.DiskCopy oldDisk = cluster.getNode(0).copyDisk();
    for (int step = 0; step < STEP_COUNT; step++) {
      injectEvent(cluster, random, oldDisk);
      cluster.runFor(random.nextInt(3_000));
    }
    endFaults(cluster);
    cluster.runFor(5_000);
    cluster.assertFullyReplicated();
  }

  private static void injectEvent(
      TestCluster cluster, RandomGenerator random, TestNode.DiskCopy oldDisk) {
    TestNode node = cluster.getNode(random.nextInt(cluster.getNodes().size()));
    Optional<ClusterService> service =
        cluster.getNodes().stream().filter(TestNode::isReady).findFirst().map(TestNode::getService);
    switch (random.nextInt(12)) {
      case 0, 1 ->
          service.ifPresent(target -> target.drainNodes(AdminCall.of("admin"), node.getId()));
      case 2 ->
          service.ifPresent(target -> target.removeNodes(AdminCall.of("admin"), node.getId()));
      case 3, 4, 5 ->
          service.ifPresent(target -> target.addNodes(AdminCall.of("admin"), node.getId()));
      case 6, 7 -> killIfRunning(node);
      case 8 -> cluster.getNetwork().isolateMachines(List.of(node.getMachine()));
      case 9 -> loseDisk(cluster.getNode(0), random.nextBoolean() ? oldDisk : null);
      default -> endFaults(cluster);
    }
  }

  private static void loseDisk(TestNode node, TestNode.@Nullable DiskCopy replacement) {
    killIfRunning(node);
    if (replacement == null) {
      node.wipeDisk();
    } else {
      node.restoreDisk(replacement);
    }
    node.startProcess(false);
  }

  private static void killIfRunning(TestNode node) {
    if (node.getMachine().isRunning()) {
      node.killProcess();
    }
  }

  private static void endFaults(TestCluster cluster) {
    cluster.getNetwork().unblockLinks();
    cluster.getNodes().stream()
        .filter(node -> !node.getMachine().isRunning())
        .forEach(node -> node.startProcess(false));
  }
}
