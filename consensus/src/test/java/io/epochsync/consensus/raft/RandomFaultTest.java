package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeded runs of random faults under writes and reads. The properties {@code consensus.firstSeed}
 * and {@code consensus.seedCount} select other seeds.
 */
final class RandomFaultTest {
  private static final int FAULT_COUNT = 60;

  /** It is declared lost while it may be running, and keeps being restarted. */
  private static final int LOST_NODE = 0;

  @ParameterizedTest(
      name = "{0} voters, {1} spare nodes, {2} lost disks, lost node: {3}, requests within {4} ms")
  @CsvSource({
    "1,0,0,false,60",
    "3,0,1,false,60",
    "5,0,2,false,60",
    "3,3,0,false,60",
    "3,3,1,false,60",
    "3,0,0,true,60",
    "5,0,1,true,60",
    // Groups become quiescent between these requests.
    "3,0,1,false,1200",
    "5,0,2,false,1200",
    "3,3,1,false,1200"
  })
  void replicasAgreeAndRecover(
      int voterCount,
      int spareCount,
      int maxLostDisks,
      boolean losesNode,
      int maxRequestGapMillis) {
    long firstSeed = Long.getLong("consensus.firstSeed", 0);
    int seedCount = Integer.getInteger("consensus.seedCount", 40);
    long acknowledgedCount =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .map(
                seed -> {
                  try {
                    return new Run(
                            seed,
                            voterCount,
                            spareCount,
                            maxLostDisks,
                            losesNode,
                            maxRequestGapMillis)
                        .execute();
                  } catch (AssertionError | RuntimeException e) {
                    throw new AssertionError(
                        "reproduce with -Dconsensus.firstSeed=" + seed + " -Dconsensus.seedCount=1",
                        e);
                  }
                })
            .sum();
    assertThat(acknowledgedCount).isGreaterThan(10L * seedCount);
  }

  private static final class Run {
    private final TestCluster cluster;
    private final SplittableRandom random;
    private final boolean changesMembers;
    private final int maxLostDisks;
    private final boolean losesNode;
    private final int maxRequestGapMillis;
    private final Map<Integer, SimulatedDisk> diskCopies = new HashMap<>();

    /** For each node with a lost disk, the index in each group that it must apply to be whole. */
    private final Map<Integer, long[]> repairIndexes = new TreeMap<>();

    private boolean isLoadRunning = true;

    Run(
        long seed,
        int voterCount,
        int spareCount,
        int maxLostDisks,
        boolean losesNode,
        int maxRequestGapMillis) {
      this.losesNode = losesNode;
      this.maxRequestGapMillis = maxRequestGapMillis;
      this.changesMembers = spareCount > 0;
      this.maxLostDisks = maxLostDisks;
      this.cluster =
          new TestCluster(
              seed, voterCount, spareCount, changesMembers ? 1 : 2, TestCluster.SMALL_CONFIG);
      this.random = cluster.scheduler.createRandom();
      if (losesNode) {
        SimulatedMachine lostMachine = cluster.getNode(LOST_NODE).machine;
        lostMachine.setHaltHandler(_ -> lostMachine.killProcess());
      }
    }

    long execute() {
      sendRequests();
      int maxGapMillis = random.nextBoolean() ? 400 : 2_000;
      for (int count = 0; count < FAULT_COUNT; count++) {
        injectFault(pickNode());
        cluster.scheduler.runFor(
            random.nextInt(4) == 0 ? random.nextInt(10) : random.nextInt(maxGapMillis));
        repairNode(pickNode());
      }
      repairNetwork();
      cluster.nodes.forEach(this::repairNode);
      int countAtRepair = cluster.acknowledgedCount;
      cluster.waitUntil(
          "writes succeed again", () -> cluster.acknowledgedCount > countAtRepair + 10);
      isLoadRunning = false;
      cluster.awaitConvergence();
      return countAtRepair;
    }

    private TestNode pickNode() {
      return cluster.getNode(random.nextInt(cluster.nodes.size()));
    }

    private void sendRequests() {
      for (TestNode node : cluster.nodes) {
        int group = random.nextInt(cluster.groupCount);
        if (isActive(node) && node.getReplica(group).isLeader()) {
          List<long[]> awaitingRepair = List.copyOf(repairIndexes.values());
          cluster
              .propose(node, group, "x".repeat(random.nextInt(400)))
              .thenAccept(
                  index ->
                      awaitingRepair.forEach(
                          indexes -> indexes[group] = Math.min(indexes[group], index)));
          cluster.read(node, group);
          if (changesMembers && random.nextInt(8) == 0) {
            changeMembership(node.getReplica(), pickNode());
          }
        }
      }
      if (isLoadRunning) {
        cluster.scheduler.scheduleMillis(random.nextInt(maxRequestGapMillis), this::sendRequests);
      }
    }

    private static boolean isActive(TestNode node) {
      return node.isOpen() && !node.machine.getLoop().isPaused();
    }

    private void changeMembership(RaftReplica leader, TestNode node) {
      ReplicaStatus status = leader.getStatus();
      Optional<Member> member =
          Stream.concat(status.voters().stream(), status.learners().stream())
              .filter(candidate -> candidate.node() == node.id)
              .findFirst();
      if (member.isEmpty()) {
        leader
            .confirmLeadership()
            .thenRun(
                () -> {
                  if (isActive(node)
                      && leader.getStatus().isConfigurationCommitted()
                      && !leader.getMemberNodes().contains(node.id)
                      && node.getReplica().getStatus().term() <= status.term()) {
                    node.rejoinAsNewMember();
                    leader.addLearner(node.getMember());
                  }
                });
      } else if (status.learners().contains(node.getMember()) && status.voters().size() < 5) {
        leader.promoteLearner(member.get());
      } else if (status.voters().size() > 3 || status.learners().contains(member.get())) {
        leader.removeMember(member.get());
      }
    }

    private void injectFault(TestNode node) {
      SimulatedMachine machine = node.machine;
      switch (random.nextInt(18)) {
        case 0 -> machine.killProcess();
        case 1 -> machine.cutPower();
        case 2 -> machine.cutPowerAfter(random.nextInt(12));
        case 3 -> machine.getLoop().pause();
        case 4 -> cluster.isolateNodes(node.id, pickNode().id);
        case 5 -> cluster.network.blockLink(machine, pickNode().machine);
        case 6 ->
            cluster.network.setConditions(
                new SimulatedNetwork.Conditions(20_000, 0.1, 0.1, 0.1, 3_000));
        case 7 ->
            machine
                .getLoop()
                .setJobDurationMicros(
                    EventLoop.Priority.LOG_WRITE, random.nextBoolean() ? 300_000 : 1_000);
        case 8 -> diskCopies.put(node.id, machine.getDisk().copy());
        case 9, 10 -> loseDisk(node);
        case 11 ->
            cluster
                .findLeader(0)
                .filter(Run::isActive)
                .ifPresent(leader -> leader.getReplica().transferLeadership(node.id));
        case 12 -> cluster.findLeader(0).ifPresent(leader -> cluster.isolateNodes(leader.id));
        case 13 ->
            cluster.nodes.forEach(
                random.nextInt(4) == 0 ? other -> other.machine.cutPower() : this::repairNode);
        case 14 -> machine.getDisk().limitFreeBytes(random.nextInt(4_000));
        default -> {
          if (losesNode && node.id != LOST_NODE && isActive(node) && random.nextInt(3) == 0) {
            node.getHost().declareLost(Map.of(LOST_NODE, List.of(0, 1)));
            return;
          }
          repairNetwork();
          repairNode(node);
        }
      }
    }

    private void loseDisk(TestNode node) {
      repairIndexes.keySet().removeIf(id -> isRepaired(cluster.getNode(id)));
      if (repairIndexes.containsKey(node.id) || repairIndexes.size() < maxLostDisks) {
        repairIndexes.put(
            node.id, LongStream.generate(() -> Long.MAX_VALUE).limit(cluster.groupCount).toArray());
        node.machine.killProcess();
        node.machine.getDisk().wipe();
        if (diskCopies.containsKey(node.id) && random.nextBoolean()) {
          node.machine.getDisk().restoreFrom(diskCopies.get(node.id));
        }
        repairNode(node);
      }
    }

    /**
     * Returns whether {@code node} has applied an entry that was proposed after it lost its disk.
     */
    private boolean isRepaired(TestNode node) {
      return node.isOpen()
          && IntStream.range(0, cluster.groupCount)
              .allMatch(
                  group -> {
                    ReplicaStatus status = node.getReplica(group).getStatus();
                    return Math.min(status.appliedIndex(), status.commitIndex())
                        >= repairIndexes.get(node.id)[group];
                  });
    }

    private void repairNetwork() {
      cluster.network.unblockLinks();
      cluster.network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    }

    private void repairNode(TestNode node) {
      node.machine.getDisk().clearFaults();
      node.machine.getDisk().removeSpaceLimit();
      if (node.machine.isRunning()) {
        node.machine.getLoop().resume();
        return;
      }
      node.startProcess(List.of())
          .exceptionally(
              failure -> {
                cluster.scheduler.reportFailure(
                    new AssertionError("node " + node.id + " did not start", failure));
                return null;
              });
    }
  }
}
