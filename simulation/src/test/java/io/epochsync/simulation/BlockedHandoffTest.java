package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.TeamRoute;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A recipient loses its majority during its handoffs. Those to other teams must not wait for it.
 */
final class BlockedHandoffTest {
  private static final int TEAM_COUNT = 24;
  private static final int PATIENT_COUNT = 20;

  /** The transfers grant of this heap holds one patient. */
  private final Scenario scenario =
      new Scenario(new ClusterShape(5, 8, 3, 1 << 20, 1 << 20, Long.MAX_VALUE, 3_600_000));

  /** {@code stoppedNodes} are a majority of {@code recipient}, and hold neither other leader. */
  private record Outage(
      String source, String recipient, String otherTeam, List<SimulatedNode> stoppedNodes) {}

  @Test
  void handoffBetweenAvailableTeamsFinishesAndTheOthersResume() {
    Outage outage = selectOutage();
    List<String> moved = importPatients("moved", outage.source);
    List<String> others = importPatients("other", outage.source);
    Administrator administrator = new Administrator(scenario.cluster, scenario.cluster.getNodes());
    List<CompletableFuture<?>> blocked =
        moved.stream()
            .<CompletableFuture<?>>map(
                patient -> administrator.assignPatient(patient, List.of(outage.recipient)))
            .toList();
    long chunkCount = countLaterChunks();
    scenario.scheduler.runUntil("chunks commit", 5_000, () -> countLaterChunks() > chunkCount + 10);
    outage.stoppedNodes.forEach(SimulatedNode::killProcess);
    scenario.scheduler.runFor(1_000);

    // Only some of the patients have an available directory.
    List<CompletableFuture<?>> unrelated =
        others.stream()
            .<CompletableFuture<?>>map(
                patient -> administrator.assignPatient(patient, List.of(outage.otherTeam)))
            .toList();
    scenario.scheduler.runFor(6_000);
    assertThat(unrelated).anyMatch(CompletableFuture::isDone);
    assertThat(blocked).anyMatch(assignment -> !assignment.isDone());

    outage.stoppedNodes.forEach(SimulatedNode::startProcess);
    blocked.forEach(scenario::awaitResult);
    unrelated.forEach(scenario::awaitResult);
  }

  private Outage selectOutage() {
    for (int index = 0; index < TEAM_COUNT; index++) {
      scenario.awaitResult(scenario.administrator.createTeam("t" + index));
      scenario.awaitResult(
          scenario.administrator.setMembership("t" + index, Scenario.NURSE.user(), true));
    }
    List<TeamRoute> routes =
        scenario.awaitResult(scenario.cluster.listTeams(scenario.leader, Scenario.NURSE));
    for (TeamRoute recipient : routes) {
      List<String> stoppedUrls = recipient.replicas().subList(0, 2);
      List<String> available =
          routes.stream()
              .filter(route -> !stoppedUrls.contains(route.replicas().getFirst()))
              .filter(route -> !route.replicas().containsAll(stoppedUrls))
              .map(TeamRoute::team)
              .toList();
      if (available.size() >= 2) {
        return new Outage(
            available.get(0),
            recipient.team(),
            available.get(1),
            scenario.cluster.getNodes().stream()
                .filter(node -> stoppedUrls.contains(node.getClientUrl()))
                .toList());
      }
    }
    throw new AssertionError("no outage leaves two teams available: " + routes);
  }

  private List<String> importPatients(String prefix, String team) {
    List<String> patients =
        IntStream.range(0, PATIENT_COUNT).mapToObj(index -> prefix + index).toList();
    String note = IntStream.range(0, 5_000).boxed().toList().toString();
    for (String patient : patients) {
      scenario.awaitResult(
          scenario.administrator.importPatient(
              patient,
              List.of(team),
              Operations.of(Operation.create("chart", Edit.createTextField("note", note)))));
    }
    return patients;
  }

  private long countLaterChunks() {
    return scenario
        .cluster
        .getCheckers()
        .statistics()
        .getCounts()
        .getOrDefault("later chunks of handoffs", 0L);
  }
}
