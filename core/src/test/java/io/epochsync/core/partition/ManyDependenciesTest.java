package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Cache;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes whose {@code after} has thousands of keys. */
final class ManyDependenciesTest {
  private static final int KEY_COUNT = 5_000;

  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", NORTH);
  }

  @Test
  void lookupsLoadTheLedgerInsteadOfSearchingTheBufferForEachKey() {
    Cache images = cluster.getLeader(NORTH).getPartition().store.caches.images();
    List<String> keys = createKeys("applied", 400);
    keys.forEach(key -> writeAfter(key, List.of()));
    cluster.getLeader(NORTH).trimCaches();

    writeAfter("few", keys.subList(0, 10));
    assertThat(images.getItemCount()).isZero();
    for (String key : createKeys("many", 10)) {
      assertThat(writeAfter(key, keys).status()).isEqualTo(MutationResult.Status.APPLIED);
    }

    assertThat(images.getItemCount()).isOne();
  }

  @Test
  void reviewCountsTheObjectsOfDependencies() {
    List<String> keys = createKeys("k", KEY_COUNT);
    writeAfter("held", keys);

    PatientCopy home = cluster.getTeam(NORTH).findCopy("p1");

    assertThat(home.getImage().getLedger().findHeldMutation("held").basis().sources())
        .extracting(Basis.Source::key)
        .isEqualTo(keys);
    assertThat(
            new ReleaseInput(
                    home.getImage(),
                    new HeldGroups(home.getImage()).listGroups(List.of("held")),
                    cluster.getLeader(NORTH).getPartition().getHashes())
                .getByteCount())
        .isGreaterThan(64L * KEY_COUNT);
  }

  private static List<String> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private MutationResult writeAfter(String key, List<String> sourceKeys) {
    List<Dependency> after = sourceKeys.stream().map(PatientFixture::dependOn).toList();
    return cluster.writeMutation(
        NORTH, NURSE, PatientFixture.createDependent(key, 0, after, Operation.create(key)));
  }
}
