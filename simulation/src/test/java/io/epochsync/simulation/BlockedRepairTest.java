package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.consensus.runtime.EventLoop.Priority;
import io.epochsync.core.model.Lists;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running node cannot take part in a group, because of its disk or of a cut link. */
final class BlockedRepairTest {
  private final Scenario scenario =
      new Scenario(new ClusterShape(5, 24, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 15_000));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();

  @Test
  void replicasOfADeadNodeAvoidAFullDisk() {
    scenario.scheduler.runFor(10_000);
    int replicaCount = readStatus().nodes().get(4).replicaCount();
    nodes.get(4).setShortage(new Shortage(Shortage.Kind.DISK, "the disk is full"));

    nodes.get(0).killProcess();
    scenario.scheduler.runFor(90_000);

    assertThat(readStatus().nodes().get(0).replicaCount()).isZero();
    assertThat(readStatus().nodes().get(4).replicaCount()).isEqualTo(replicaCount);
  }

  @Test
  void movesToAHungDiskAreCancelled() {
    ClusterService service = nodes.get(1).getProcess().getClusterService();
    scenario.awaitResult(service.drainNodes(AdminCall.of("operator"), 4));
    scenario.scheduler.runFor(90_000);
    nodes.get(4).getMachine().getLoop().setJobDurationMicros(Priority.MAINTENANCE, 1_000_000_000);
    scenario.awaitResult(service.addNodes(AdminCall.of("operator"), 4));
    nodes.get(0).killProcess();
    scenario.scheduler.runFor(10_000);
    assertThat(readStatus().partitions()).anyMatch(group -> hasReplica(group, 4));

    nodes.get(4).markStoreHung();
    scenario.scheduler.runFor(90_000);

    assertThat(readStatus().partitions())
        .noneMatch(group -> hasReplica(group, 0) || hasReplica(group, 4));
  }

  @Test
  void shortageThatAMoveCausesDoesNotCancelIt() {
    Scenario small =
        new Scenario(new ClusterShape(5, 1, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 15_000));
    List<SimulatedNode> voters = small.listNodesOfNorth();
    List<SimulatedNode> destinations = Lists.subtract(small.cluster.getNodes(), voters);
    ClusterService service = voters.getFirst().getProcess().getClusterService();
    // Slow stores make each move outlast several heartbeats.
    destinations.forEach(
        node -> node.getMachine().getLoop().setJobDurationMicros(Priority.MAINTENANCE, 3_000_000));
    voters.getLast().killProcess();
    small.scheduler.runFor(10_000);

    Set<Integer> learnerNodes = new HashSet<>();
    ClusterStatus.Group partition = null;
    for (int step = 0; step < 900; step++) {
      partition = small.awaitResult(service.getStatus()).partitions().getFirst();
      for (SimulatedNode node : destinations) {
        boolean hasReplica = hasReplica(partition, node.getId());
        node.setShortage(hasReplica ? new Shortage(Shortage.Kind.DISK, "lacks disk") : null);
        if (hasReplica) {
          learnerNodes.add(node.getId());
        }
      }
      small.scheduler.runFor(100);
    }

    assertThat(learnerNodes).hasSize(1);
    assertThat(hasReplica(partition, voters.getLast().getId())).isFalse();
  }

  @Test
  void fullNodeGetsTheReplicasThatNoOtherCanTake() {
    for (int node = 1; node < nodes.size(); node++) {
      nodes.get(node).setShortage(new Shortage(Shortage.Kind.DISK, "the disk is full"));
    }

    nodes.get(0).killProcess();
    scenario.scheduler.runFor(90_000);

    assertThat(readStatus().nodes().get(0).replicaCount()).isZero();
  }

  @Test
  void addedNodeTakesReplicasFromANodeThatGetsNoEntries() {
    ClusterService service = nodes.get(1).getProcess().getClusterService();
    scenario.awaitResult(service.drainNodes(AdminCall.of("operator"), 0));
    scenario.awaitResult(service.drainNodes(AdminCall.of("operator"), 3));
    scenario.scheduler.runFor(90_000);
    assertThat(readStatus().nodes().get(4).replicaCount()).isEqualTo(24);
    nodes.get(4).getMachine().getDisk().limitFreeBytes(1_024);
    nodes.get(4).setShortage(new Shortage(Shortage.Kind.DISK, "the disk is full"));
    scenario.importPatient("p1", "north");
    scenario.scheduler.runFor(10_000);

    scenario.awaitResult(service.addNodes(AdminCall.of("operator"), 0));
    scenario.scheduler.runFor(90_000);

    assertThat(readStatus().nodes().get(0).replicaCount()).isGreaterThanOrEqualTo(12);
  }

  /** {@code node ok-to-stop} counts the replicas that are caught up. */
  @Test
  void followersThatCannotReachEachOtherAreNotCaughtUp() {
    scenario.scheduler.runFor(10_000);
    ClusterStatus status = readStatus();
    List<Integer> followers =
        status.partitions().stream()
            .map(
                group ->
                    group.replicas().stream()
                        .map(ClusterStatus.Replica::node)
                        .filter(node -> node != group.leader())
                        .toList())
            .filter(pair -> !pair.contains(status.controller().leader()))
            .findFirst()
            .orElseThrow();

    cutLink(followers.getFirst(), followers.getLast());
    scenario.scheduler.runFor(8_000);

    assertThat(readStatus().partitions())
        .filteredOn(group -> followers.stream().allMatch(node -> hasReplica(group, node)))
        .flatMap(ClusterStatus.Group::replicas)
        .filteredOn(replica -> followers.contains(replica.node()))
        .isNotEmpty()
        .noneMatch(ClusterStatus.Replica::isCaughtUp);
    scenario.cluster.getNetwork().unblockLinks();
    scenario.scheduler.runFor(20_000);
    assertThat(readStatus().partitions())
        .flatMap(ClusterStatus.Group::replicas)
        .allMatch(ClusterStatus.Replica::isCaughtUp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicasBypassALinkThatStaysCut(boolean includesController) {
    scenario.scheduler.runFor(10_000);
    int controller = readStatus().controller().leader();
    int first = includesController ? controller : (controller + 1) % nodes.size();
    int second = (first + 1) % nodes.size();
    cutLink(first, second);

    scenario.scheduler.runFor(10_000);
    assertThat(readStatus().nodes()).allMatch(node -> node.health() == ClusterStatus.NodeHealth.UP);
    assertThat(readStatus().partitions())
        .anyMatch(group -> hasReplica(group, first) && hasReplica(group, second));
    scenario.scheduler.runFor(90_000);

    assertThat(readStatus().isSettled()).isTrue();
    assertThat(readStatus().partitions())
        .allSatisfy(
            group ->
                assertThat(group.replicas())
                    .hasSize(3)
                    .allMatch(ClusterStatus.Replica::isCaughtUp));
  }

  @Test
  void nodeThatIsCutFromTheControllerRepairsThePartitionsThatItLeads() {
    scenario.scheduler.runFor(10_000);
    int controller = readStatus().controller().leader();
    List<Integer> others = Lists.subtract(List.of(4, 3, 2, 0), List.of(controller));
    cutLink(controller, others.getFirst());
    nodes.get(others.get(1)).killProcess();

    scenario.scheduler.runFor(90_000);

    // A partition on both ends of the link and on the dead node has no majority.
    assertThat(readStatus().partitions())
        .filteredOn(group -> hasReplica(group, others.get(1)))
        .allMatch(group -> hasReplica(group, controller) && hasReplica(group, others.getFirst()));
  }

  private void cutLink(int first, int second) {
    scenario
        .cluster
        .getNetwork()
        .blockLink(nodes.get(first).getMachine(), nodes.get(second).getMachine());
    scenario
        .cluster
        .getNetwork()
        .blockLink(nodes.get(second).getMachine(), nodes.get(first).getMachine());
  }

  private ClusterStatus readStatus() {
    ClusterStatus status =
        scenario.awaitResult(nodes.get(1).getProcess().getClusterService().getStatus());
    assertThat(status.isCurrent()).isTrue();
    return status;
  }

  private static boolean hasReplica(ClusterStatus.Group group, int node) {
    return group.replicas().stream().anyMatch(replica -> replica.node() == node);
  }
}
