package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.core.patient.ContentSizes;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tablet's calls while the only replica of some of its patients' directories is down. */
final class DirectoryOutageTest {
  private final Scenario scenario =
      new Scenario(
          new ClusterShape(
              3, 3, 1, 1 << 20, 1 << 30, Long.MAX_VALUE, 3_600_000, ContentSizes.DEFAULT, 1));
  private final List<Mutation> writes =
      IntStream.range(0, 12).mapToObj(index -> createWrite("p" + index)).toList();

  @BeforeEach
  void importPatients() {
    writes.forEach(write -> scenario.importPatient(write.patient(), "north"));
  }

  @Test
  void pushAppliesEachWriteThatItWouldApplyAlone() {
    SimulatedNode node = stopUnrelatedNode();

    List<Status> statuses = pushMutations(node, writes);

    assertThat(statuses)
        .isEqualTo(
            writes.stream().map(write -> pushMutations(node, List.of(write)).getFirst()).toList())
        .contains(Status.APPLIED, Status.RETRY);
  }

  @Test
  void statusCallAnswersForTheOtherPatients() {
    assertThat(pushMutations(scenario.leader, writes)).containsOnly(Status.APPLIED);
    SimulatedNode node = stopUnrelatedNode();
    List<WriteQuery> queries =
        writes.stream()
            .map(write -> new WriteQuery(write.patient(), write.key(), List.of()))
            .toList();

    assertThat(
            scenario.awaitResult(scenario.cluster.readWriteStatuses(node, Scenario.NURSE, queries)))
        .extracting(status -> status.result().status())
        .containsOnly(Status.APPLIED, Status.RETRY);
  }

  /** Stops a node that has neither the team nor the user's directory. Returns the team's node. */
  private SimulatedNode stopUnrelatedNode() {
    SimulatedNode teamNode = scenario.listNodesOfNorth().getFirst();
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      if (node != teamNode) {
        node.killProcess();
        scenario.scheduler.runFor(10_000);
        if (scenario.awaitResult(
            scenario
                .cluster
                .readWriteStatuses(teamNode, Scenario.NURSE, List.of())
                .handle((_, failure) -> failure == null))) {
          return teamNode;
        }
        node.startProcess();
        scenario.scheduler.runFor(15_000);
      }
    }
    throw new AssertionError("each node has the team or the user's directory");
  }

  private List<Status> pushMutations(SimulatedNode node, List<Mutation> mutations) {
    return scenario
        .awaitResult(scenario.cluster.pushMutations(node, Scenario.NURSE, mutations))
        .stream()
        .map(MutationResult::status)
        .toList();
  }

  /** Without a team, the write is routed by its patient's directory. */
  private static Mutation createWrite(String patient) {
    return Mutation.of("visit-" + patient, patient, Operations.of(Operation.create("visit")));
  }
}
