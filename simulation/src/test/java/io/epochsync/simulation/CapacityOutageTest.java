package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.TeamRoute;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes to a patient whose two teams share no node, in a cluster of twelve. */
final class CapacityOutageTest {
  private static final long RESERVE_BYTES = 100 << 20;
  private static final int LARGE_LENGTH = 800_000;

  private final Scenario scenario =
      new Scenario(new ClusterShape(12, 24, 3, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();

  /** A majority of the controller, which is on the nodes 0 to 2. */
  private final List<SimulatedNode> controllerNodes = nodes.subList(0, 2);

  private List<SimulatedNode> homeNodes;
  private List<SimulatedNode> mirrorNodes;
  private String homeTeam;
  private int writeCount;

  @BeforeEach
  void createPatient() {
    // The checkers do not know these values, and observe a process until it ends.
    scenario.cluster.getCheckers().disableChecks();
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(SimulatedNode::startProcess);
    setSpareBytes(10L << 30, nodes);
    scenario.scheduler.runFor(15_000);
    for (int index = 0; index < 22; index++) {
      scenario.awaitResult(scenario.administrator.createTeam("t" + index));
      scenario.awaitResult(scenario.administrator.setMembership("t" + index, "nurse", true));
    }
    List<TeamRoute> teams =
        scenario.awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE)).stream()
            .filter(team -> Collections.disjoint(listNodes(team), controllerNodes))
            .toList();
    TeamRoute home = teams.getFirst();
    TeamRoute mirror =
        teams.stream()
            .filter(team -> Collections.disjoint(team.replicas(), home.replicas()))
            .findFirst()
            .orElseThrow();
    homeTeam = home.team();
    homeNodes = listNodes(home);
    mirrorNodes = listNodes(mirror);
    scenario.importPatient("shared", home.team(), mirror.team());
    pushNote(10);
  }

  @Test
  void heartbeatsReportTheSpaceOfAnotherPartitionsNodes() {
    assertApplied(LARGE_LENGTH);

    setSpareBytes(0, mirrorNodes);

    assertThatThrownBy(() -> pushNote(LARGE_LENGTH)).hasMessageContaining("lacks disk");
  }

  @Test
  void spaceThatEndsWithoutAControllerIsNotUsed() {
    stopController();
    setSpareBytes(0, mirrorNodes);

    assertThatThrownBy(() -> pushNote(LARGE_LENGTH)).hasMessageContaining("has not reported");
    scenario.scheduler.runFor(10_000);
    assertThatThrownBy(() -> pushNote(10)).hasMessageContaining("lacks disk");

    setSpareBytes(10L << 30, mirrorNodes);
    assertApplied(LARGE_LENGTH);
  }

  @Test
  void writesContinueWithoutAController() {
    stopController();

    assertApplied(10);
    assertApplied(LARGE_LENGTH);
  }

  private void stopController() {
    controllerNodes.forEach(SimulatedNode::killProcess);
    scenario.scheduler.runFor(70_000);
  }

  private List<SimulatedNode> listNodes(TeamRoute team) {
    return nodes.stream().filter(node -> team.replicas().contains(node.getClientUrl())).toList();
  }

  private void setSpareBytes(long byteCount, List<SimulatedNode> targets) {
    DiskSpace space = new DiskSpace(RESERVE_BYTES + byteCount, RESERVE_BYTES);
    targets.forEach(node -> node.setDiskSpace(space));
    scenario.scheduler.runFor(1_100);
  }

  private void assertApplied(int length) {
    assertThat(pushNote(length).status()).isEqualTo(MutationResult.Status.APPLIED);
  }

  private MutationResult pushNote(int length) {
    String record = "note" + writeCount++;
    byte[] bytes = new byte[length * 3 / 4];
    new Random(writeCount).nextBytes(bytes);
    Field text = Field.of("text", '"' + Base64.getEncoder().encodeToString(bytes) + '"');
    Operations operations = Operations.of(Operation.create(record, text));
    Mutation mutation =
        new Mutation(
            record, "shared", operations, Mutation.NO_BASE_VERSION, homeTeam, false, false);
    return scenario
        .awaitResult(
            scenario.cluster.pushMutations(homeNodes.getFirst(), Scenario.NURSE, List.of(mutation)))
        .getFirst();
  }
}
