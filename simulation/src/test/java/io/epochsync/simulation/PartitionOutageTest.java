package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.ClusterNode;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.core.access.Target;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls that concern every partition, while the only replica of one is cut off. */
final class PartitionOutageTest {
  private final Scenario scenario =
      new Scenario(new ClusterShape(4, 4, 1, 1 << 20, 1L << 30, Long.MAX_VALUE, 3_600_000));
  private final List<String> patients =
      IntStream.range(10, 34).mapToObj(index -> "p" + index).toList();
  private SimulatedNode teamNode;
  private SimulatedNode lostNode;
  private int lostPartition;

  @BeforeEach
  void createPatients() {
    patients.forEach(patient -> scenario.importPatient(patient, "north"));
    teamNode = scenario.listNodesOfNorth().getFirst();
    // Node 0 has the controller.
    lostNode =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.getId() != 0 && !node.equals(teamNode))
            .findFirst()
            .orElseThrow();
    lostPartition = lostNode.listPartitionReplicas().getFirst().partition;
    scenario.scheduler.runFor(5_000);
  }

  @Test
  void partialListingOfPatientsNamesThePartitionThatItLacks() {
    assertThat(listPatients(null, true).unavailablePartitions()).isEmpty();
    assertThat(listPatients(null, false).unavailablePartitions()).isNull();
    scenario.isolateNode(lostNode);

    assertThatThrownBy(() -> listPatients(null, false)).hasMessageContaining("did not respond");
    List<String> listedPatients = new ArrayList<>();
    String after = null;
    do {
      var page = listPatients(after, true);
      assertThat(page.unavailablePartitions()).containsExactly(lostPartition);
      page.items().forEach(item -> listedPatients.add(item.patient()));
      after = page.next();
    } while (after != null);

    assertThat(listedPatients).isEqualTo(listAvailablePatients()).hasSizeLessThan(patients.size());
  }

  @Test
  void partialListingsHaveTheItemsOfTheOtherPartitions() {
    String heldPatient = listAvailablePatients().getFirst();
    Mutation write = Mutation.of("key", heldPatient, Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(teamNode, SimulatedCluster.ADMINISTRATOR, List.of(write)));
    patients.forEach(
        patient ->
            scenario.awaitResult(scenario.administrator.purgePatient(patient, List.of("chart"))));
    scenario.isolateNode(lostNode);

    var purges = callNode(process -> process.getReportService().listPurges(null, 100, true));
    var eventFilter = new ReportService.AuditFilter(Target.ofPatient(heldPatient), 0);
    var events =
        callNode(
            process -> process.getReportService().listAuditEvents(eventFilter, null, 100, true));
    var heldFilter = new HeldWriteService.Filter(null, null, null, false, null, null);
    var writes =
        callNode(
            process ->
                process.getHeldWriteService().listHeldWrites(heldFilter, null, null, 100, true));

    assertThat(purges.items())
        .extracting(Purge::patient)
        .containsExactlyInAnyOrderElementsOf(listAvailablePatients());
    assertThat(events.items()).hasSize(2);
    assertThat(writes.items()).extracting(HeldWriteService.HeldSummary::key).containsExactly("key");
    assertThat(List.of(purges, events, writes))
        .allMatch(page -> List.of(lostPartition).equals(page.unavailablePartitions()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void suspensionTakesEffectAndNamesThePendingPartition(int partitionOffset) {
    String user =
        patients.stream()
            .filter(
                id ->
                    getDirectoryPartition(Target.ofUser(id))
                        == (lostPartition + partitionOffset) % 4)
            .findFirst()
            .orElseThrow();
    scenario.awaitResult(scenario.administrator.setMembership("north", user, true));
    scenario.cluster.getCheckers().disableChecks();
    scenario.isolateNode(lostNode);

    assertThatThrownBy(
            () ->
                callNode(
                    process ->
                        process.getAdminService().setSuspension(AdminCall.of("admin"), user, true)))
        .hasMessageContaining("partitions [" + lostPartition + "] are pending");

    DirectReader reader = new DirectReader(scenario.cluster, new Author(user, "tablet"), "north");
    assertThat(scenario.pullEvents(reader, teamNode)).noneMatch(event -> event.startsWith("state"));
  }

  private List<String> listAvailablePatients() {
    return patients.stream()
        .filter(patient -> getDirectoryPartition(Target.ofPatient(patient)) != lostPartition)
        .toList();
  }

  private int getDirectoryPartition(Target target) {
    return teamNode.getProcess().getAdminService().getDirectoryPartition(target);
  }

  private AdminService.Listing<Directory.PatientListing> listPatients(
      String after, boolean allowsPartial) {
    return callNode(process -> process.getReportService().listAllPatients(after, 5, allowsPartial));
  }

  private <T> T callNode(Function<ClusterNode, CompletableFuture<T>> call) {
    return scenario.awaitResult(scenario.cluster.callNode(teamNode, call));
  }
}
