package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pending home confirms no write that a current or former mirror lacks. */
final class PendingHomeStatusTest {
  private static final int PARTITION_COUNT = 3;

  /** Each node has the only replica of one partition. */
  private final Scenario scenario =
      new Scenario(
          new ClusterShape(3, PARTITION_COUNT, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 300_000));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statusIsRetryWhileAMirrorLacksTheWrite(boolean keepsMirror) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    SimulatedNode newHomeNode = nodes.get(2);
    String formerHome = createTeamOn(nodes.get(0));
    String mirror = createTeamOn(nodes.get(1));
    String newHome = createTeamOn(newHomeNode);
    PartitionReplica replica = newHomeNode.listPartitionReplicas().getFirst();
    String patient =
        IntStream.range(0, 100)
            .mapToObj(index -> "p" + index)
            .filter(
                id ->
                    replica.getState().getHashes().getDirectoryPartition(id, PARTITION_COUNT)
                        == replica.partition)
            .findFirst()
            .orElseThrow();
    scenario.importPatient(patient, formerHome, mirror);
    scenario.cluster.getNetwork().blockLink(nodes.get(0).getMachine(), nodes.get(1).getMachine());
    Mutation visit = Mutation.of("visit", patient, Operations.of(Operation.create("visit")));
    var _ = scenario.cluster.pushMutations(newHomeNode, Scenario.NURSE, List.of(visit));
    scenario.scheduler.runFor(1_000);
    var assignment =
        new Administrator(scenario.cluster, List.of(newHomeNode))
            .assignPatient(patient, keepsMirror ? List.of(newHome, mirror) : List.of(newHome));
    scenario.scheduler.runFor(1_000);
    assertThat(replica.getState().findCopy(newHome, patient))
        .extracting(PatientCopy::getRole)
        .isEqualTo(PatientCopy.Role.PENDING_HOME);

    assertThat(readStatus(newHomeNode, patient)).isEqualTo(MutationResult.Status.RETRY);

    scenario.cluster.getNetwork().unblockLinks();
    scenario.awaitResult(assignment);
    assertThat(readStatus(newHomeNode, patient)).isEqualTo(MutationResult.Status.APPLIED);
  }

  private String createTeamOn(SimulatedNode node) {
    for (int index = 0; index < 100; index++) {
      String team = "t" + node.getId() + "-" + index;
      scenario.awaitResult(scenario.administrator.createTeam(team));
      scenario.awaitResult(scenario.administrator.setMembership(team, Scenario.NURSE.user(), true));
      if (scenario.awaitResult(scenario.cluster.listTeams(node, Scenario.NURSE)).stream()
          .anyMatch(
              route ->
                  route.team().equals(team) && route.replicas().contains(node.getClientUrl()))) {
        return team;
      }
    }
    throw new AssertionError("no team was placed on " + node);
  }

  private MutationResult.Status readStatus(SimulatedNode node, String patient) {
    List<WriteQuery> queries = List.of(new WriteQuery(patient, "visit", List.of()));
    return scenario
        .awaitResult(scenario.cluster.readWriteStatuses(node, Scenario.NURSE, queries))
        .getFirst()
        .result()
        .status();
  }
}
