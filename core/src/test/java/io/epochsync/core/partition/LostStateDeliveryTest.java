package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.message.EncodedMessage;
import io.epochsync.core.message.Message;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition that has lost entries can get messages about state that it no longer has. */
final class LostStateDeliveryTest {
  private static final int SOURCE_PARTITION = 3;

  private final TestCluster cluster = new TestCluster();

  @Test
  void deliveryEndsBeforeAMessageThatDependsOnLostState() {
    String patient =
        IntStream.range(0, 100)
            .mapToObj(index -> "p" + index)
            .filter(id -> cluster.getDirectoryPartition(id) == NORTH.partition())
            .findFirst()
            .orElseThrow();
    cluster.assignPatient(patient, NORTH);
    Partition partition = cluster.getLeader(NORTH).getPartition();
    String team = NORTH.name();
    Assignment assignment = partition.findCopy(team, patient).getAssignment();
    Message.Reassign reassign = new Message.Reassign(team, "lost", assignment);
    Operations operations = Operations.of(Operation.create("visit"));
    long sequence = partition.getAppliedSequence(SOURCE_PARTITION);

    assertThat(
            List.<Message>of(
                new Message.Report(Target.ofPatient(patient)),
                new Message.Report(Target.ofUser("lost")),
                new Message.ReportFindings("lost", new PurgeFindings(true, List.of())),
                new Message.ReportAbsence("lost", List.of(team)),
                new Message.Mirror(team, "lost", 1, "nurse", 0, operations),
                new Message.Mirror(team, patient, 2, "nurse", 0, operations),
                new Message.Barrier(team, "lost", assignment),
                new Message.Activate(team, "lost"),
                new Message.Evict(team, "lost", false),
                reassign,
                new Message.Move(reassign),
                new Message.Resume(reassign, List.of())))
        .allSatisfy(
            message ->
                assertThat(
                        cluster.commitCommand(
                            NORTH.partition(),
                            new Command.Deliver(
                                SOURCE_PARTITION,
                                sequence + 1,
                                List.of(EncodedMessage.encodeFragment(message)))))
                    .isEqualTo(new CommandResult.Delivered(sequence)));
  }
}
