package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LargeImportTest {
  /** With this heap, the queue of bulk writes holds fewer creations than the import has. */
  private static final ClusterShape SMALL_HEAP =
      new ClusterShape(3, 1, 3, 1 << 20, 4L << 20, Long.MAX_VALUE, 300_000);

  private static final int PATIENT_COUNT = 12_000;

  @Test
  void patientThatExceedsTheMemoryOfResponsesIsRead() {
    Scenario scenario = new Scenario(SMALL_HEAP);
    Operation chart = Operation.create("chart", Edit.createTextField("note", "a".repeat(2 << 20)));
    List<Operation> records = new ArrayList<>();
    scenario.awaitResult(
        scenario.administrator.importPatient("p1", List.of("north"), Operations.of(chart)));
    CompletableFuture<ApiException> outcome = new CompletableFuture<>();

    scenario.cluster.startRead(
        scenario.leader,
        "p1",
        null,
        new SimulatedSocket.Receiver() {
          @Override
          public void onResponse(GatedResponse response) {
            ((GatedResponse.Patient) response)
                .records()
                .forEach(chunk -> records.addAll(chunk.decode()));
            outcome.complete(null);
          }

          @Override
          public void onRefusal(ApiException refusal) {
            outcome.complete(refusal);
          }
        });

    assertThat(scenario.awaitResult(outcome)).isNull();
    assertThat(Operations.encode(records)).isEqualTo(Operations.of(chart));
  }

  @Test
  void importDoesNotOverloadItsOwnNode() {
    Scenario scenario = new Scenario(SMALL_HEAP);
    // The last line repeats the first patient.
    List<AdminService.ImportedPatient> patients =
        IntStream.rangeClosed(0, PATIENT_COUNT)
            .mapToObj(
                number ->
                    new AdminService.ImportedPatient(
                        "p" + number % PATIENT_COUNT, List.of("north"), Operations.EMPTY))
            .toList();

    List<AdminService.ImportOutcome> outcomes =
        scenario.awaitResult(
            scenario
                .leader
                .getProcess()
                .getAdminService()
                .importPatients(AdminCall.of("admin"), patients));

    assertThat(outcomes).hasSameSizeAs(patients).endsWith(AdminService.ImportOutcome.EXISTING);
    assertThat(outcomes.subList(0, PATIENT_COUNT)).containsOnly(AdminService.ImportOutcome.CREATED);
  }
}
