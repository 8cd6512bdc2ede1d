package io.epochsync.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.raft.HashChainStateMachine.State;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Simulated nodes that run the production host. At all times it checks that replicas agree on every
 * index, which an acknowledged entry that is lost would break, and that no read is stale.
 */
final class TestCluster {
  static final long TIMEOUT_MILLIS = 60_000;

  /** Limits that a few hundred entries reach, so that tests cause compactions and snapshots. */
  static final ConsensusConfig SMALL_CONFIG =
      new ConsensusConfig(200, 1_000, 4_096, 16_384, 100_000, 3, 16, 2_048, 1 << 20, 128 << 20);

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final ConsensusConfig config;
  final int groupCount;
  final List<TestNode> nodes = new ArrayList<>();
  final List<Integer> removedNodes = new ArrayList<>();
  int acknowledgedCount;

  private final Map<List<Long>, State> states = new HashMap<>();
  private final long[] acknowledgedIndexes;
  private int payloadCount;

  TestCluster(long seed, int voterCount, int spareCount, int groupCount, ConsensusConfig config) {
    this.scheduler = new Scheduler(seed);
    this.network = new SimulatedNetwork(scheduler);
    this.config = config;
    this.groupCount = groupCount;
    this.acknowledgedIndexes = new long[groupCount];
    for (int id = 0; id < voterCount + spareCount; id++) {
      nodes.add(new TestNode(this, id));
    }
    List<Member> voters = nodes.stream().limit(voterCount).map(TestNode::getMember).toList();
    nodes.forEach(node -> await(node.startProcess(voters)));
    awaitConvergence();
  }

  /** Starts one group, led by node 0. */
  static TestCluster start(int voterCount, int spareCount) {
    TestCluster cluster = new TestCluster(1, voterCount, spareCount, 1, SMALL_CONFIG);
    assertThat(cluster.awaitLeader().id).isZero();
    return cluster;
  }

  TestNode getNode(int id) {
    return nodes.get(id);
  }

  <T> T await(CompletableFuture<T> future) {
    return scheduler.awaitResult(future, 2 * TIMEOUT_MILLIS);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.tryRunUntil(TIMEOUT_MILLIS, condition)) {
      throw new AssertionError("timed out until " + description + describeReplicas());
    }
  }

  /** Returns the leader with the highest term. */
  Optional<TestNode> findLeader(int group) {
    return nodes.stream()
        .filter(node -> node.isOpen() && node.getReplica(group).isLeader())
        .max(Comparator.comparingInt(node -> node.getReplica(group).getStatus().term()));
  }

  TestNode awaitLeader() {
    return awaitLeader(0);
  }

  TestNode awaitLeader(int group) {
    waitUntil("group " + group + " has a leader", () -> findLeader(group).isPresent());
    return findLeader(group).orElseThrow();
  }

  CompletableFuture<Long> propose(TestNode node, int group, String text) {
    return node.getReplica(group)
        .propose((text + " " + payloadCount++).getBytes(StandardCharsets.UTF_8))
        .thenApply(
            result -> {
              long index = ((State) result).index();
              acknowledgedIndexes[group] = Math.max(acknowledgedIndexes[group], index);
              acknowledgedCount++;
              return index;
            });
  }

  CompletableFuture<Void> read(TestNode node, int group) {
    long expectedIndex = acknowledgedIndexes[group];
    return node.getReplica(group)
        .confirmLeadership()
        .thenRun(
            () -> {
              if (node.getStateMachine(group).getAppliedIndex() < expectedIndex) {
                scheduler.reportFailure(
                    new AssertionError("node " + node.id + " read without entry " + expectedIndex));
              }
            });
  }

  /** Commits {@code count} entries in group 0, one after the other, and returns the last index. */
  long writeEntries(int count) {
    for (int written = 0; written < count; written++) {
      await(propose(awaitLeader(), 0, "x".repeat(100)));
    }
    return acknowledgedIndexes[0];
  }

  /** Waits until each running member serves and has applied the whole log of its leader. */
  void awaitConvergence() {
    waitUntil(
        "all members have caught up",
        () -> IntStream.range(0, groupCount).allMatch(this::isConverged));
  }

  void isolateNodes(int... ids) {
    network.isolateMachines(Arrays.stream(ids).mapToObj(id -> getNode(id).machine).toList());
  }

  void isolateNodes(List<TestNode> side) {
    isolateNodes(side.stream().mapToInt(node -> node.id).toArray());
  }

  /** Adds node {@code id} to group 0 as a learner, and promotes it when it has caught up. */
  void addVoter(int id) {
    RaftReplica leader = awaitLeader().getReplica();
    Member member = getNode(id).getMember();
    await(leader.addLearner(member));
    waitUntil(
        "the learner has caught up", () -> leader.getStatus().followers().get(member).isCaughtUp());
    await(leader.promoteLearner(member));
  }

  /** Stops expecting the entries of group 0 after {@code index}, whose disks a test destroys. */
  void acceptLossAfter(long index) {
    acknowledgedIndexes[0] = index;
    states.values().removeIf(state -> state.index() > index);
  }

  void checkAgreement(int group, State state) {
    State expected = states.computeIfAbsent(List.of((long) group, state.index()), _ -> state);
    if (!expected.equals(state)) {
      scheduler.reportFailure(
          new AssertionError(
              "group " + group + " diverged at index " + state.index() + describeReplicas()));
    }
  }

  private boolean isConverged(int group) {
    return findLeader(group)
        .map(leader -> leader.getReplica(group))
        .filter(
            leader -> {
              long lastIndex = Math.max(leader.getStatus().lastIndex(), acknowledgedIndexes[group]);
              return leader.getMemberNodes().stream()
                  .map(nodes::get)
                  .filter(node -> node.machine.isRunning())
                  .allMatch(
                      node ->
                          node.isOpen()
                              && node.getReplica(group).isServing()
                              && node.getReplica(group).getStatus().commitIndex() == lastIndex
                              && node.getStateMachine(group).getAppliedIndex() == lastIndex);
            })
        .isPresent();
  }

  private String describeReplicas() {
    return nodes.stream()
        .filter(TestNode::isOpen)
        .flatMap(
            node ->
                IntStream.range(0, groupCount)
                    .mapToObj(group -> "\n" + node.getReplica(group).getStatus()))
        .collect(Collectors.joining());
  }
}
