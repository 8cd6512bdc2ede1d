package io.epochsync.core.recovery;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static io.epochsync.core.testing.TestCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.export.ExportBlocks;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReplica;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class ExportTest {
  private final TestCluster cluster = new TestCluster();
  private final TestReplica north = cluster.getLeader(NORTH);

  @Test
  void recordsNothingBeforeTheStart() {
    cluster.assignPatient("p1", NORTH);
    writeChart(NORTH, "p1", "first");

    assertThat(north.getPartition().getExportLog().getHead()).isZero();
  }

  @Test
  void refusesACursorWhosePositionResumedMemoryHasReused() {
    TestExporter exporter = new TestExporter(cluster);
    cluster.assignPatient("p1", NORTH);
    cluster.assignPatient("p2", NORTH);
    long snapshotIndex = north.getPartition().getAppliedIndex();
    long snapshotMillis = cluster.getTimeMillis();
    writeChart(NORTH, "p1", "lost");
    exporter.readAllStreams();
    cluster.truncateLog(NORTH.partition(), snapshotIndex);
    cluster.advanceTime(snapshotMillis - cluster.getTimeMillis());
    writeChart(NORTH, "p2", "kept");

    assertThatThrownBy(() -> exporter.readStream(NORTH.partition()))
        .hasMessageContaining("a history that a restore has lost");
  }

  @Test
  void numbersEntriesWithoutGapsAcrossHomesAndRestarts() {
    TestExporter exporter = new TestExporter(cluster);
    exporter.readSnapshot();
    cluster.assignPatient("p1", NORTH, SOUTH);
    writeChart(NORTH, "p1", "first");
    north.writeCheckpointWithoutFlush();
    holdWrite("held");
    north.reloadPartition();
    cluster.assignPatient("p1", SOUTH);
    cluster.resolveHeldWrite(SOUTH, "p1", "held", true);
    cluster.assignPatient("p1");

    assertThat(select(exporter.readAllStreams(), ExportEvent.Entry.class))
        .map(event -> event.sequence() + " " + event.entry().kind() + " " + event.entry().key())
        .containsExactly("1 APPLIED first", "2 HELD held", "3 RELEASED held");
  }

  @Test
  void buffersNoCopyOfAChangeAndServesItEquallyFromMemoryAndFromTheStore() {
    cluster.assignPatient("p1", NORTH);
    TestExporter early = new TestExporter(cluster);
    TestExporter late = new TestExporter(cluster);
    north.writeCheckpoint();
    String key = new UUID(1, 2).toString();
    Operations operations =
        Operations.of(
            Operation.create("large", TestCluster.createField("text", "x".repeat(10_000))),
            Operation.create("chart", createMarkedField("chart")));

    cluster.writeMutation(NORTH, NURSE, Mutation.of(key, "p1", operations));

    assertThat(north.getPartition().getBufferedBytes()).isLessThan(1_000);
    List<ExportEvent.Entry> unstored =
        select(early.readStream(NORTH.partition()), ExportEvent.Entry.class);
    assertThat(unstored)
        .singleElement()
        .matches(
            event ->
                event.sequence() == 1
                    && event.entry().key().equals(key)
                    && event.entry().operations().equals(operations));
    north.writeCheckpoint();
    north.reloadPartition();
    assertThat(select(late.readStream(NORTH.partition()), ExportEvent.Entry.class))
        .map(event -> ExportRecord.CODEC.encode(new ExportRecord(0, event)))
        .containsExactly(ExportRecord.CODEC.encode(new ExportRecord(0, unstored.getFirst())));
    cluster.purgePatient("p1", "chart");
    scrubNorth();
    assertThat(scanNorth()).isEmpty();
  }

  @Test
  void snapshotHasEachHomeAndEveryDirectoryEntryOnce() {
    cluster.setMembership(NORTH, NURSE, true);
    cluster.assignPatient("p1", NORTH, SOUTH);
    cluster.assignPatient("p2", NORTH);
    cluster.assignPatient("p3", WEST);
    cluster.assignPatient("p4", SOUTH);
    cluster.purgePatient("p4");
    TestExporter exporter = new TestExporter(cluster);
    cluster.setMembership(SOUTH, NURSE, true);

    List<ExportEvent> events = exporter.readSnapshot();

    assertThat(listSubjects(events, ExportEvent.State.class)).containsExactly("p1", "p2", "p3");
    assertThat(listSubjects(events, ExportEvent.PatientAccess.class))
        .containsExactly("p1", "p2", "p3", "p4");
    assertThat(listSubjects(events, ExportEvent.UserAccess.class)).containsExactly("nurse");
    assertThat(listSubjects(events, ExportEvent.FencedPurge.class)).containsExactly("p4");
    assertThat(select(events, ExportEvent.Audit.class)).hasSize(6);
    assertThat(select(exporter.readAllStreams(), ExportEvent.Audit.class)).hasSize(1);
  }

  @Test
  void purgesHideAndEraseChangesInAFormerTeam() {
    TestExporter exporter = new TestExporter(cluster);
    exporter.readSnapshot();
    cluster.runOperation(
        Target.ofPatient("p1"),
        new AccessOperation.CreatePatient(
            List.of(NORTH),
            PatientImage.encodeNewPatient(
                Operations.of(
                    Operation.create("chart", createMarkedField("imported")),
                    Operation.create("kept", createMarkedField("kept"))))));
    cluster.assignPatient("p2", NORTH);
    writeChart(NORTH, "p1", "record");
    writeChart(NORTH, "p2", "patient");
    holdWrite("discarded");
    cluster.resolveHeldWrite(NORTH, "p1", "discarded", false);
    cluster.assignPatient("p1", SOUTH);
    cluster.assignPatient("p2", SOUTH);
    scrubNorth();
    assertThat(scanNorth()).containsExactly("discarded", "imported", "kept", "patient", "record");

    cluster.purgePatient("p1", "chart");
    cluster.purgePatient("p1", HeldWrite.createPurgeId("discarded"));
    cluster.purgePatient("p2");
    north.writeCheckpoint();
    north.reloadPartition();
    List<ExportEvent> events = exporter.readStream(NORTH.partition());
    scrubNorth();

    assertThat(
            MarkerScanner.findMarkers(
                sink ->
                    events.forEach(
                        event ->
                            sink.accept(ExportRecord.CODEC.encode(new ExportRecord(0, event))))))
        .containsExactly("kept");
    assertThat(select(events, ExportEvent.Redacted.class))
        .containsExactly(new ExportEvent.Redacted("p2", 0), new ExportEvent.Redacted("p2", 1));
    assertThat(scanNorth()).containsExactly("kept");
    assertThat(north.getPartition().getExportLog().startScrub().get()).isNull();
  }

  @Test
  void truncatesExactlyAndRefusesOnlyCursorsBehindTheHorizon() {
    cluster.assignPatient("p1", NORTH);
    TestExporter outdated = new TestExporter(cluster);
    writeLargeRecords(5);
    TestExporter current = new TestExporter(cluster);
    cluster.advanceTime(1);
    writeLargeRecords(7);
    north.writeCheckpoint();

    ExportBlocks blocks = north.getPartition().getExportLog().captureBlocks();
    cluster.commitCommand(
        NORTH.partition(),
        new Command.TruncateExport(blocks.findHorizon(north.getStore(), cluster.getTimeMillis())));
    north.writeCheckpoint();

    assertThat(select(current.readStream(NORTH.partition()), ExportEvent.Entry.class)).hasSize(7);
    assertThatThrownBy(() -> outdated.readStream(NORTH.partition()))
        .hasMessageContaining("behind the retention horizon");
  }

  @Test
  void refusesACursorAfterAStopOrALostHistory() {
    TestExporter stopped = new TestExporter(cluster);
    cluster.commitCommand(0, new Command.SetExport(false));
    TestExporter restored = new TestExporter(cluster);
    assertThatThrownBy(() -> stopped.readStream(0)).hasMessageContaining("stopped");

    cluster.restorePartition(0, north.getPartition().getAppliedIndex() - 1);

    assertThatThrownBy(() -> restored.readStream(0)).hasMessageContaining("restore has lost");
  }

  private void writeChart(TeamRef home, String patient, String key) {
    cluster.writeMutation(
        home,
        NURSE,
        Mutation.of(
            key, patient, Operations.of(Operation.create("chart", createMarkedField(key)))));
  }

  private void holdWrite(String key) {
    cluster.writeMutation(
        NORTH,
        NURSE,
        Mutation.of(key, "p1", Operations.of(Operation.update("missing", createMarkedField(key)))));
  }

  private void writeLargeRecords(int count) {
    for (int index = 0; index < count; index++) {
      cluster.writeRecords(
          NORTH,
          "p1",
          Operation.create("large", TestCluster.createField("text", "x".repeat(100_000))));
    }
  }

  private void scrubNorth() {
    List<Supplier<Checkpoint>> scrubs =
        List.of(
            north.getPartition().getExportLog().startScrub(),
            cluster.getTeam(NORTH).getFeed().startScrub()::captureBatch);
    north.writeCheckpoint();
    for (Supplier<Checkpoint> scrub : scrubs) {
      for (Checkpoint batch = scrub.get(); batch != null; batch = scrub.get()) {
        batch.write(north.getStore());
        batch.finish();
      }
    }
  }

  private Set<String> scanNorth() {
    north.getStore().prepareErasure().run();
    return MarkerScanner.findMarkers(north.getStore()::scanDisk);
  }

  private static <T> List<T> select(List<ExportEvent> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static List<String> listSubjects(
      List<ExportEvent> events, Class<? extends ExportEvent> type) {
    return select(events, type).stream().map(ExportEvent::getSubject).sorted().toList();
  }
}
