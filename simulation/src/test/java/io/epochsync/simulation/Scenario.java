package io.epochsync.simulation;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A cluster of three nodes with the teams north and south, for a test that forces one race. */
final class Scenario {
  static final Author NURSE = new Author("nurse", "tablet");

  final Scheduler scheduler = new Scheduler(1);
  final SimulatedCluster cluster;

  /** Leads a partition when the scenario starts, and receives all calls of the administrator. */
  final SimulatedNode leader;

  final SimulatedNode otherNode;
  final Administrator administrator;

  Scenario(int partitionCount) {
    this(ClusterShape.createDefault(partitionCount));
  }

  Scenario(ClusterShape shape) {
    this(shape, (_, _, _) -> {});
  }

  Scenario(ClusterShape shape, SimulatedCluster.FrameListener frameListener) {
    cluster = new SimulatedCluster(scheduler, shape, frameListener);
    leader = cluster.getNodes().stream().filter(SimulatedNode::isLeader).findFirst().orElseThrow();
    otherNode = cluster.getNodes().get((leader.getId() + 1) % cluster.getNodes().size());
    administrator = new Administrator(cluster, List.of(leader));
    awaitResult(administrator.createTeam("north"));
    awaitResult(administrator.createTeam("south"));
    awaitResult(administrator.setMembership("north", NURSE.user(), true));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    T result = scheduler.awaitResult(future, 60_000);
    // Runs the report of a violation that the last event has found.
    scheduler.runFor(0);
    return result;
  }

  void importPatient(String patient, String... teams) {
    awaitResult(administrator.importPatient(patient, List.of(teams), createRecord("chart")));
  }

  /** Creates {@code record} as an administrator. */
  CompletableFuture<MutationResult> pushRecord(SimulatedNode node, String patient, String record) {
    return cluster
        .pushMutations(
            node,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of(patient + "-" + record, patient, createRecord(record))))
        .thenApply(List::getFirst);
  }

  DirectReader.Pull startPull(DirectReader reader, SimulatedNode node) {
    return reader.startPull(
        node, Limits.DEFAULT_PAGE_BYTES, SyncService.PageEncoding.BINARY, false);
  }

  List<String> pullEvents(DirectReader reader, SimulatedNode node) {
    awaitResult(startPull(reader, node).end());
    return TestReader.describeEvents(reader.takeEvents());
  }

  /** Makes catch-ups wait on {@code node}, whose followers then postpone their entries. */
  void overloadNode(SimulatedNode node, long durationMillis) {
    OverloadInjector.overloadNode(cluster, node, durationMillis, 0);
    scheduler.runFor(100);
  }

  List<SimulatedNode> listNodesOfNorth() {
    List<String> urls = awaitResult(cluster.listTeams(leader, NURSE)).getFirst().replicas();
    return cluster.getNodes().stream().filter(node -> urls.contains(node.getClientUrl())).toList();
  }

  /** Returns the leader of the partition of {@code team}. */
  SimulatedNode findLeader(String team) {
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.listPartitionReplicas().stream()
                    .anyMatch(
                        replica ->
                            replica.getGroup().isLeader()
                                && replica.getState().findTeam(team) != null))
        .findFirst()
        .orElseThrow();
  }

  void isolateNode(SimulatedNode node) {
    cluster.getNetwork().isolateMachines(List.of(node.getMachine()));
  }

  private static Operations createRecord(String record) {
    return Operations.of(
        Operation.create(record, Edit.createTextField("note", "a note in " + record)));
  }
}
