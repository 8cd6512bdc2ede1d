package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.SyncService.WriteQuery;
import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.partition.WriteStatus;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handoff that waits for disk space delays no removal, erasure or read. */
final class WaitingHandoffTest {
  private static final long RESERVE_BYTES = 100 << 20;
  private static final long SWEEP_DURATION_MILLIS = 60_000;

  /** Their total size exceeds the 4 MiB up to which a handoff is small. */
  private static final int PHOTO_COUNT = 7;

  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void createPatients() {
    // The checkers do not know the photo's value, and observe a process until it ends.
    scenario.cluster.getCheckers().disableChecks();
    scenario.cluster.getNodes().forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(15_000);

    scenario.awaitResult(scenario.administrator.createTeam("east"));
    scenario.awaitResult(scenario.administrator.createTeam("west"));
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
  }

  @Test
  void purgeOfAnotherPatientIsErased() {
    CompletableFuture<?> assignment = startHandoff("south");

    assertErased(purgePatient("unrelated"));

    assertThat(assignment).isNotDone();
  }

  @Test
  void earlierPurgeIsErasedFromTheEvictedCopy() {
    var secret = Operation.create("secret", MarkerScanner.createMarkedField("secret"));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader,
            SimulatedCluster.ADMINISTRATOR,
            List.of(Mutation.of("key", "large", Operations.of(secret)))));
    assertErased(purgePatient("unrelated"));
    assertThat(findStoredMarkers()).contains("secret");
    String purge = purgePatient("large", "secret");
    CompletableFuture<?> assignment = startHandoff("south");

    assertErased(purge);

    assertThat(findStoredMarkers()).doesNotContain("secret");
    assertThat(assignment).isNotDone();
  }

  @Test
  void formerHomeServesTheExportAndTheAdministrator() {
    scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader, node -> node.getExportService().startExport(AdminCall.of("backup"))));
    CompletableFuture<?> assignment = startHandoff("south");

    assertThat(exportPatient("large")).isInstanceOf(GatedResponse.Document.class);
    GatedResponse.Patient patient = readPatient();

    assertThat(patient.teams()).containsExactly("south");
    assertThat(patient.version()).isEqualTo(PHOTO_COUNT);
    assertThat(exportPatient("unrelated")).isInstanceOf(GatedResponse.Document.class);
    assertThat(assignment).isNotDone();

    setSpareBytes(10 * RESERVE_BYTES);
    scenario.awaitResult(assignment);
    assertThat(exportPatient("large")).isInstanceOf(GatedResponse.Document.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"south", "north,west,south", "north,south", "south,east"})
  void statusCallIsAnswered(String teams) {
    setSpareBytes(10 * RESERVE_BYTES);
    scenario.awaitResult(scenario.administrator.assignPatient("large", List.of("north", "west")));
    Mutation applied = Mutation.of("applied", "large", Operations.of(Operation.create("visit")));
    Mutation held = Mutation.of("held", "large", Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(applied, held)));
    purgePatient("large", "chart");
    List<WriteStatus> expected = readStatuses();
    assertThat(expected)
        .map(status -> status.result() == null ? null : status.result().status())
        .containsExactly(MutationResult.Status.APPLIED, MutationResult.Status.HELD, null);
    assertThat(expected.getFirst().purgedRecords()).containsExactly("chart");
    setSpareBytes(0);
    CompletableFuture<?> assignment = startHandoff(teams.split(",", -1));

    assertThat(readStatuses()).isEqualTo(expected);

    assertThat(assignment).isNotDone();
  }

  @Test
  void statusCallIsAnsweredByANewHomeWhoseMirrorsWait() {
    Mutation applied = Mutation.of("applied", "large", Operations.of(Operation.create("visit")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(applied)));
    List<WriteStatus> expected = readStatuses();
    assertThat(expected.getFirst().result().status()).isEqualTo(MutationResult.Status.APPLIED);
    assertThat(expected.subList(1, 3)).allMatch(status -> status.result() == null);
    String[] teams = IntStream.range(0, 16).mapToObj(index -> "t" + index).toArray(String[]::new);
    for (String team : teams) {
      scenario.awaitResult(scenario.administrator.createTeam(team));
    }
    CompletableFuture<?> assignment = startHandoff(teams);
    assertThat(readStatuses()).isEqualTo(expected);

    // Only the new home's copy fits.
    setSpareBytes(50 << 20);
    scenario.scheduler.runFor(5_000);

    assertThat(assignment).isNotDone();
    assertThat(readStatuses()).isEqualTo(expected);
  }

  /** Expects the failure of a known issue. */
  @Test
  void reviewersReadIsNotYetServedByTheFormerHome() {
    Mutation held = Mutation.of("held", "large", Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(held)));
    assertThat(readAsReviewer()).isInstanceOf(GatedResponse.HeldWrite.class);
    startHandoff("south");

    assertThat(readAsReviewer())
        .asInstanceOf(InstanceOfAssertFactories.THROWABLE)
        .hasMessageContaining("is moving between teams");
  }

  /** Expects the failure of a known issue. */
  @Test
  void purgeOfAMovingPatientDoesNotYetContinueWithoutSpaceForItsCopy() {
    startHandoff("south");
    // As 256 MiB of free space for a patient of 25 MiB: the floor and under six times the copy.
    setSpareBytes(-RESERVE_BYTES * 3 / 4 + (20 << 20));

    CompletableFuture<String> purge = scenario.administrator.purgePatient("large", List.of());
    scenario.scheduler.runFor(30_000);

    assertThat(purge).isNotDone();
    setSpareBytes(0);
    assertErased(scenario.awaitResult(purge));
  }

  @Test
  void purgeStopsAReadOfTheEvictedCopy() {
    startHandoff("south");
    CompletableFuture<GatedResponse> response = new CompletableFuture<>();
    SimulatedSocket socket =
        scenario.cluster.startRead(scenario.leader, "large", null, response::complete);
    socket.setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(200);

    purgePatient("large");
    socket.setSpeed(SimulatedSocket.Speed.FAST);
    scenario.scheduler.runFor(5_000);

    assertThat(response).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"south", "north,south,east", "south,east,west"})
  void patientIsPurgedAndErased(String teams) {
    CompletableFuture<?> assignment = startHandoff(teams.split(",", -1));

    assertErased(purgePatient("large"));

    assertThat(assignment).isDone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"north,south,east", "east,south,west"})
  void handoffResumesAfterThePurgeOfARecord(String teams) {
    CompletableFuture<?> assignment = startHandoff(teams.split(",", -1));

    assertErased(purgePatient("large", "chart"));
    assertThat(assignment).isNotDone();

    setSpareBytes(10 * RESERVE_BYTES);
    scenario.awaitResult(assignment);
    assertThat(
            scenario.awaitResult(scenario.pushRecord(scenario.leader, "large", "visit")).version())
        .isEqualTo(PHOTO_COUNT + 2);
  }

  @Test
  void laterReassignmentRemovesThePatient() {
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    CompletableFuture<?> assignment = startHandoff("north", "south", "east");
    assertThat(scenario.pullEvents(reader, scenario.leader))
        .anyMatch(event -> event.contains("large"));

    var _ = scenario.administrator.assignPatient("large", List.of("south"));
    scenario.scheduler.runFor(5_000);

    reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    assertThat(scenario.pullEvents(reader, scenario.leader))
        .noneMatch(event -> event.contains("large"));
    setSpareBytes(10 * RESERVE_BYTES);
    scenario.awaitResult(assignment);
    assertThat(readPatient().teams()).containsExactly("south");
  }

  @Test
  void mirrorThatAwaitsItsTakeoverLosesThePatient() {
    setSpareBytes(10 * RESERVE_BYTES);
    scenario.awaitResult(scenario.administrator.assignPatient("large", List.of("south")));
    scenario.awaitResult(scenario.administrator.assignPatient("large", List.of("south", "north")));
    setSpareBytes(0);
    startHandoff("north");

    var _ = scenario.administrator.assignPatient("large", List.of("east"));
    scenario.scheduler.runFor(5_000);

    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    assertThat(scenario.pullEvents(reader, scenario.leader))
        .noneMatch(event -> event.contains("large"));
  }

  @Test
  void repeatsOfTheReassignmentStartNoHandoffsBeforeAPurge() {
    for (int count = 0; count < 100; count++) {
      var _ = scenario.administrator.assignPatient("large", List.of("north", "south"));
    }
    scenario.scheduler.runFor(5_000);
    purgePatient("large", "chart");
    long startMillis = scenario.scheduler.getTimeMillis();

    purgePatient("large", "other");

    assertThat(scenario.scheduler.getTimeMillis() - startMillis).isLessThan(3_000);
  }

  @Test
  void reassignmentIsUndoneWithoutSpace() {
    CompletableFuture<?> assignment = startHandoff("north", "south", "east");

    scenario.awaitResult(scenario.administrator.assignPatient("large", List.of("north")));

    scenario.awaitResult(assignment);
    assertThat(readPatient().teams()).containsExactly("north");
  }

  @Test
  void discardedWriteIsPurged() {
    Mutation held = Mutation.of("held", "large", Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(
            scenario.leader, SimulatedCluster.ADMINISTRATOR, List.of(held)));
    scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.leader,
            node ->
                node.getHeldWriteService()
                    .discardHeldWrites(AdminCall.of("admin"), "large", List.of("held"), null)));
    startHandoff("south");

    String purge = purgePatient("large", HeldWrite.createPurgeId("held"));
    startHandoff("east");

    assertErased(purge);
  }

  @Test
  void smallHandoffLeavesHalfOfTheReserve() {
    setSpareBytes(-RESERVE_BYTES / 2);
    CompletableFuture<?> assignment =
        scenario.administrator.assignPatient("unrelated", List.of("south"));
    scenario.scheduler.runFor(5_000);
    assertThat(assignment).isNotDone();

    setSpareBytes(-RESERVE_BYTES / 4);
    scenario.awaitResult(assignment);
  }

  private CompletableFuture<?> startHandoff(String... teams) {
    CompletableFuture<?> assignment = scenario.administrator.assignPatient("large", List.of(teams));
    scenario.scheduler.runFor(5_000);
    assertThat(assignment).isNotDone();
    return assignment;
  }

  private List<WriteStatus> readStatuses() {
    List<WriteQuery> queries =
        Stream.of("applied", "held", "unsent")
            .map(key -> new WriteQuery("large", key, List.of("chart")))
            .toList();
    return scenario.awaitResult(
        scenario.cluster.readWriteStatuses(scenario.otherNode, Scenario.NURSE, queries));
  }

  /** Returns the response or the refusal. */
  private Object readAsReviewer() {
    CompletableFuture<Object> result = new CompletableFuture<>();
    var checkers = scenario.cluster.getCheckers();
    SimulatedNode node = scenario.leader;
    SimulatedSocket socket =
        new SimulatedSocket(
            checkers,
            node,
            checkers.createReadChecker("large"),
            SimulatedSocket.Speed.FAST,
            new SimulatedSocket.Receiver() {
              @Override
              public void onResponse(GatedResponse response) {
                result.complete(response);
              }

              @Override
              public void onRefusal(ApiException refusal) {
                result.complete(refusal);
              }
            });
    var reviewer = new HeldWriteService.Reviewer("reviewer", List.of("north", "south"));
    node.getMachine()
        .getLoop()
        .execute(
            () ->
                node.getProcess()
                    .getHeldWriteService()
                    .readHeldWrite("large", "held", reviewer, socket));
    return scenario.awaitResult(result);
  }

  private String purgePatient(String patient, String... records) {
    return scenario.awaitResult(scenario.administrator.purgePatient(patient, List.of(records)));
  }

  private void assertErased(String purge) {
    var _ =
        scenario.administrator.repeatCall(
            "sweep",
            node -> node.getAdminService().startErasureSweep(AdminCall.of("operator")),
            _ -> {});
    scenario.scheduler.runFor(SWEEP_DURATION_MILLIS);
    assertThat(readStage(purge)).isEqualTo(Purge.Stage.ERASED);
  }

  private List<String> findStoredMarkers() {
    return scenario.cluster.getNodes().stream()
        .flatMap(node -> Stream.concat(node.scanStores().stream(), node.scanLog().stream()))
        .toList();
  }

  private GatedResponse.Patient readPatient() {
    CompletableFuture<GatedResponse> response = new CompletableFuture<>();
    scenario.cluster.startRead(scenario.leader, "large", null, response::complete);
    return (GatedResponse.Patient) scenario.awaitResult(response);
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
