package io.epochsync.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.Edit;
import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.Operation;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies the disks of a running cluster, and later restores them with clocks that are set back by
 * different times. Java clients write throughout, on faulty links.
 */
final class RestoreTest {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final List<String> PATIENTS = List.of("single", "shared", "purged");
  private static final String ADMITTED_PATIENT = "admitted";
  private static final Author REVOKED_DEVICE = new Author("nurse-2", "tablet");

  private final List<SyncClient> clients = new ArrayList<>();
  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private Administrator administrator;
  private Choices choices;
  private NoteWriter notes;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("restore.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replayLosesNoNoteAndReplacesNoUnseenDose(long seed) {
    startCluster(seed);
    writeNotes(20);
    List<SimulatedNode.Backup> backups =
        cluster.getNodes().stream().map(SimulatedNode::createBackup).toList();
    writeNotes(15);
    SimulatedNode restarted = choices.selectElement(cluster.getNodes());
    restarted.killProcess();
    writeNotes(15);
    restarted.startProcess();
    clients
        .getFirst()
        .write(Edit.of(ADMITTED_PATIENT, Operation.create("chart")).createPatientIn("north"));
    awaitResult(clients.getFirst().sync(Duration.ofMillis(TIMEOUT_MILLIS)));
    // These tablets miss the removals, so they still have their writes after the restore.
    clients.getLast().stopFollowing();
    clients.getFirst().stopFollowing();
    removeData();

    restoreBackups(backups);
    clients.forEach(SyncClient::startFollowing);
    writeNotes(10);
    scheduler.runFor(15_000);
    assertThat(clients.getFirst().getPatient(ADMITTED_PATIENT))
        .as("a copy that any page of the closed cluster would delete")
        .isPresent();
    removeData();
    awaitResult(
        administrator.repeatChange(
            "open", (process, call) -> process.getClusterService().openCluster(call), _ -> {}));
    writeNotes(30);

    notes.repairLinks();
    for (int round = 0; round < 2; round++) {
      clients.forEach(client -> awaitResult(client.sync(Duration.ofMillis(TIMEOUT_MILLIS))));
    }
    assertThat(clients.getLast().listTeams()).isEmpty();
    for (SyncClient client : clients.subList(0, 2)) {
      assertThat(client.getPatient("purged")).isEmpty();
      assertThat(client.getPatient(ADMITTED_PATIENT)).isEmpty();
    }
    Set<String> heldKeys = awaitResult(NoteWriter.listHeldKeys(administrator));
    List.of("single", "shared").forEach(patient -> checkChart(patient, heldKeys));
  }

  @Test
  void nodeServesNoReviewUntilTheControllerHasItsDeclaration() {
    startCluster(0);
    cluster.getNodes().stream().skip(1).forEach(SimulatedNode::killProcess);
    var process = cluster.getNodes().getFirst().getProcess();

    process.declareRestore("drill");
    scheduler.runFor(5_000);

    assertThatThrownBy(process::getHeldWriteService).hasMessageContaining("closed after a restore");
    assertThatThrownBy(process::getAdminService).hasMessageContaining("closed after a restore");
  }

  private void startCluster(long seed) {
    scheduler = new Scheduler(seed);
    choices = new Choices(scheduler.createRandom());
    cluster = new SimulatedCluster(scheduler, ClusterShape.createDefault(4));
    administrator = new Administrator(cluster, cluster.getNodes());
    awaitResult(administrator.createTeam("north"));
    awaitResult(administrator.createTeam("south"));
    notes = new NoteWriter(cluster, choices);
    for (String patient : PATIENTS) {
      List<String> teams = patient.equals("single") ? List.of("north") : List.of("south", "north");
      awaitResult(administrator.importPatient(patient, teams, NoteWriter.NEW_CHART));
    }
    for (String team : List.of("north", "south", "north")) {
      Author author = new Author("nurse-" + clients.size(), "tablet");
      awaitResult(administrator.setMembership(team, author.user(), true));
      clients.add(notes.openClient(author, new MemoryStorage()));
    }
    cluster.getCheckers().disableChecks();
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    for (SyncClient client : clients) {
      awaitResult(client.sync(Duration.ofMillis(TIMEOUT_MILLIS)));
      client.startFollowing();
    }
  }

  private void writeNotes(int noteCount) {
    for (int index = 0; index < noteCount; index++) {
      SyncClient client = choices.selectElement(clients);
      String patient = choices.selectElement(PATIENTS);
      client.getPatient(patient).ifPresent(view -> notes.writeNote(client, view));
      scheduler.runFor(choices.drawLogUniform(1, 1000));
    }
  }

  private void removeData() {
    for (String patient : List.of("purged", ADMITTED_PATIENT)) {
      var request = new AdminService.PurgeRequest(patient, List.of(), null);
      awaitResult(
          administrator.repeatChange(
              "purge", (process, call) -> process.getAdminService().purge(call, request), _ -> {}));
    }
    awaitResult(
        administrator.repeatChange(
            "revoke",
            (process, call) ->
                process
                    .getAdminService()
                    .revokeDevice(call, REVOKED_DEVICE.user(), REVOKED_DEVICE.device()),
            _ -> {}));
  }

  private void restoreBackups(List<SimulatedNode.Backup> backups) {
    cluster.getNodes().forEach(node -> node.restoreBackup(backups.get(node.getId())));
    // Delayed pushes of the lost history fail meanwhile.
    scheduler.runFor(15_000);
    for (SimulatedNode node : cluster.getNodes()) {
      node.startProcess();
      node.setClockError(-choices.drawLogUniform(1_000, 86_400_000));
      node.getProcess().declareRestore("drill");
    }
    scheduler.runUntil(
        "the nodes are ready",
        TIMEOUT_MILLIS,
        () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
  }

  private void checkChart(String patient, Set<String> heldKeys) {
    PatientView view = clients.getFirst().getPatient(patient).orElseThrow();
    assertThat(view.version().getNumber())
        .as("versions of %s", patient)
        .isEqualTo(view.records().size() - 1);
    assertThat(notes.listNotes(patient))
        .as("notes of %s", patient)
        .isNotEmpty()
        .allMatch(note -> view.records().containsKey(note.name()) != heldKeys.contains(note.key()));
    NoteWriter.checkDoses(view);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future, TIMEOUT_MILLIS);
  }
}
