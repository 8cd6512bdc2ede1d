package io.epochsync.core.patient;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.testing.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PatientCopyTest {
  /** Nothing would release the index of an evicted copy from the partition's arena. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadedIndexIsAcceptedUnlessTheCopyWasEvicted(boolean isEvicted) {
    TestCluster cluster = new TestCluster();
    cluster.assignPatient("p1", NORTH);
    PatientCopy copy = cluster.getTeam(NORTH).findCopy("p1");
    copy.releaseIdleIndex();
    assertThat(copy.getIndexBytes()).isZero();
    ContentSnapshot snapshot = copy.createSnapshot();
    PatientIndex loaded = new PatientIndex(copy.getImage(), new Hashes(1), new IndexArena());

    if (isEvicted) {
      cluster.assignPatient("p1", SOUTH);
    }
    copy.offerIndex(loaded, snapshot, copy.getEntryCount());

    assertThat(copy.getIndexBytes()).isEqualTo(isEvicted ? 0 : loaded.getMemoryBytes());
  }
}
