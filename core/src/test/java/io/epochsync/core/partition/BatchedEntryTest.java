package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries with several pushes, whose patients are looked up before the first one is applied. */
final class BatchedEntryTest {
  private static final WriteOutcome REROUTE = new WriteOutcome.Reroute();

  private final TestCluster cluster = new TestCluster();
  private int keyCount;

  @BeforeEach
  void createPatients() {
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p2", WEST);
    cluster.setMembership(NORTH, NURSE, true);
    cluster.setMembership(WEST, NURSE, true);
  }

  @Test
  void eachPushGetsTheOutcomesOfItsOwnTeamAndAuthor() {
    assertThat(
            commitEntry(
                createPush(NORTH, NURSE, "p1", "p2", "p1"),
                createPush(NORTH, new Author("nonmember", "tablet"), "p1"),
                createPush(WEST, NURSE, "p2", "p1"),
                createPush(NORTH, NURSE, "p1")))
        .containsExactly(
            List.of(createApplied(1), REROUTE, createApplied(2)),
            List.of(REROUTE),
            List.of(createApplied(1), REROUTE),
            List.of(createApplied(3)));
  }

  @Test
  void pushAfterAnEvictionInTheSameEntryIsRerouted() {
    cluster.startOperation(
        Target.ofPatient("p1"), new AccessOperation.AssignPatient(List.of(SOUTH), null));
    int source = cluster.getDirectoryPartition("p1");
    Outbox outbox = cluster.getLeader(source).getPartition().getOutbox(NORTH.partition());
    long sequence = outbox.getTrimmedSequence();
    Command eviction =
        new Command.Deliver(source, sequence + 1, outbox.getFragmentsAfter(sequence, 1));

    assertThat(
            commitEntry(createPush(NORTH, NURSE, "p1"), eviction, createPush(NORTH, NURSE, "p1")))
        .containsExactly(List.of(createApplied(1)), List.of(REROUTE));
  }

  private List<List<WriteOutcome>> commitEntry(Command... commands) {
    return cluster.commitEntry(NORTH.partition(), List.of(commands)).stream()
        .filter(CommandResult.Written.class::isInstance)
        .map(result -> ((CommandResult.Written) result).outcomes())
        .toList();
  }

  private Command createPush(TeamRef team, Author author, String... patients) {
    Operations operations = Operations.of(Operation.create("chart"));
    return new Command.Push(
        team.name(),
        author,
        new Authority.AsMember(),
        Stream.of(patients)
            .map(patient -> Mutation.of("key" + ++keyCount, patient, operations))
            .toList());
  }

  private static WriteOutcome createApplied(long version) {
    return new WriteOutcome.Decided(MutationResult.applied(version, false, List.of()));
  }
}
