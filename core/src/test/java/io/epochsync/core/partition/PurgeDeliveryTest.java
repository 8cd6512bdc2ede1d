package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.createField;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A delivery with record purges for many large patients. */
final class PurgeDeliveryTest {
  private static final int DIRECTORY_PARTITION = 1;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica home = cluster.getLeader(NORTH);

  @Test
  void deliveryLoadsOnlyAPrefixOfThePurgedPatients() {
    List<String> patients =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "p" + index)
            .filter(patient -> cluster.getDirectoryPartition(patient) == DIRECTORY_PARTITION)
            .limit(16)
            .toList();
    Operation photo = Operation.create("photo", createField("jpeg", "x".repeat(1_000_000)));
    for (String patient : patients) {
      cluster.assignPatient(patient, NORTH);
      cluster.writeRecords(NORTH, patient, photo);
    }
    home.writeCheckpoint();
    home.reloadPartition();
    for (int index = 0; index < patients.size(); index++) {
      cluster.startOperation(
          Target.ofPatient(patients.get(index)),
          new AccessOperation.PurgePatient(
              Purge.formatId(DIRECTORY_PARTITION, index), List.of("photo"), null));
    }
    Outbox outbox =
        cluster.getLeader(DIRECTORY_PARTITION).getPartition().getOutbox(NORTH.partition());
    long sequence = outbox.getTrimmedSequence();

    cluster.commitCommand(
        NORTH.partition(),
        new Command.Deliver(
            DIRECTORY_PARTITION, sequence + 1, outbox.getFragmentsAfter(sequence, 256 << 10)));

    assertThat(home.getPartition().store.caches.images().getItemCount()).isBetween(1, 4);
    cluster.deliverAll();
    assertThat(patients)
        .allMatch(
            patient ->
                cluster.getTeam(NORTH).findCopy(patient).getPurgedRecords().contains("photo"));
  }
}
