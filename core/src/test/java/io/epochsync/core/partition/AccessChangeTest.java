package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestReader.describeEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessOutcome.Status;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Homes, mirrors, handoffs, memberships and purges across partitions. */
final class AccessChangeTest {
  private static final Target PATIENT = Target.ofPatient("p1");
  private static final Mutation VISIT =
      Mutation.of("visit", "p1", Operations.of(Operation.create("visit")));

  private final TestCluster cluster = new TestCluster();

  @Test
  void writeDependsOnTheDeliveryToEachMirrorAndSoDoesItsDuplicate() {
    cluster.assignPatient("p1", NORTH, SOUTH, EAST);
    TestReader reader = cluster.createReader(SOUTH);
    reader.pullAll();
    var first = cluster.pushMutation(NORTH, NURSE, new Authority.AsAdministrator(), VISIT);
    var duplicate = cluster.pushMutation(NORTH, NURSE, new Authority.AsAdministrator(), VISIT);
    assertThat(first.dependencies()).extracting(OutboxPosition::destination).containsExactly(1, 2);
    assertThat(duplicate.dependencies()).isEqualTo(first.dependencies());
    assertThat(reader.pullAll()).isEmpty();
    cluster.deliverAll();
    assertThat(describeEvents(reader.pullAll())).containsExactly("change p1 v1");
  }

  @Test
  void mirrorForwardsMembersAndTheHomeChecksThatItIsStillAssigned() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    assertThat(pushVisit(SOUTH, new Authority.AsMember())).isInstanceOf(WriteOutcome.Reroute.class);
    cluster.setMembership(SOUTH, NURSE, true);
    assertThat(((WriteOutcome.Forward) pushVisit(SOUTH, new Authority.AsMember())).home())
        .isEqualTo(NORTH);
    cluster.assignPatient("p1", NORTH, EAST);
    assertThat(pushVisit(NORTH, new Authority.ViaMirror("south")))
        .isInstanceOf(WriteOutcome.Reroute.class);
    assertThat(pushVisit(NORTH, new Authority.ViaMirror("east")))
        .isInstanceOf(WriteOutcome.Decided.class);
  }

  @Test
  void denialHoldsAWriteOnlyUnderTheCurrentAssignment() {
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p1", SOUTH);
    var reason = MutationResult.Reason.ACCESS_REVOKED;
    assertThat(pushVisit(SOUTH, new Authority.Denied(reason, 1)))
        .isInstanceOf(WriteOutcome.Reroute.class);
    assertThat(pushVisit(SOUTH, new Authority.Denied(reason, 2)))
        .isEqualTo(new WriteOutcome.Decided(MutationResult.refused(reason)));
    assertThat(cluster.getTeam(SOUTH).findCopy("p1").getVersion()).isZero();
  }

  @Test
  void newHomeWaitsUntilEveryMirrorHasTheOldHomesChanges() {
    assertThat(cluster.getDirectoryPartition("p1")).isNotEqualTo(EAST.partition());
    cluster.assignPatient("p1", NORTH, EAST);
    TestReader reader = cluster.createReader(EAST);
    reader.pullAll();
    cluster.writeRecords(NORTH, "p1", Operation.create("chart"));
    var outcome =
        cluster.startOperation(
            PATIENT, new AccessOperation.AssignPatient(List.of(SOUTH, EAST), null));
    cluster.deliverAllExcept(NORTH.partition(), EAST.partition());

    assertThat(outcome.get()).isNull();
    assertThat(cluster.getTeam(SOUTH).findCopy("p1").getVersion()).isEqualTo(1);
    assertThat(pushVisit(NORTH, new Authority.AsAdministrator()))
        .isInstanceOf(WriteOutcome.Reroute.class);
    assertThat(pushVisit(SOUTH, new Authority.AsAdministrator()))
        .isInstanceOf(WriteOutcome.Reroute.class);

    cluster.deliverAll();
    cluster.writeMutation(SOUTH, NURSE, VISIT);
    cluster.deliverAll();
    assertThat(outcome.get().assignmentEpoch()).isEqualTo(2);
    assertThat(describeEvents(reader.pullAll())).containsExactly("change p1 v1", "change p1 v2");
  }

  @Test
  void homeWaitsUntilALostMirrorHasEvictedThePatient() {
    cluster.assignPatient("p1", NORTH, EAST);
    TestReader reader = cluster.createReader(EAST);
    reader.pullAll();
    cluster.startOperation(PATIENT, new AccessOperation.AssignPatient(List.of(NORTH), null));
    cluster.deliverAllExcept(NORTH.partition(), EAST.partition());

    assertThat(cluster.getTeam(NORTH).findCopy("p1").getAssignment().epoch()).isEqualTo(2);
    assertThat(reader.pullAll()).isEmpty();
    assertThat(pushVisit(NORTH, new Authority.AsAdministrator()))
        .isInstanceOf(WriteOutcome.Reroute.class);

    cluster.deliverAll();
    assertThat(cluster.writeMutation(NORTH, NURSE, VISIT).version()).isEqualTo(1);
    assertThat(describeEvents(reader.pullAll())).containsExactly("remove p1 ACCESS_REVOKED");
  }

  @Test
  void reassignmentFinishesOnlyAfterTheFenceOfEachLostTeam() {
    cluster.assignPatient("p1", NORTH, SOUTH, EAST);
    var outcome =
        cluster.startOperation(PATIENT, new AccessOperation.AssignPatient(List.of(SOUTH), null));
    for (int step = 0; step < 160; step++) {
      cluster.deliverFragment(step / 4 % 4, step % 4);
    }
    int partition = cluster.getDirectoryPartition("p1");
    cluster.getLeader(partition).writeCheckpoint();
    cluster.getLeader(partition).reloadPartition();
    assertThat(cluster.getLeader(partition).getPartition().getDirectory().listPendingFences())
        .flatExtracting(Directory.PendingFence::partitions)
        .containsExactly(NORTH.partition(), EAST.partition());
    assertThat(outcome.get()).isNull();
    cluster.completeFences(partition);
    assertThat(outcome.get().status()).isEqualTo(Status.CHANGED);
  }

  @Test
  void reassignmentFencesARemainingHomeForTheLostTeamsReviewers() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.startOperation(PATIENT, new AccessOperation.AssignPatient(List.of(NORTH), null));
    for (int step = 0; step < 160; step++) {
      cluster.deliverFragment(step / 4 % 4, step % 4);
    }
    int partition = cluster.getDirectoryPartition("p1");
    assertThat(cluster.getLeader(partition).getPartition().getDirectory().listPendingFences())
        .flatExtracting(Directory.PendingFence::partitions)
        .containsExactlyInAnyOrder(NORTH.partition(), SOUTH.partition());
  }

  @Test
  void moveBetweenSingleTeamsTakesSixCommits() {
    cluster.assignPatient("p1", NORTH);
    List<Integer> partitions = new ArrayList<>();
    cluster.setCommitListener((partition, _) -> partitions.add(partition));

    assertThat(cluster.assignPatient("p1", SOUTH).status()).isEqualTo(Status.CHANGED);

    // This cluster also trims each of the three messages, which a leader does in bulk.
    assertThat(partitions).hasSize(6 + 3);
    assertThat(cluster.getTeam(NORTH).findCopy("p1")).isNull();
    assertThat(cluster.getTeam(SOUTH).findCopy("p1").getRole()).isEqualTo(PatientCopy.Role.HOME);
  }

  @Test
  void operationsOfOnePatientRunInOrderOfSubmission() {
    for (TeamRef team : List.of(NORTH, SOUTH, EAST)) {
      cluster.startOperation(PATIENT, new AccessOperation.AssignPatient(List.of(team), null));
    }
    assertThat(cluster.assignPatient("p1", EAST))
        .isEqualTo(new AccessOutcome(Status.UNCHANGED, 3, null));
    assertThat(cluster.getTeam(SOUTH).findCopy("p1")).isNull();
  }

  @Test
  void delayedCopyOfASubmissionDoesNotUndoALaterOne() {
    Command submit =
        new Command.Submit(
            PATIENT,
            new AccessRequest(
                -7, "admin", new AccessOperation.AssignPatient(List.of(NORTH), null)));
    cluster.commitCommand(cluster.getDirectoryPartition("p1"), submit);
    cluster.assignPatient("p1", SOUTH);
    cluster.commitCommand(cluster.getDirectoryPartition("p1"), submit);
    cluster.deliverAll();
    assertThat(cluster.getTeam(NORTH).findCopy("p1")).isNull();
  }

  @Test
  void olderSourceVersionDoesNotUndoARevoke() {
    Target user = Target.ofUser(NURSE.user());
    cluster.runOperation(user, new AccessOperation.SetMembership(NORTH, true, 1L));
    cluster.runOperation(user, new AccessOperation.SetMembership(NORTH, false, 3L));
    cluster.runOperation(user, new AccessOperation.SetMembership(NORTH, true, 2L));
    assertThat(cluster.getTeam(NORTH).findDenial(NURSE))
        .isEqualTo(Event.RemoveReason.MEMBERSHIP_REVOKED);
    cluster.runOperation(PATIENT, new AccessOperation.AssignPatient(List.of(SOUTH), 2L));
    cluster.runOperation(PATIENT, new AccessOperation.AssignPatient(List.of(NORTH), 2L));
    assertThat(cluster.getTeam(NORTH).findCopy("p1")).isNull();
  }

  @Test
  void revokedDeviceIsDeniedInCurrentAndLaterTeams() {
    cluster.setMembership(NORTH, NURSE, true);
    cluster.runOperation(
        Target.ofUser(NURSE.user()), new AccessOperation.RevokeDevice(NURSE.device()));
    cluster.setMembership(SOUTH, NURSE, true);
    for (TeamRef team : List.of(NORTH, SOUTH)) {
      assertThat(cluster.getTeam(team).findDenial(NURSE))
          .isEqualTo(Event.RemoveReason.DEVICE_REVOKED);
      assertThat(cluster.getTeam(team).findDenial(new Author(NURSE.user(), "phone"))).isNull();
    }
  }

  @Test
  void patientWithoutTeamsKeepsItsRecordsAndKeys() {
    cluster.assignPatient("p1", NORTH);
    cluster.writeMutation(NORTH, NURSE, VISIT);
    cluster.assignPatient("p1");
    assertThat(cluster.getTeam(NORTH).findCopy("p1")).isNull();
    cluster.assignPatient("p1", SOUTH);
    assertThat(cluster.writeMutation(SOUTH, NURSE, VISIT).duplicate()).isTrue();
    TestReader reader = cluster.createReader(SOUTH);
    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("visit");
  }

  @Test
  void purgedPatientLeavesEveryTeamAndCannotReturn() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    TestReader reader = cluster.createReader(SOUTH);
    reader.pullAll();
    cluster.writeMutation(NORTH, NURSE, VISIT);
    cluster.purgePatient("p1");
    assertThat(cluster.purgePatient("p1").status()).isEqualTo(Status.UNCHANGED);
    assertThat(cluster.assignPatient("p1", SOUTH).status()).isEqualTo(Status.PATIENT_PURGED);
    var creation =
        new AccessOperation.CreatePatient(
            List.of(SOUTH), PatientImage.encodeNewPatient(VISIT.operations()));
    assertThat(cluster.runOperation(PATIENT, creation).status()).isEqualTo(Status.PATIENT_PURGED);
    assertThat(describeEvents(reader.pullAll())).containsExactly("remove p1 PURGED");
    assertThat(cluster.getTeam(NORTH).findCopy("p1")).isNull();
    assertThat(cluster.purgePatient("p2").status()).isEqualTo(Status.PATIENT_UNKNOWN);
  }

  @Test
  void repeatedAndEarlyFragmentsAreDropped() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.writeRecords(NORTH, "p1", Operation.create("a"));
    cluster.writeRecords(NORTH, "p1", Operation.create("b"));
    Outbox outbox = cluster.getLeader(NORTH).getPartition().getOutbox(SOUTH.partition());
    long sequence = outbox.getTrimmedSequence();
    List<byte[]> fragments = outbox.getFragmentsAfter(sequence, 1000);
    assertThat(
            cluster.commitCommand(1, new Command.Deliver(0, sequence + 2, fragments.subList(1, 2))))
        .isEqualTo(new CommandResult.Delivered(sequence));
    cluster.commitCommand(1, new Command.Deliver(0, sequence + 1, fragments.subList(0, 1)));
    cluster.commitCommand(1, new Command.Deliver(0, sequence + 1, fragments));
    cluster.deliverAll();
    assertThat(cluster.getTeam(SOUTH).getFeed().getHeadOffset()).isEqualTo(2);
  }

  @Test
  void delayedDeliveryEntersTheLogWithoutItsAppliedFragments() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.writeRecords(NORTH, "p1", Operation.create("a"));
    cluster.writeRecords(NORTH, "p1", Operation.create("b"));
    Outbox outbox = cluster.getLeader(NORTH).getPartition().getOutbox(SOUTH.partition());
    long sequence = outbox.getTrimmedSequence();
    List<byte[]> fragments = outbox.getFragmentsAfter(sequence, 1000);
    cluster.deliverFragment(NORTH.partition(), SOUTH.partition());
    assertThat(
            CommandRedaction.redactCommand(
                cluster.getLeader(SOUTH).getPartition(),
                new Command.Deliver(0, sequence + 1, fragments)))
        .isEqualTo(new Command.Deliver(0, sequence + 2, fragments.subList(1, 2)));
  }

  /** Routing rejects writes on the directory's word, so the home must no longer apply any. */
  @Test
  void directoryReportsAPurgeOnlyAfterTheHomeHasAppliedIt() {
    cluster.assignPatient("p1", NORTH);
    Directory directory =
        cluster.getLeader(cluster.getDirectoryPartition("p1")).getPartition().getDirectory();
    cluster.startOperation(PATIENT, new AccessOperation.PurgePatient("purge", List.of(), null));
    assertThat(pushVisit(NORTH, new Authority.AsAdministrator()))
        .isInstanceOf(WriteOutcome.Decided.class);
    assertThat(directory.findPatient("p1").isPurged()).isFalse();
    cluster.deliverAll();
    assertThat(directory.findPatient("p1").isPurged()).isTrue();
  }

  private WriteOutcome pushVisit(TeamRef team, Authority authority) {
    return cluster.pushMutation(team, NURSE, authority, VISIT).outcomes().getFirst();
  }
}
