package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.data.DiskSpace;
import io.epochsync.core.directory.Purge;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The effects of a handoff that waits for disk space on erasure and on the export. */
final class WaitingHandoffTest {
  private static final long RESERVE_BYTES = 100 << 20;
  private static final long SWEEP_DURATION_MILLIS = 60_000;

  /** Their total size exceeds the 4 MiB up to which a handoff never waits. */
  private static final int PHOTO_COUNT = 7;

  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void startWaitingHandoff() {
    // The checkers do not know the photo's value, and observe a process until it ends.
    scenario.cluster.getCheckers().disableChecks();
    scenario.cluster.getNodes().forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(15_000);

    scenario.importPatient("unrelated", "north");
    byte[] bytes = new byte[675_000];
    new Random(1).nextBytes(bytes);
    Field photo = Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(bytes) + '"');
    scenario.importPatient("large", "north");
    for (int index = 0; index < PHOTO_COUNT; index++) {
      String record = "photo" + index;
      Mutation mutation =
          Mutation.of(record, "large", Operations.of(Operation.create(record, photo)));
      scenario.awaitResult(
          scenario.cluster.pushMutations(
              scenario.leader, SimulatedCluster.ADMINISTRATOR, List.of(mutation)));
    }

    setSpareBytes(0);
    CompletableFuture<?> assignment =
        scenario.administrator.assignPatient("large", List.of("south"));
    scenario.scheduler.runFor(5_000);
    assertThat(assignment).isNotDone();
  }

  /** Expected to fail: see the known issues in the README. */
  @Test
  void purgeOfAnotherPatientIsNotYetErasedWhileAHandoffWaits() {
    String purge =
        scenario.awaitResult(scenario.administrator.purgePatient("unrelated", List.of()));
    var _ =
        scenario.administrator.repeatCall(
            "sweep",
            node -> node.getAdminService().startErasureSweep(AdminCall.of("operator")),
            _ -> {});
    scenario.scheduler.runFor(SWEEP_DURATION_MILLIS);

    Purge.Stage stage = readStage(purge);
    assertThatThrownBy(() -> assertThat(stage).as("purge stage").isEqualTo(Purge.Stage.ERASED))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("purge stage");

    setSpareBytes(10 * RESERVE_BYTES);
    scenario.scheduler.runFor(SWEEP_DURATION_MILLIS);
    assertThat(readStage(purge)).isEqualTo(Purge.Stage.ERASED);
  }

  /** Expected to fail: see the known issues in the README. A backup needs this read. */
  @Test
  void patientIsNotYetExportedWhileItsHandoffWaits() {
    scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader, node -> node.getExportService().startExport(AdminCall.of("backup"))));

    assertThatThrownBy(() -> exportPatient("large"))
        .hasMessageContaining("patient large is moving between teams");
    assertThat(exportPatient("unrelated")).isInstanceOf(GatedResponse.Document.class);

    setSpareBytes(10 * RESERVE_BYTES);
    scenario.scheduler.runFor(20_000);
    assertThat(exportPatient("large")).isInstanceOf(GatedResponse.Document.class);
  }

  private void setSpareBytes(long byteCount) {
    DiskSpace space = new DiskSpace(RESERVE_BYTES + byteCount, RESERVE_BYTES);
    scenario.cluster.getNodes().forEach(node -> node.setDiskSpace(space));
    scenario.scheduler.runFor(3_000);
  }

  private Purge.Stage readStage(String purge) {
    return scenario
        .awaitResult(
            scenario.cluster.callNode(
                scenario.leader, node -> node.getAdminService().getPurge(purge)))
        .purge()
        .stage();
  }

  private GatedResponse exportPatient(String patient) {
    CompletableFuture<GatedResponse> result = new CompletableFuture<>();
    scenario.cluster.startExportRead(
        scenario.leader,
        (service, socket) -> service.readPatient(patient, ExportService.BINARY_ENCODER, socket),
        new SimulatedSocket.Receiver() {
          @Override
          public void onResponse(GatedResponse response) {
            result.complete(response);
          }

          @Override
          public void onRefusal(ApiException refusal) {
            result.completeExceptionally(refusal);
          }
        });
    return scenario.awaitResult(result);
  }
}
