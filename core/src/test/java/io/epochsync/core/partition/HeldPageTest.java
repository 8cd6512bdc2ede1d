package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Table;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large held and discarded writes, whose operations a patient's image must not include. */
final class HeldPageTest {
  private static final int PHOTO_BYTES = 1_000_000;
  private static final Field PHOTO = TestCluster.createField("jpeg", "x".repeat(PHOTO_BYTES));

  private final TestCluster cluster = new TestCluster();
  private TeamRef home = NORTH;

  @BeforeEach
  void createPatient() {
    cluster.assignPatient("p1", home);
  }

  @Test
  void writesStayReadableAndReleasableOutsideTheImageAlsoAfterAHandoff() {
    holdPhoto("discarded");
    holdPhoto("held");
    cluster.resolveHeldWrite(home, "p1", "discarded", false);
    assertThat(restartAndLoadImage().estimateBytes()).isLessThan(PHOTO_BYTES);

    home = SOUTH;
    cluster.assignPatient("p1", home);

    assertThat(restartAndLoadImage().readHeldMutations(List.of("discarded", "held")))
        .extracting(HeldMutation::operations)
        .containsExactly(createUpdates("discarded"), createUpdates("held"));
    cluster.resolveHeldWrite(home, "p1", "held", true);
    TestReader reader = cluster.createReader(home);
    reader.pullAll();
    assertThat(reader.getRecords("p1").get("held-photo").get("jpeg")).hasSize(PHOTO_BYTES + 2);
  }

  @Test
  void purgesEraseThePagesOfTheirWrites() {
    Stream.of("a", "b", "c").forEach(this::holdPhoto);
    cluster.resolveHeldWrite(home, "p1", "a", false);
    restartAndLoadImage();
    assertThat(findStoredMarkers()).containsExactlyInAnyOrder("a", "b", "c");

    cluster.purgePatient("p1", HeldWrite.createPurgeId("a"));
    cluster.purgePatient("p1", "b-note");

    List<Operation> remaining = List.of(Operation.update("b-photo", PHOTO));
    assertThat(getImage().readHeldMutations(List.of("a", "b")))
        .extracting(held -> held.operations().decode())
        .containsExactly(remaining);
    assertThat(restartAndLoadImage().readHeldMutations(List.of("b")).getFirst().operations())
        .isEqualTo(Operations.encode(remaining));
    assertThat(findStoredMarkers()).containsExactly("c");
  }

  @Test
  void migrationFoldsTheLongJournalOfAnEarlierRelease() {
    // This many small writes keep checkpoints from folding, as the large ones did in that release.
    Operations deletion = Operations.of(Operation.delete("r"));
    List<Mutation> smallWrites =
        IntStream.range(0, 40_000)
            .mapToObj(index -> Mutation.of("k" + index, "p1", deletion))
            .toList();
    Command push =
        new Command.Push(
            home.name(), NURSE, new Authority.Denied(Reason.DEVICE_REVOKED, 1), smallWrites);
    cluster.commitCommand(home.partition(), push);
    cluster.getLeader(home).writeCheckpoint();
    List<String> keys = IntStream.range(0, 10).mapToObj(index -> "photo-" + index).toList();
    for (String key : keys) {
      holdPhoto(key);
      cluster.getLeader(home).writeCheckpoint();
    }
    assertThat(countInlineBytes(getImage())).isGreaterThan(10L * PHOTO_BYTES);

    cluster.getLeader(home).getPartition().getHeldListing().migrateContent();

    PatientImage image = restartAndLoadImage();
    assertThat(countInlineBytes(image)).isLessThan(PHOTO_BYTES);
    assertThat(image.getLedger().getHeldMutations()).hasSize(smallWrites.size() + keys.size());
    assertThat(image.readHeldMutations(keys))
        .extracting(HeldMutation::operations)
        .isEqualTo(keys.stream().map(HeldPageTest::createUpdates).toList());
  }

  @Test
  void discardedWritesHaveALimitUntilOneIsPurged() {
    for (int index = 0; index < Limits.MAX_UNAPPLIED_BYTES_PER_PATIENT / PHOTO_BYTES; index++) {
      assertThat(holdPhoto("k" + index).reason()).isEqualTo(Reason.RECORD_NOT_FOUND);
      cluster.resolveHeldWrite(home, "p1", "k" + index, false);
      cluster.getLeader(home).writeCheckpoint();
    }

    MutationResult refusal = holdPhoto("excess");

    assertThat(refusal.reason()).isEqualTo(Reason.HELD_WRITE_QUOTA);
    assertThat(refusal.detail()).contains("purge discarded writes");
    cluster.purgePatient("p1", HeldWrite.createPurgeId("k0"));
    assertThat(holdPhoto("excess").reason()).isEqualTo(Reason.RECORD_NOT_FOUND);
  }

  private static Operations createUpdates(String key) {
    return Operations.of(
        Operation.update(key + "-note", MarkerScanner.createMarkedField(key.replace("-", ""))),
        Operation.update(key + "-photo", PHOTO));
  }

  private static long countInlineBytes(PatientImage image) {
    return image.getLedger().getHeldMutations().stream()
        .mapToLong(held -> held.operations().getByteCount())
        .sum();
  }

  private MutationResult holdPhoto(String key) {
    return cluster.writeMutation(home, NURSE, Mutation.of(key, "p1", createUpdates(key)));
  }

  private PatientImage getImage() {
    return cluster.getTeam(home).findCopy("p1").getImage();
  }

  private PatientImage restartAndLoadImage() {
    cluster.getLeader(home).writeCheckpoint();
    cluster.getLeader(home).reloadPartition();
    return getImage();
  }

  private Set<String> findStoredMarkers() {
    return MarkerScanner.findMarkers(
        visitor ->
            cluster
                .getLeader(home)
                .getStore()
                .scanPrefix(Table.PATIENT_CONTENT.getPrefix(), (_, row) -> visitor.accept(row)));
  }
}
