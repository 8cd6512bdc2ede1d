package io.epochsync.core.partition;

import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Cache;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which images of patients with long buffers stay in a cache whose budget is 0. */
final class ImageRetentionTest {
  private static final List<String> PATIENTS = List.of("p1", "p2", "p3");
  private static final int HELD_COUNT = 10_000;

  private final TestCluster cluster = new TestCluster();
  private final TestReplica leader = cluster.getLeader(NORTH);
  private final Cache images = leader.getPartition().store.caches.images();

  @BeforeEach
  void createPatients() {
    for (String patient : PATIENTS) {
      cluster.assignPatient(patient, NORTH);
      cluster.writeRecords(NORTH, patient, Operation.create("chart"));
    }
  }

  @Test
  void onlyTheLastUsedImageOfStoredHeldWritesStays() {
    createStoredLedgers();
    PATIENTS.forEach(patient -> writeNotes(patient, 2));
    List<PatientImage> loaded = PATIENTS.stream().map(this::getImage).toList();

    leader.trimCaches();

    assertThat(images.getItemCount()).isEqualTo(1);
    assertThat(getImage(PATIENTS.getLast())).isSameAs(loaded.getLast());
  }

  @Test
  void loadAboveTheBudgetDisplacesTheLastUsedImage() {
    createStoredLedgers();
    writeNotes("p1", 2);
    getImage("p1");

    images.recordLoad(1);
    leader.trimCaches();

    assertThat(images.getItemCount()).isZero();
  }

  @Test
  void imagesThatMostlyHaveBufferedEntriesAllStay() {
    PATIENTS.forEach(patient -> writeNotes(patient, 6));
    List<PatientImage> loaded = PATIENTS.stream().map(this::getImage).toList();

    leader.trimCaches();

    assertThat(PATIENTS.stream().map(this::getImage)).containsExactlyElementsOf(loaded);
  }

  @Test
  void foldedHeldWritesAreChargedForTheirObjects() {
    createStoredLedgers();
    cluster.purgePatient("p1", "chart");
    leader.writeCheckpoint();
    leader.trimCaches();

    getImage("p1");

    assertThat(images.getUsedBytes()).isGreaterThan(500L * HELD_COUNT);
  }

  private void createStoredLedgers() {
    Operations update = Operations.of(Operation.update("missing", Field.of("pulse", "60")));
    for (String patient : PATIENTS) {
      List<Mutation> writes =
          IntStream.range(0, HELD_COUNT)
              .mapToObj(index -> Mutation.of("held" + index, patient, update))
              .toList();
      cluster.commitCommand(
          NORTH.partition(),
          new Command.Push(NORTH.name(), NURSE, new Authority.AsAdministrator(), writes));
    }
    leader.writeCheckpoint();
  }

  /** From the second note on, the buffer is long. */
  private void writeNotes(String patient, int noteCount) {
    Field note = TestCluster.createField("note", "x".repeat(600_000));
    for (int index = 0; index < noteCount; index++) {
      cluster.writeRecords(NORTH, patient, Operation.update("chart", note));
    }
  }

  private PatientImage getImage(String patient) {
    return cluster.getTeam(NORTH).findCopy(patient).getImage();
  }
}
