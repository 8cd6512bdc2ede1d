package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Command;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Expects the failures of a known issue: a reader can have only the first writes of a group. */
final class ReleaseDeliveryTest {
  private static final int NOTE_BYTES = 400_000;

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void holdGroup() {
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p1", NORTH, SOUTH);
    holdNote("first", List.of());
    holdNote("second", List.of(PatientFixture.dependOn("first")));
  }

  @Test
  void pageDoesNotYetIncludeTheWholeGroup() {
    TestReader reader = cluster.createReader(NORTH);
    reader.pullAll();
    reader.setPageBytes(NOTE_BYTES / 4);
    releaseGroup();

    assertThat(reader.pullPage().hasMore()).isTrue();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("first");

    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("first", "second");
  }

  @Test
  void mirrorDoesNotYetApplyTheGroupAtOnce() {
    TestReader reader = cluster.createReader(SOUTH);
    reader.pullAll();
    releaseGroup();

    while (reader.getRecords("p1").isEmpty()) {
      assertThat(cluster.deliverFragment(NORTH.partition(), SOUTH.partition())).isTrue();
      reader.pullAll();
    }
    assertThat(reader.getRecords("p1")).containsOnlyKeys("first");

    cluster.deliverAll();
    reader.pullAll();
    assertThat(reader.getRecords("p1")).containsOnlyKeys("first", "second");
  }

  /** The update of a record that does not exist is held, and its release creates the record. */
  private void holdNote(String key, List<Dependency> after) {
    Operation update =
        Operation.update(key, TestCluster.createField("note", "a".repeat(NOTE_BYTES)));
    MutationResult result =
        cluster.writeMutation(NORTH, NURSE, PatientFixture.createDependent(key, 0, after, update));
    assertThat(result.status()).isEqualTo(MutationResult.Status.HELD);
  }

  private void releaseGroup() {
    cluster.commitCommand(
        NORTH.partition(),
        new Command.Review(
            NORTH.name(),
            "p1",
            Command.Review.Action.RELEASE,
            List.of("first", "second"),
            null,
            "admin",
            null,
            1));
  }
}
