package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.data.admission.DiskSpace;
import io.epochsync.cluster.data.admission.Shortage;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cluster refuses when it lacks a resource, or when a device has used a quota. */
final class RefusalTest {
  private static final Shortage DISK_SHORTAGE = new Shortage(Shortage.Kind.DISK, "lacks disk");

  private final Scenario scenario = new Scenario(1);
  private int keyCount;

  @BeforeEach
  void importPatients() {
    scenario.importPatient("p1", "north");
    scenario.importPatient("p2", "north");
  }

  @Test
  void shortageOfAMinorityRefusesNothing() {
    setShortage(DISK_SHORTAGE, scenario.leader);

    assertThat(pushMutations(List.of(createWrite("p1"))))
        .extracting(MutationResult::status)
        .containsExactly(Status.APPLIED);
  }

  @Test
  void backlogOfAFullFollowerLimitsNewDataUntilItHasSpace() {
    scenario.otherNode.getMachine().getDisk().limitFreeBytes(2_000);
    scenario.cluster.getNodes().forEach(node -> node.setDiskSpace(new DiskSpace(1 << 30, 100_000)));
    scenario.otherNode.setDiskSpace(new DiskSpace(20_000, 100_000));
    setShortage(DISK_SHORTAGE, scenario.otherNode);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "first"));

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 100; index++) {
                scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "visit" + index));
                scenario.scheduler.runFor(500);
              }
            })
        .hasMessageContaining("has no space to catch up on more log entries");
    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south")));
    scenario.awaitResult(scenario.administrator.revokeDevice(Scenario.NURSE));

    scenario.otherNode.getMachine().getDisk().removeSpaceLimit();
    scenario.scheduler.runFor(3_000);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "last"));
  }

  @Test
  void backlogOfAFullFollowerIsBoundedBetweenItsAnnouncements() {
    scenario.cluster.getNodes().forEach(node -> node.setDiskSpace(new DiskSpace(1 << 30, 100_000)));
    scenario.otherNode.getMachine().getDisk().limitFreeBytes(2_000);
    setShortage(DISK_SHORTAGE, scenario.otherNode);

    // The announced space would permit 64 MiB, and the 20 pushes have 16 MB.
    assertThatThrownBy(() -> pushImages(20))
        .hasMessageContaining("has no space to catch up on more log entries");

    scenario.scheduler.runFor(1_500);
    scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "last"));
  }

  @Test
  void backlogGrowthBetweenAnnouncementsIsLimitedByTheFreeSpace() {
    scenario.cluster.getNodes().forEach(node -> node.setDiskSpace(new DiskSpace(1 << 30, 100_000)));
    scenario.otherNode.setDiskSpace(new DiskSpace(80 << 20, 640 << 20));
    scenario.scheduler.runFor(3_000);
    scenario.otherNode.getMachine().getDisk().limitFreeBytes(2_000);
    setShortage(DISK_SHORTAGE, scenario.otherNode);

    // The free space permits 1 MiB, and the 4 pushes have 3.2 MB.
    assertThatThrownBy(() -> pushImages(4))
        .hasMessageContaining("has no space to catch up on more log entries");
  }

  @Test
  void leaderWithFullDiskRefusesNewDataUntilItHandsOver() {
    setShortage(DISK_SHORTAGE, scenario.leader);
    scenario.leader.getMachine().getDisk().limitFreeBytes(2_000);
    scenario.scheduler.runFor(300);

    assertThatThrownBy(() -> scenario.awaitResult(scenario.pushRecord(scenario.leader, "p1", "a")))
        .hasMessageContaining("node " + scenario.leader.getId() + " lacks disk");

    scenario.scheduler.runFor(5_000);
    scenario.awaitResult(scenario.pushRecord(scenario.otherNode, "p1", "b"));
  }

  @Test
  void replicaWithDiskShortageIsNotCaughtUp() {
    setShortage(DISK_SHORTAGE, scenario.otherNode);

    ClusterStatus status =
        scenario.awaitResult(scenario.leader.getProcess().getClusterService().getStatus());
    assertThat(status.partitions())
        .flatMap(ClusterStatus.Group::replicas)
        .isNotEmpty()
        .allMatch(
            replica -> replica.isCaughtUp() == (replica.node() != scenario.otherNode.getId()));
  }

  @Test
  void shortageOfAMajorityRefusesOnlyNewData() {
    setShortage(DISK_SHORTAGE, scenario.leader, scenario.otherNode);

    assertThatThrownBy(() -> pushMutations(List.of(createWrite("p1"))))
        .hasMessageContainingAll(
            "partition 0 accepts no new data", "node " + scenario.leader.getId() + " lacks disk");
    DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");
    assertThat(scenario.pullEvents(reader, scenario.leader))
        .anyMatch(event -> event.contains("p1"));
    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south")));
    scenario.awaitResult(scenario.administrator.purgePatient("p2", List.of()));
    scenario.awaitResult(scenario.administrator.revokeDevice(Scenario.NURSE));

    setShortage(null, scenario.otherNode);
    assertThat(pushMutations(List.of(createWrite("p1"))))
        .extracting(MutationResult::reason)
        .containsExactly(Reason.DEVICE_REVOKED);
  }

  @Test
  void diskShortageRefusesNewDataWhileAnotherReplicaIsDown() {
    SimulatedNode thirdNode = scenario.cluster.getNodes().get((scenario.otherNode.getId() + 1) % 3);
    thirdNode.killProcess();
    setShortage(DISK_SHORTAGE, scenario.otherNode);

    assertThatThrownBy(() -> pushMutations(List.of(createWrite("p1"))))
        .hasMessageContaining("lacks disk, and a partition has no majority without it");
    scenario.awaitResult(scenario.administrator.purgePatient("p2", List.of()));

    thirdNode.startProcess();
    scenario.scheduler.runFor(15_000);
    assertThat(pushMutations(List.of(createWrite("p1"))))
        .extracting(MutationResult::status)
        .containsExactly(Status.APPLIED);
  }

  @Test
  void creationPastTheQuotaGetsRetryWithTheLaterWritesOfItsPatient() {
    int limit = SimulatedNode.QUOTAS.createdPatientCount();
    List<Mutation> creations = new ArrayList<>();
    for (int index = 0; index < limit; index++) {
      creations.add(createMutation("new" + index, Operation.create("chart"), true));
    }
    assertThat(pushMutations(creations))
        .extracting(MutationResult::status)
        .containsOnly(Status.APPLIED);

    Mutation excess = createMutation("excess", Operation.create("chart"), true);
    assertThat(pushMutations(List.of(excess, createWrite("excess"), createWrite("p1"))))
        .extracting(MutationResult::reason)
        .containsExactly(Reason.CREATED_PATIENT_QUOTA, Reason.CREATED_PATIENT_QUOTA, null);
  }

  @Test
  void holdPastTheQuotaGetsRetryWithTheLaterWritesOfItsPatient() {
    List<Mutation> updates = createInvalidUpdates(SimulatedNode.QUOTAS.heldWriteCount());
    assertThat(pushMutations(updates)).extracting(MutationResult::status).containsOnly(Status.HELD);

    Mutation excess = createInvalidUpdates(1).getFirst();
    assertThat(
            pushMutations(
                List.of(updates.getFirst(), excess, createWrite("p1"), createWrite("p2"))))
        .extracting(MutationResult::reason)
        .containsExactly(
            Reason.RECORD_NOT_FOUND, Reason.HELD_WRITE_QUOTA, Reason.HELD_WRITE_QUOTA, null);
  }

  @Test
  void holdsThatARevokeCancelsUseNoQuota() {
    var revoke = scenario.administrator.setMembership("north", Scenario.NURSE.user(), false);
    List<CompletableFuture<List<MutationResult>>> pushes = new ArrayList<>();
    // Some of these are decided while the revoke is in the log, and not yet applied.
    while (!revoke.isDone()) {
      pushes.add(
          scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, createInvalidUpdates(1)));
      scenario.scheduler.runFor(1);
    }
    assertThat(pushes)
        .flatMap(scenario::awaitResult)
        .extracting(MutationResult::status)
        .containsOnly(Status.HELD);

    assertRemainingQuota(SimulatedNode.QUOTAS.heldWriteCount() - pushes.size());
  }

  @Test
  void holdsWhoseProposalIsRefusedUseNoQuota() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().getDisk().limitFreeBytes(0));
    scenario.scheduler.runFor(3_000);
    var push =
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, createInvalidUpdates(10));
    scenario.scheduler.runFor(1_000);
    assertThat(push).isNotDone();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().getDisk().removeSpaceLimit());
    assertThat(scenario.awaitResult(push))
        .extracting(MutationResult::status)
        .containsOnly(Status.HELD);

    assertRemainingQuota(SimulatedNode.QUOTAS.heldWriteCount() - 10);
  }

  private void assertRemainingQuota(int heldWriteCount) {
    assertThat(pushMutations(createInvalidUpdates(heldWriteCount)))
        .extracting(MutationResult::status)
        .containsOnly(Status.HELD);
    assertThat(pushMutations(createInvalidUpdates(1)))
        .extracting(MutationResult::reason)
        .containsExactly(Reason.HELD_WRITE_QUOTA);
  }

  private List<Mutation> createInvalidUpdates(int count) {
    return Stream.generate(() -> createMutation("p1", Operation.update("missing"), false))
        .limit(count)
        .toList();
  }

  private void setShortage(Shortage shortage, SimulatedNode... nodes) {
    List.of(nodes).forEach(node -> node.setShortage(shortage));
    scenario.scheduler.runFor(3_000);
  }

  private List<MutationResult> pushMutations(List<Mutation> mutations) {
    return scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.otherNode, Scenario.NURSE, mutations));
  }

  private Mutation createWrite(String patient) {
    return createMutation(patient, Operation.create("visit" + keyCount), false);
  }

  private Mutation createMutation(String patient, Operation operation, boolean createsPatient) {
    if (createsPatient) {
      scenario.cluster.getCheckers().writes().recordImport(patient, Operations.EMPTY);
      scenario.cluster.getCheckers().access().startAssignment(patient, List.of("north"));
    }
    return new Mutation(
        "key" + keyCount++,
        patient,
        Operations.of(operation),
        Mutation.NO_BASE_VERSION,
        "north",
        true,
        createsPatient);
  }

  private void pushImages(int pushCount) {
    Random random = new Random(1);
    byte[] image = new byte[600_000];
    for (int index = 0; index < pushCount; index++) {
      random.nextBytes(image);
      String text = Base64.getEncoder().encodeToString(image);
      Operation operation = Operation.create("visit" + index, Edit.createTextField("image", text));
      pushMutations(List.of(createMutation("p1", operation, false)));
    }
  }
}
