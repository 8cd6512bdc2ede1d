package io.epochsync.cluster.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@link TestNode}s on a simulated network, with a record of their acknowledged writes. */
final class TestCluster {
  static final ControlConfig CONTROL = new ControlConfig(500, 20_000, 2, 10_000, 5_000);
  private static final ConsensusConfig CONSENSUS =
      new ConsensusConfig(200, 1_000, 16 << 10, 256 << 10, 10_000, 3, 20, 0, 100L << 20, 128 << 20);
  private static final long TIMEOUT_MILLIS = 300_000;
  private static final long POLL_MILLIS = 250;

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<String> seeds;
  private final int replicationFactor;
  private final long[] acknowledgedCounts;
  private final Map<Integer, String> clientUrlsByNode = new HashMap<>();
  private boolean isWriting;

  /** Creates the seed nodes without starting them. Node N is in zone N modulo {@code zoneCount}. */
  TestCluster(long seed, int nodeCount, int zoneCount, int partitionCount, int replicationFactor) {
    this.replicationFactor = replicationFactor;
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    seeds = IntStream.range(0, nodeCount).mapToObj(TestCluster::getAddress).toList();
    acknowledgedCounts = new long[partitionCount];
    IntStream.range(0, nodeCount).forEach(node -> addNode(node, "zone-" + node % zoneCount, false));
  }

  /** Returns a settled cluster in one zone, with three replicas and continuous writes. */
  static TestCluster createRunning(int nodeCount, int partitionCount) {
    return new TestCluster(1, nodeCount, 1, partitionCount, 3).formCluster().startWrites();
  }

  TestCluster formCluster() {
    nodes.forEach(node -> node.startProcess(true));
    waitUntilSettled();
    return this;
  }

  /** Adds a machine with a new address, without starting it. */
  TestNode addNode(int nodeId, String zone, boolean isSpare) {
    return addNode(nodeId, zone, isSpare, seeds, null);
  }

  /** Adds a machine with a copy of the disk of each node. Their seeds are the new machines. */
  List<TestNode> addFanOut(String restoreName) {
    List<TestNode> originals = getNodes();
    List<String> copySeeds =
        IntStream.range(nodes.size(), 2 * nodes.size()).mapToObj(TestCluster::getAddress).toList();
    for (TestNode original : originals) {
      addNode(original.getId(), "zone-0", false, copySeeds, restoreName)
          .restoreDisk(original.copyDisk());
    }
    return getNodes().subList(originals.size(), nodes.size());
  }

  TestNode addNode(
      int nodeId,
      String zone,
      boolean isSpare,
      List<String> nodeSeeds,
      @Nullable String restoreName) {
    String address = getAddress(nodes.size());
    nodes.add(
        new TestNode(
            createConfig(nodeId, address, zone, isSpare, nodeSeeds, restoreName),
            network.addMachine(address)));
    return nodes.getLast();
  }

  /** Sets the URL of a node that is added later. */
  void setClientUrl(int nodeId, String url) {
    clientUrlsByNode.put(nodeId, url);
  }

  private ClusterNodeConfig createConfig(
      int nodeId,
      String address,
      String zone,
      boolean isSpare,
      List<String> nodeSeeds,
      @Nullable String restoreName) {
    return new ClusterNodeConfig(
        nodeId,
        address,
        clientUrlsByNode.getOrDefault(nodeId, "http://" + address),
        zone,
        isSpare,
        nodeSeeds,
        acknowledgedCounts.length,
        replicationFactor,
        0,
        restoreName,
        CONTROL,
        CONSENSUS);
  }

  /** Returns a node with a new {@code nodeId} on the wiped machine of {@code stopped}. */
  TestNode reuseMachine(TestNode stopped, int nodeId) {
    stopped.wipeDisk();
    TestNode node =
        new TestNode(
            createConfig(nodeId, stopped.getConfig().peerAddress(), "zone-0", false, seeds, null),
            stopped.getMachine());
    nodes.set(nodes.indexOf(stopped), node);
    return node;
  }

  TestNode startNewNode(boolean isSpare) {
    TestNode node = addNode(nodes.size(), "zone-0", isSpare);
    node.startProcess(false);
    return node;
  }

  TestNode getNode(int index) {
    return nodes.get(index);
  }

  List<TestNode> getNodes() {
    return List.copyOf(nodes);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  void runFor(long millis) {
    scheduler.runFor(millis);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future, TIMEOUT_MILLIS);
  }

  Throwable awaitFailure(CompletableFuture<?> future) {
    scheduler.runUntil("the future completes", TIMEOUT_MILLIS, future::isDone);
    return future.exceptionNow();
  }

  void stopNode(TestNode node) {
    awaitResult(node.getClusterNode().stop());
    node.killProcess();
  }

  ClusterService getService() {
    scheduler.runUntil(
        "a node is ready", TIMEOUT_MILLIS, () -> nodes.stream().anyMatch(TestNode::isReady));
    return nodes.stream().filter(TestNode::isReady).findFirst().orElseThrow().getService();
  }

  ClusterStatus getStatus() {
    return awaitResult(getService().getStatus());
  }

  /** Waits until the cluster is settled, and each running node is ready and up, or removed. */
  ClusterStatus waitUntilSettled() {
    return waitForStatus(
        status ->
            status.isSettled()
                && nodes.stream()
                    .filter(node -> node.getMachine().isRunning())
                    .allMatch(
                        node ->
                            status.nodes().stream()
                                .anyMatch(
                                    entry ->
                                        entry.id() == node.getId()
                                            && (entry.mode() == ClusterStatus.NodeMode.REMOVED
                                                || (node.isReady()
                                                    && entry.health()
                                                        == ClusterStatus.NodeHealth.UP)))));
  }

  ClusterStatus waitForStatus(Predicate<ClusterStatus> condition) {
    long deadlineMillis = scheduler.getTimeMillis() + TIMEOUT_MILLIS;
    ClusterStatus status = getStatus();
    while (!condition.test(status)) {
      assertThat(scheduler.getTimeMillis())
          .as("timeout with status %s", status)
          .isLessThan(deadlineMillis);
      runFor(POLL_MILLIS);
      status = getStatus();
    }
    return status;
  }

  Optional<TestNode> findLeader(int partition) {
    return nodes.stream().filter(node -> node.isLeader(partition)).findFirst();
  }

  TestCluster startWrites() {
    isWriting = true;
    writeContinuously();
    runFor(10 * POLL_MILLIS);
    return this;
  }

  /** Asserts that every partition has a leader now, and that it has every acknowledged write. */
  void assertWritable() {
    IntStream.range(0, acknowledgedCounts.length)
        .mapToObj(partition -> proposeWrite(findLeader(partition).orElseThrow(), partition))
        .toList()
        .forEach(this::awaitResult);
  }

  /** Ends the writes, and asserts that every placed replica has all acknowledged ones. */
  ClusterStatus assertFullyReplicated() {
    waitUntilSettled();
    isWriting = false;
    runFor(20 * CONTROL.heartbeatMillis());
    ClusterStatus status = waitUntilSettled();
    for (ClusterStatus.Group partition : status.partitions()) {
      assertThat(acknowledgedCounts[partition.id()]).isPositive();
      assertThat(partition.replicas())
          .hasSize(replicationFactor)
          .allSatisfy(
              replica ->
                  assertThat(
                          getRunningNode(replica.node()).getReplica(partition.id()).getWriteCount())
                      .isGreaterThanOrEqualTo(acknowledgedCounts[partition.id()]));
    }
    return status;
  }

  private TestNode getRunningNode(int nodeId) {
    return nodes.stream()
        .filter(node -> node.getId() == nodeId && node.getMachine().isRunning())
        .findFirst()
        .orElseThrow();
  }

  private void writeContinuously() {
    if (isWriting) {
      IntStream.range(0, acknowledgedCounts.length)
          .forEach(
              partition ->
                  findLeader(partition).ifPresent(leader -> proposeWrite(leader, partition)));
      scheduler.scheduleMillis(POLL_MILLIS, this::writeContinuously);
    }
  }

  /** Fails the test if the write's count does not exceed every count acknowledged before it. */
  private CompletableFuture<Void> proposeWrite(TestNode leader, int partition) {
    long earlierCount = acknowledgedCounts[partition];
    RaftGroup group = leader.getReplica(partition).getGroup();
    return completedFuture(CounterReplica.INCREMENT)
        .thenComposeAsync(group::propose, leader.getLoop(partition)::execute)
        .thenAccept(
            result -> {
              long count = (Long) result;
              if (count <= earlierCount) {
                scheduler.reportFailure(
                    new AssertionError(
                        "partition "
                            + partition
                            + " acknowledged count "
                            + count
                            + " after "
                            + earlierCount));
              }
              acknowledgedCounts[partition] = Math.max(acknowledgedCounts[partition], count);
            });
  }

  private static String getAddress(int machineIndex) {
    return "machine" + machineIndex + ":7500";
  }
}
