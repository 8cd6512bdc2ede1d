package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every replica keeps a summary of each held write in memory, however small the write is. */
final class HeldWriteLimitTest {
  private static final Operations DELETION = Operations.of(Operation.delete("r"));

  private final TestCluster cluster = new TestCluster();

  @Test
  void revokedDeviceCannotAddHeldWritesBeyondTheLimit() {
    cluster.assignPatient("p1", NORTH);
    int limit = Limits.MAX_HELD_WRITES_PER_PATIENT;
    assertThat(pushFromRevokedDevice(0, limit).reason()).isEqualTo(Reason.DEVICE_REVOKED);

    MutationResult excess = pushFromRevokedDevice(limit, 1);
    assertThat(excess.reason()).isEqualTo(Reason.HELD_WRITE_QUOTA);
    List<Mutation> mutations =
        List.of(
            Mutation.of("update", "p1", Operations.of(Operation.update("missing"))),
            Mutation.of("later", "p1", Operations.of(Operation.create("visit"))));
    Command push =
        cluster
            .getLeader(NORTH)
            .prepareCommand(
                new Command.Push(NORTH.name(), NURSE, new Authority.AsAdministrator(), mutations),
                cluster.getTimeMillis());
    assertThat(((CommandResult.Written) cluster.commitCommand(NORTH.partition(), push)).outcomes())
        .as("a write behind one that must be repeated")
        .containsExactly(new WriteOutcome.Decided(excess), new WriteOutcome.Reroute());
    assertThat(pushFromRevokedDevice(0, 1).reason()).as("a retry").isEqualTo(Reason.DEVICE_REVOKED);
    assertThat(cluster.writeRecords(NORTH, "p1", Operation.create("chart")).version())
        .as("a member's write")
        .isEqualTo(1);

    cluster.resolveHeldWrite(NORTH, "p1", "held0", false);
    assertThat(pushFromRevokedDevice(limit, 1).reason()).isEqualTo(Reason.DEVICE_REVOKED);
  }

  /** Returns the result of the last mutation. */
  private MutationResult pushFromRevokedDevice(int firstKey, int mutationCount) {
    List<Mutation> mutations =
        IntStream.range(firstKey, firstKey + mutationCount)
            .mapToObj(number -> Mutation.of("held" + number, "p1", DELETION))
            .toList();
    Command push =
        new Command.Push(
            NORTH.name(), NURSE, new Authority.Denied(Reason.DEVICE_REVOKED, 1), mutations);
    var written = (CommandResult.Written) cluster.commitCommand(NORTH.partition(), push);
    return ((WriteOutcome.Decided) written.outcomes().getLast()).result();
  }
}
