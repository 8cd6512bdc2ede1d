package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RepeatedKeyTest extends PatientFixture {
  @Test
  void storedKeyIsAnsweredWithoutDecodingRecords() {
    // The note makes the checkpoint fold the journal, and is too short for a page of its own.
    writeOperations(
        "note", Operation.create("note", TestCluster.createField("text", "x".repeat(40_000))));
    Mutation mutation =
        Mutation.of("key", "p1", Operations.of(Operation.create("visit", Field.of("pulse", "60"))));
    long version = writeMutation(NURSE, mutation).version();
    TestReplica leader = cluster.getLeader(home);
    leader.writeCheckpoint();
    leader.reloadPartition();

    leader.prepareCommand(
        new Command.Push(home.name(), NURSE, new Authority.AsAdministrator(), List.of(mutation)),
        cluster.getTimeMillis());

    assertThat(leader.getPartition().store.caches.images().getUsedBytes()).isBetween(1L, 4L << 10);
    assertThat(writeMutation(NURSE, mutation))
        .matches(result -> result.duplicate() && result.version() == version);
  }
}
