package io.epochsync.core.partition;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.EncodedMessage;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class HandoffTest {
  private static final Mutation NOTE =
      Mutation.of("note", "p1", Operations.of(Operation.create("note", createMarkedField("note"))));

  private final TestCluster cluster = new TestCluster();
  private final TestReplica source = cluster.getLeader(NORTH);
  private final TestReplica destination = cluster.getLeader(SOUTH);

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", NORTH);
    cluster.writeRecords(NORTH, "p1", Operation.create("chart", createMarkedField("chart")));
    source.writeCheckpoint();
    cluster.writeRecords(NORTH, "p1", Operation.create("visit", createMarkedField("visit")));
  }

  @Test
  void handoffContinuesAfterRestartsOfBothPartitions() {
    startHandoff(SOUTH);
    restartReplica(source);
    for (Command.StageChunk command : exportChunks(40)) {
      restartReplica(destination);
      assertThat(stageChunk(command))
          .isEqualTo(command.chunk().isLast() ? null : command.chunk().index() + 1);
    }
    cluster.deliverAll();

    assertThat(readRecordIds()).containsExactlyInAnyOrder("chart", "visit");
    assertThat(listPatientRows(source)).isEmpty();
  }

  @Test
  void mirrorWithAnotherVersionRefusesTheLastChunk() {
    cluster.assignPatient("p1", NORTH, SOUTH);
    startHandoff(SOUTH);
    // A partition that has lost the move of the home still sends its changes.
    Message change =
        new Message.Mirror(
            SOUTH.name(), "p1", 3, "nurse", 0, Operations.of(Operation.create("note")));
    long sequence = destination.getPartition().getAppliedSequence(EAST.partition()) + 1;
    cluster.commitCommand(
        SOUTH.partition(),
        new Command.Deliver(
            EAST.partition(), sequence, List.of(EncodedMessage.encodeFragment(change))));
    List<Command.StageChunk> chunks = exportChunks(40);

    chunks.forEach(this::stageChunk);

    assertThat(stageChunk(chunks.getLast())).isEqualTo(chunks.size() - 1);
    assertThat(cluster.getTeam(SOUTH).findCopy("p1").getVersion()).isEqualTo(3);
  }

  @Test
  void purgeLeavesNoAbandonedOrDelayedChunk() {
    startHandoff(SOUTH);
    List<Command.StageChunk> abandoned = exportChunks(40);
    stageChunk(abandoned.get(0));
    destination.writeCheckpoint();
    stageChunk(abandoned.get(1));
    assertThat(stageChunk(exportChunks(30).getFirst())).isEqualTo(1);
    assertThat(stageChunk(abandoned.get(2))).isZero();
    cluster.deliverAll();
    assertThat(readRecordIds()).containsExactlyInAnyOrder("chart", "visit");

    cluster.purgePatient("p1");

    Command.StageChunk delayed = abandoned.getFirst();
    assertThat(destination.prepareCommand(delayed, cluster.getTimeMillis()))
        .isEqualTo(new Command.StageChunk(delayed.key(), null));
    assertThat(stageChunk(delayed)).isNull();
    assertThat(listPatientRows(destination)).isEmpty();
  }

  @Test
  void newHomeReceivesNoPurgedValue() {
    cluster.purgePatient("p1", "chart");

    cluster.assignPatient("p1", SOUTH);

    assertThat(findDestinationMarkers()).containsExactly("visit");
  }

  @Test
  void mirrorReceivesNoHeldWrite() {
    Authority denied = new Authority.Denied(MutationResult.Reason.ACCESS_REVOKED, 1);
    assertThat(TestCluster.getResult(cluster.pushMutation(NORTH, NURSE, denied, NOTE)).status())
        .isEqualTo(MutationResult.Status.HELD);

    cluster.assignPatient("p1", NORTH, SOUTH);

    assertThat(findDestinationMarkers()).containsExactly("chart", "visit");
  }

  @Test
  void homeTakesNoWriteUntilItsNewMirrorHasTheContent() {
    startHandoff(NORTH, SOUTH);
    assertThat(cluster.pushMutation(NORTH, NURSE, new Authority.AsAdministrator(), NOTE).outcomes())
        .containsExactly(new WriteOutcome.Reroute());

    cluster.deliverAll();
    cluster.writeMutation(NORTH, NURSE, NOTE);

    assertThat(readRecordIds()).containsExactlyInAnyOrder("chart", "visit", "note");
  }

  /** Delivers every message of the reassignment, and no chunk. */
  private void startHandoff(TeamRef... teams) {
    cluster.startOperation(
        Target.ofPatient("p1"), new AccessOperation.AssignPatient(List.of(teams), null));
    cluster.deliverFragment(cluster.getDirectoryPartition("p1"), NORTH.partition());
    cluster.deliverFragment(NORTH.partition(), SOUTH.partition());
  }

  private List<Command.StageChunk> exportChunks(int chunkBytes) {
    OutgoingHandoffs handoffs = source.getPartition().getOutgoingHandoffs();
    Handoff.Plan plan = handoffs.listHandoffs().getFirst().getPlan();
    HandoffKey key = new HandoffKey(NORTH.partition(), plan.id(), SOUTH.name());
    return new HandoffContent(
            handoffs.findSourceCopy(plan.id()), plan.recipients().getFirst().role())
        .readChunks(source.getStore(), chunkBytes).stream()
            .map(chunk -> new Command.StageChunk(key, chunk))
            .toList();
  }

  private Integer stageChunk(Command.StageChunk command) {
    return ((CommandResult.Staged) cluster.commitCommand(SOUTH.partition(), command)).nextIndex();
  }

  private Set<String> readRecordIds() {
    TestReader reader = cluster.createReader(SOUTH);
    reader.pullAll();
    return reader.getRecords("p1").keySet();
  }

  private Set<String> findDestinationMarkers() {
    destination.writeCheckpoint();
    return MarkerScanner.findMarkers(destination.getStore()::scanDisk);
  }

  private static void restartReplica(TestReplica replica) {
    replica.writeCheckpoint();
    replica.reloadPartition();
  }

  /** Returns the table of each row of content or of a handoff, after a checkpoint. */
  private static List<Table> listPatientRows(TestReplica replica) {
    replica.writeCheckpoint();
    List<Table> rows = new ArrayList<>();
    for (Table table :
        List.of(
            Table.PATIENT_CONTENT,
            Table.HANDOFF,
            Table.HANDOFF_ANNOUNCEMENT,
            Table.HANDOFF_PROGRESS)) {
      replica.getStore().scanPrefix(table.getPrefix(), (_, _) -> rows.add(table));
    }
    return rows;
  }
}
