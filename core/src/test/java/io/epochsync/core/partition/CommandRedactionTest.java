package io.epochsync.core.partition;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CommandRedactionTest {
  private static final Operations OPERATIONS =
      Operations.of(
          Operation.create("chart", createMarkedField("chart")),
          Operation.create("visit", createMarkedField("visit")));

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void createPatient() {
    List.of(NORTH, SOUTH, EAST).forEach(team -> cluster.setMembership(team, NURSE, true));
    cluster.assignPatient("p1", NORTH);
  }

  @Test
  void writeToAPurgedRecordHasTheSameResultWithoutItsValues() {
    cluster.purgePatient("p1", "visit");
    assertThat(findMarkers(redactPush(NORTH))).containsExactly("chart");
    cluster.getLeader(NORTH).getPartition().discardPendingDecisions();
    cluster.assignPatient("p1", SOUTH, EAST);
    cluster.getLeader(SOUTH).writeCheckpoint();
    cluster.getLeader(SOUTH).reloadPartition();

    for (TeamRef team : List.of(NORTH, SOUTH, EAST)) {
      Command redacted = redactPush(team);
      assertThat(findMarkers(redacted)).isEqualTo(team.equals(SOUTH) ? Set.of("chart") : Set.of());
      assertThat(cluster.commitCommand(team.partition(), redacted))
          .isEqualTo(cluster.commitCommand(team.partition(), createPush(team)));
    }
  }

  @Test
  void teamThatBecomesTheHomeReroutesARedactedWrite() {
    Command redacted = redactPush(SOUTH);
    cluster.assignPatient("p1", SOUTH);

    var result = (CommandResult.Written) cluster.commitCommand(SOUTH.partition(), redacted);

    assertThat(result.outcomes()).containsExactly(new WriteOutcome.Reroute());
    assertThat(findMarkers(redactPush(SOUTH))).containsExactly("chart", "visit");
  }

  @Test
  void repeatedImportOfAPurgedPatientHasNoValues() {
    cluster.purgePatient("p1");
    var creation =
        new AccessOperation.CreatePatient(
            List.of(NORTH), PatientImage.encodeNewPatient(OPERATIONS));
    Command submit =
        new Command.Submit(Target.ofPatient("p1"), new AccessRequest(0, "admin", creation));
    Partition directory = cluster.getLeader(cluster.getDirectoryPartition("p1")).getPartition();

    var redacted = (Command.Submit) CommandRedaction.redactCommand(directory, submit);

    assertThat(findMarkers(submit)).hasSize(2);
    assertThat(findMarkers(redacted)).isEmpty();
    assertThat(cluster.runOperation(redacted.target(), redacted.request().operation()).status())
        .isEqualTo(AccessOutcome.Status.PATIENT_PURGED);
  }

  private Command redactPush(TeamRef team) {
    return cluster.getLeader(team).prepareCommand(createPush(team), cluster.getTimeMillis());
  }

  private static Command createPush(TeamRef team) {
    return new Command.Push(
        team.name(),
        NURSE,
        new Authority.AsMember(),
        List.of(Mutation.of("key", "p1", OPERATIONS)));
  }

  private static Set<String> findMarkers(Command command) {
    return MarkerScanner.findMarkers(Command.CODEC.encode(command));
  }
}
