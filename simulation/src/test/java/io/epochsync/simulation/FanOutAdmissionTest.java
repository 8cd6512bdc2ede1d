package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes to a patient of nine teams, on disks that have space for one copy but not for all. */
final class FanOutAdmissionTest {
  private static final long RESERVE_BYTES = 100 << 20;
  private static final List<String> TEAMS =
      IntStream.range(0, 9).mapToObj(index -> "t" + index).toList();
  private static final Field PHOTO = createPhoto(100_000);

  /** Eight copies of {@link #PHOTO} count about 2.4 MB, of which a third of this space has one. */
  private static final long SPACE_FOR_ONE_WRITE = 9_000_000;

  private static final long SPACE_FOR_NO_WRITE = 3_000_000;
  private static final String REFUSAL = "lacks disk: the copies for the patient's teams need";

  private long peerByteCount;
  private final Scenario scenario =
      new Scenario(ClusterShape.createDefault(1), (_, _, byteCount) -> peerByteCount += byteCount);

  @BeforeEach
  void createPatients() {
    // The checkers know neither these values nor refused imports, and observe a process until it
    // ends.
    scenario.cluster.getCheckers().disableChecks();
    scenario.cluster.getNodes().forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes().forEach(SimulatedNode::startProcess);
    scenario.scheduler.runFor(15_000);

    TEAMS.forEach(team -> scenario.awaitResult(scenario.administrator.createTeam(team)));
    scenario.importPatient("shared", TEAMS.toArray(String[]::new));
    scenario.importPatient("single", "north");
  }

  @Test
  void importNeedsSpaceForTheCopyOfEachTeam() {
    setSpareBytes(SPACE_FOR_NO_WRITE, scenario.cluster.getNodes());

    assertThatThrownBy(() -> scenario.awaitResult(importPatient("p1", TEAMS)))
        .hasMessageContaining(REFUSAL);
    scenario.awaitResult(importPatient("p2", List.of("north")));
  }

  @Test
  void spaceOfAnImportIsReservedUntilAfterItsHandoff() {
    setSpareBytes(SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    scenario.awaitResult(importPatient("p1", TEAMS));

    assertThatThrownBy(() -> scenario.awaitResult(importPatient("p2", TEAMS)))
        .hasMessageContaining(REFUSAL);
    scenario.awaitResult(importPatient("p1", TEAMS));
    scenario.scheduler.runFor(3_000);
    scenario.awaitResult(importPatient("p2", TEAMS));
  }

  @Test
  void pushNeedsSpaceForTheCopyOfEachTeam() {
    setSpareBytes(SPACE_FOR_NO_WRITE, scenario.cluster.getNodes());

    assertThatThrownBy(() -> pushOperation("shared", Operation.create("photo", PHOTO)))
        .hasMessageContaining(REFUSAL);
    assertApplied("single", Operation.create("photo", PHOTO));
    assertApplied("shared", Operation.create("note"));

    setSpareBytes(SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    assertApplied("shared", Operation.create("photo", PHOTO));
    scenario.scheduler.runFor(3_000);
    assertApplied("shared", Operation.create("second-photo", PHOTO));
  }

  @Test
  void oneNodeWithoutSpaceRefusesCopiesOnlyWhileAnotherIsDown() {
    setSpareBytes(100 * SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    setSpareBytes(0, List.of(scenario.leader));
    assertApplied("shared", Operation.create("photo", PHOTO));

    scenario.otherNode.killProcess();
    scenario.scheduler.runFor(5_000);

    assertThatThrownBy(() -> pushOperation("shared", Operation.create("second-photo", PHOTO)))
        .hasMessageContaining("node " + scenario.leader.getId() + " " + REFUSAL);
  }

  @Test
  void releaseNeedsSpaceForTheCopyOfEachTeam() {
    pushOperation("shared", Operation.update("missing", PHOTO));
    setSpareBytes(SPACE_FOR_NO_WRITE, scenario.cluster.getNodes());

    assertThatThrownBy(() -> releaseWrite("shared", "missing")).hasMessageContaining(REFUSAL);

    setSpareBytes(SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    assertThat(releaseWrite("shared", "missing"))
        .isInstanceOf(HeldWriteService.ReleaseResult.Released.class);
  }

  @Test
  void releaseIsRefusedInAShortage() {
    pushOperation("single", Operation.update("missing", PHOTO));
    Shortage shortage = new Shortage(Shortage.Kind.DISK, "lacks disk");
    scenario.cluster.getNodes().forEach(node -> node.setShortage(shortage));
    scenario.scheduler.runFor(3_000);

    assertThatThrownBy(() -> releaseWrite("single", "missing"))
        .hasMessageContaining("accepts no new data");
  }

  @Test
  void largeHandoffWaitsForSpaceWhileSmallOnesAndRevokesContinue() {
    assertApplied("single", Operation.create("photo", createPhoto(900_000)));
    setSpareBytes(0, scenario.cluster.getNodes());

    CompletableFuture<?> assignment = scenario.administrator.assignPatient("single", TEAMS);
    scenario.awaitResult(scenario.administrator.assignPatient("shared", List.of("south")));
    scenario.awaitResult(scenario.administrator.revokeDevice(Scenario.NURSE));
    scenario.scheduler.runFor(20_000);
    assertThat(assignment).isNotDone();

    setSpareBytes(10 * SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    scenario.awaitResult(assignment);
  }

  @Test
  void handoffWaitsUntilItsNodesShareHasSpaceForTheLogAndTheRows() {
    for (int index = 0; index < 4; index++) {
      assertApplied("single", Operation.create("photo" + index, createPhoto(900_000)));
    }
    // All copies fit, but a third of the space has no copy with its log entries.
    setSpareBytes(12_000_000, scenario.cluster.getNodes());

    CompletableFuture<?> assignment =
        scenario.administrator.assignPatient("single", List.of("north", "t0", "t1"));
    scenario.scheduler.runFor(20_000);
    assertThat(assignment).isNotDone();

    setSpareBytes(23_000_000, scenario.cluster.getNodes());
    scenario.awaitResult(assignment);
  }

  @Test
  void handoffSendsOneCopyAtATimeIfItsShareHasNoSpaceForMore() {
    assertApplied("single", Operation.create("photo", createPhoto(900_000)));
    setSpareBytes(SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());

    scenario.awaitResult(scenario.administrator.assignPatient("single", TEAMS));

    assertApplied("single", Operation.create("note"));
  }

  @Test
  void runningHandoffStopsAtItsFloor() {
    for (int index = 0; index < 10; index++) {
      assertApplied("single", Operation.create("photo" + index, createPhoto(900_000)));
    }
    setSpareBytes(100 * SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    // The 8 batches of chunks then take longer than an announcement of the space.
    scenario
        .cluster
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(200_000, 0, 0, 0, 0));
    CompletableFuture<?> assignment =
        scenario.administrator.assignPatient("single", List.of("south"));
    // A call of the status would take as long as several batches on this network.
    long startByteCount = peerByteCount;
    for (int count = 0; peerByteCount < startByteCount + (1 << 20); count++) {
      assertThat(count).as("polls before the first chunks").isLessThan(200);
      scenario.scheduler.runFor(100);
    }

    setSpareBytes(0, scenario.cluster.getNodes());
    scenario.scheduler.runFor(30_000);
    assertThat(assignment).isNotDone();

    setSpareBytes(100 * SPACE_FOR_ONE_WRITE, scenario.cluster.getNodes());
    scenario.awaitResult(assignment);
  }

  @Test
  void releaseThatWaitsForAHandoffAddsNoLogEntries() {
    assertApplied("single", Operation.create("photo", createPhoto(900_000)));
    pushOperation("single", Operation.update("missing"));
    setSpareBytes(0, scenario.cluster.getNodes());
    List<String> teams = Stream.concat(Stream.of("north"), TEAMS.stream()).toList();
    var _ = scenario.administrator.assignPatient("single", teams);
    scenario.scheduler.runFor(1_000);
    long appliedIndex = getAppliedIndex();

    assertThatThrownBy(() -> releaseWrite("single", "missing")).hasMessageContaining("is moving");

    assertThat(getAppliedIndex() - appliedIndex).isLessThan(20);
  }

  private long getAppliedIndex() {
    return scenario
        .awaitResult(scenario.leader.getProcess().getClusterService().getStatus())
        .partitions()
        .getFirst()
        .replicas()
        .getFirst()
        .appliedIndex();
  }

  private void setSpareBytes(long byteCount, List<SimulatedNode> nodes) {
    DiskSpace space = new DiskSpace(RESERVE_BYTES + byteCount, RESERVE_BYTES);
    nodes.forEach(node -> node.setDiskSpace(space));
    scenario.scheduler.runFor(3_000);
  }

  private CompletableFuture<?> importPatient(String patient, List<String> teams) {
    var line =
        new AdminService.ImportedPatient(
            patient, teams, Operations.of(Operation.create("photo", PHOTO)));
    return scenario.cluster.callNode(
        scenario.otherNode,
        process -> process.getAdminService().importPatients(AdminCall.of("admin"), List.of(line)));
  }

  private void assertApplied(String patient, Operation operation) {
    assertThat(pushOperation(patient, operation).status()).isEqualTo(MutationResult.Status.APPLIED);
  }

  /** The key of the mutation is the ID of its record. */
  private MutationResult pushOperation(String patient, Operation operation) {
    Mutation mutation = Mutation.of(operation.record(), patient, Operations.of(operation));
    return scenario
        .awaitResult(
            scenario.cluster.pushMutations(
                scenario.leader, SimulatedCluster.ADMINISTRATOR, List.of(mutation)))
        .getFirst();
  }

  private HeldWriteService.ReleaseResult releaseWrite(String patient, String key) {
    var release = new HeldWriteService.Release(List.of(key), null, false, null, false);
    return scenario.awaitResult(
        scenario.cluster.callNode(
            scenario.otherNode,
            process ->
                process
                    .getHeldWriteService()
                    .releaseHeldWrites(AdminCall.of("admin"), patient, release, null)));
  }

  private static Field createPhoto(int length) {
    byte[] bytes = new byte[length * 3 / 4];
    new Random(1).nextBytes(bytes);
    return Field.of("jpeg", '"' + Base64.getEncoder().encodeToString(bytes) + '"');
  }
}
