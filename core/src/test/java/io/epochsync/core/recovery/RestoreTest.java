package io.epochsync.core.recovery;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static io.epochsync.core.testing.TestCluster.EAST;
import static io.epochsync.core.testing.TestCluster.NORTH;
import static io.epochsync.core.testing.TestCluster.NURSE;
import static io.epochsync.core.testing.TestCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.export.PurgeFilter;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.core.testing.TestCluster;
import io.epochsync.core.testing.TestReader;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores an export into a cluster whose teams are on other partitions. */
final class RestoreTest {
  private static final long RESTORE_ID = 7;
  private static final TeamRef NEW_NORTH = new TeamRef("north", 3);
  private static final TeamRef NEW_SOUTH = new TeamRef("south", 0);
  private static final TeamRef NEW_EAST = new TeamRef("east", 1);

  /** Its directory is in the one partition without a team. */
  private final String patient;

  private final TestCluster cluster = new TestCluster();
  private final TestCluster restored = new TestCluster();
  private final List<ExportEvent> archive = new ArrayList<>();
  private TestExporter exporter;
  private RestorePlanner.Plan plan;

  RestoreTest() {
    patient =
        IntStream.range(0, 100)
            .mapToObj(number -> "p" + number)
            .filter(id -> cluster.getDirectoryPartition(id) == 3)
            .findFirst()
            .orElseThrow();
    cluster.setMembership(NORTH, NURSE, true);
    cluster.assignPatient(patient, NORTH);
    cluster.writeMutation(NORTH, NURSE, createWrite("chart"));
  }

  @Test
  void keepsVersionsKeysTombstonesHeldWritesAndAccess() {
    cluster.writeRecords(NORTH, patient, Operation.delete("chart"));
    takeSnapshot();
    cluster.assignPatient(patient, SOUTH, EAST);
    cluster.writeMutation(SOUTH, NURSE, createWrite("visit"));
    Mutation update =
        Mutation.of("held", patient, Operations.of(Operation.update("chart", Field.of("a", "1"))));
    cluster.writeMutation(SOUTH, NURSE, update);
    cluster.runOperation(Target.ofUser("nurse"), new AccessOperation.RevokeDevice("lost"));
    archive.addAll(exporter.readAllStreams());

    restoreArchive();
    writeItems();

    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, createWrite("chart")))
        .isEqualTo(MutationResult.applied(1, true, List.of()));
    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, update).reason())
        .isEqualTo(MutationResult.Reason.RECORD_DELETED);
    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, createWrite("later")).version())
        .isEqualTo(4);
    restored.deliverAll();
    assertThat(readRecordIds(NEW_EAST)).containsExactly("later", "visit");
    assertThat(findEntry().formerTeams()).containsExactly(NEW_NORTH);
    assertThat(restored.getTeam(NEW_NORTH).findDenial(new Author("nurse", "lost"))).isNotNull();
    assertThat(restored.getTeam(NEW_NORTH).findDenial(NURSE)).isNull();
    assertThat(getHome(NEW_SOUTH).getImage().getLedger().getRestoredVersions())
        .containsExactly(Map.entry(RESTORE_ID, 3L));
    assertThat(restored.getLeader(3).getPartition().getAuditLog().getEntryCount())
        .isEqualTo(cluster.getLeader(3).getPartition().getAuditLog().getEntryCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsSuspensionsSharedDeviceRevocationsAndLegalHolds(boolean isInSnapshot) {
    Author colleague = new Author("colleague", "phone");
    cluster.setMembership(NORTH, colleague, true);
    if (!isInSnapshot) {
      takeSnapshot();
    }
    cluster.runOperation(Target.ofUser(NURSE.user()), new AccessOperation.SetSuspension(true));
    cluster.setMembership(EAST, NURSE, true);
    cluster.runOperation(Target.ofDevice("shared"), new AccessOperation.RevokeSharedDevice());
    cluster.runOperation(Target.ofPatient(patient), new AccessOperation.SetLegalHold(true, null));
    if (isInSnapshot) {
      takeSnapshot();
    }
    archive.addAll(exporter.readAllStreams());

    restoreArchive();

    assertThat(restored.getTeam(NEW_NORTH).findDenial(NURSE))
        .isEqualTo(Event.RemoveReason.MEMBERSHIP_REVOKED);
    assertThat(restored.getTeam(NEW_NORTH).findDenial(colleague)).isNull();
    assertThat(restored.getTeam(NEW_NORTH).findDenial(new Author("colleague", "shared")))
        .isEqualTo(Event.RemoveReason.DEVICE_REVOKED);
    assertThat(restored.purgePatient(patient).status()).isEqualTo(AccessOutcome.Status.LEGAL_HOLD);
    restored.runOperation(Target.ofUser(NURSE.user()), new AccessOperation.SetSuspension(false));
    assertThat(restored.getTeam(NEW_NORTH).findDenial(NURSE)).isNull();
    assertThat(restored.getTeam(NEW_EAST).findDenial(NURSE)).isNull();
  }

  @Test
  void holdsTheChangesAfterAMissingOneAndStillPurges() {
    takeSnapshot();
    cluster.writeMutation(NORTH, NURSE, createWrite("missing"));
    cluster.assignPatient(patient, SOUTH);
    cluster.writeMutation(SOUTH, NURSE, createWrite("later"));
    cluster.writeMutation(SOUTH, NURSE, createWrite("erased"));
    archive.addAll(exporter.readStream(SOUTH.partition()));
    cluster.purgePatient(patient, "chart", "erased");
    archive.addAll(exporter.readStream(3));

    restoreArchive();

    assertThat(plan.lostWriteCount()).isEqualTo(2);
    assertThat(findWrittenMarkers()).containsExactly("later");
    assertThat(readRecordIds(NEW_SOUTH)).isEmpty();
    assertThat(getHome(NEW_SOUTH).getImage().getLedger().getRestoredVersions())
        .containsExactly(Map.entry(RESTORE_ID, 1L));
    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, createWrite("later")).reason())
        .isEqualTo(MutationResult.Reason.BASE_LOST);
    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, createWrite("chart")).purgedRecords())
        .containsExactly("chart");
    restored.commitCommand(
        NEW_SOUTH.partition(),
        restored
            .getLeader(NEW_SOUTH)
            .prepareCommand(
                new Command.Review(
                    "south",
                    patient,
                    Command.Review.Action.COPY,
                    List.of("later"),
                    3L,
                    "admin",
                    null,
                    1),
                restored.getTimeMillis()));
    assertThat(readRecordIds(NEW_SOUTH)).containsExactly("later");
  }

  @Test
  void writeAfterAMissingChangeFollowsAWriteThatWasHeldWhileTheClockWasAhead() {
    long leadMillis = 86_400_000;
    Operations update = Operations.of(Operation.update("unknown", Field.of("a", "1")));
    cluster.advanceTime(leadMillis);
    cluster.writeMutation(NORTH, NURSE, Mutation.of("ahead", patient, update));
    cluster.advanceTime(1000 - leadMillis);
    takeSnapshot();
    cluster.writeMutation(NORTH, NURSE, createWrite("missing"));
    cluster.assignPatient(patient, SOUTH);
    cluster.writeMutation(SOUTH, NURSE, createWrite("later"));
    archive.addAll(exporter.readStream(SOUTH.partition()));
    archive.addAll(exporter.readStream(3));

    restoreArchive();

    List<HeldWrite> writes = getHome(NEW_SOUTH).getImage().getLedger().listHeldWrites();
    assertThat(writes).extracting(HeldWrite::key).containsExactly("ahead", "later");
    assertThat(writes.getLast().getArrivalMillis()).isEqualTo(cluster.getTimeMillis());
  }

  @Test
  void keepsAWriteHeldWhoseCopyFollowsAMissingChange() {
    copyWriteAfterGap();
    archive.addAll(exporter.readStream(SOUTH.partition()));
    archive.addAll(exporter.readStream(3));

    restoreArchive();

    assertThat(getHome(NEW_SOUTH).getHeldTotals().getUndecidedCount()).isEqualTo(1);
  }

  @Test
  void holdsACopyThatFollowsAMissingChangeAfterThePurgeOfItsOriginal() {
    copyWriteAfterGap();
    cluster.purgePatient(patient, HeldWrite.createPurgeId("k"));
    archive.addAll(exporter.readStream(SOUTH.partition()));
    archive.addAll(exporter.readStream(3));

    restoreArchive();
    restored.purgePatient(patient, HeldWrite.createPurgeId("k"));

    List<HeldWrite> writes = getHome(NEW_SOUTH).listHeldWrites();
    assertThat(writes).singleElement().extracting(HeldWrite::key).isNotEqualTo("k");
    List<String> keys = List.of(writes.getFirst().key());
    restored.commitCommand(
        NEW_SOUTH.partition(),
        new Command.Review(
            "south", patient, Command.Review.Action.COPY, keys, null, "admin", null, 2));
    assertThat(readRecordIds(NEW_SOUTH)).contains("copied");
  }

  private void copyWriteAfterGap() {
    var after = List.of(new Dependency("unknown", Dependency.UNACKNOWLEDGED, List.of(), List.of()));
    Operations operations = createWrite("copied").operations();
    cluster.writeMutation(
        NORTH, NURSE, new Mutation("k", patient, operations, 0, null, true, false, null, after));
    takeSnapshot();
    cluster.writeMutation(NORTH, NURSE, createWrite("missing"));
    cluster.assignPatient(patient, SOUTH);
    cluster.commitCommand(
        SOUTH.partition(),
        new Command.Review(
            "south", patient, Command.Review.Action.COPY, List.of("k"), null, "admin", null, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "stream", "gap"})
  void keepsTheGuardsOfHeldWrites(String position) {
    Guard guard = Guard.of(Guard.Kind.UPDATE, "charts", "chart");
    if (!position.equals("snapshot")) {
      takeSnapshot();
    }
    cluster.writeMutation(NORTH, NURSE, createWrite("visit"));
    cluster.assignPatient(patient, SOUTH);
    cluster.writeMutation(
        SOUTH,
        NURSE,
        Mutation.of("k", patient, Operations.of(Operation.update("chart")))
            .withGuards(new Guards(List.of(guard), true)));
    if (position.equals("snapshot")) {
      takeSnapshot();
    } else if (position.equals("stream")) {
      archive.addAll(exporter.readStream(NORTH.partition()));
    }
    archive.addAll(exporter.readStream(SOUTH.partition()));
    archive.addAll(exporter.readStream(3));

    restoreArchive();

    assertThat(getHome(NEW_SOUTH).getImage().getLedger().findHeldMutation("k").basis().guards())
        .containsExactly(guard);
  }

  @Test
  void recognizesTheUpdateOfWhichOnlyTheReleaseIsArchived() {
    takeSnapshot();
    Mutation write =
        Mutation.of("k", patient, Operations.of(Operation.update("order", Field.of("dose", "5"))));
    cluster.writeMutation(NORTH, NURSE, write);
    cluster.assignPatient(patient, SOUTH);
    cluster.resolveHeldWrite(SOUTH, patient, "k", true);
    archive.addAll(exporter.readStream(SOUTH.partition()));
    archive.addAll(exporter.readStream(3));

    restoreArchive();

    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, write).reason())
        .isEqualTo(MutationResult.Reason.BASE_LOST);
    Mutation reuse = write.withOperations(Operations.of(Operation.update("order")));
    assertThat(restored.writeMutation(NEW_SOUTH, NURSE, reuse).reason())
        .isEqualTo(MutationResult.Reason.KEY_REUSED);
  }

  /** A copy has two entries for each write. The archive can end after any entry. */
  @ParameterizedTest
  @CsvSource({
    "RELEASE, 0",
    "RELEASE, 1",
    "RELEASE, 2",
    "COPY, 0",
    "COPY, 1",
    "COPY, 2",
    "COPY, 3",
    "COPY, 5"
  })
  void restoresAReleasedGroupWholeOrHoldsAllOfIt(Command.Review.Action action, int missingCount) {
    List<String> keys = List.of("first", "second", "third");
    takeSnapshot();
    holdWrite("unrelated", "unknown");
    if (action.isCopy()) {
      holdWrite("first", "unknown");
    } else {
      cluster.writeMutation(
          NORTH, NURSE, Mutation.of("first", patient, Operations.of(Operation.update("first"))));
    }
    holdWrite("second", "first");
    holdWrite("third", "second");
    cluster.commitCommand(
        NORTH.partition(),
        new Command.Review("north", patient, action, keys, 1L, "admin", null, 1));
    archive.addAll(exporter.readAllStreams());
    long lastSequence = cluster.getTeam(NORTH).findCopy(patient).getEntryCount() - missingCount;
    archive.removeIf(
        event -> event instanceof ExportEvent.Entry entry && entry.sequence() > lastSequence);

    restoreArchive();

    boolean isWhole = missingCount == 0;
    assertThat(readRecordIds(NEW_NORTH))
        .isEqualTo(isWhole ? Set.of("chart", "first", "second", "third") : Set.of("chart"));
    var ledger = getHome(NEW_NORTH).getImage().getLedger();
    assertThat(ledger.getRestoredVersions())
        .containsExactly(Map.entry(RESTORE_ID, isWhole ? 4L : 1L));
    assertThat(ledger.listHeldWrites().stream().filter(write -> !write.isDiscarded()))
        .hasSize(isWhole ? 1 : 4);
    restored.commitCommand(
        NEW_NORTH.partition(),
        new Command.Review("north", patient, action, keys, 1L, "admin", null, 2));
    assertThat(getHome(NEW_NORTH).getVersion()).isEqualTo(4);
  }

  private void holdWrite(String key, String dependencyKey) {
    var after =
        List.of(new Dependency(dependencyKey, Dependency.UNACKNOWLEDGED, List.of(), List.of()));
    Operations operations = createWrite(key).operations();
    cluster.writeMutation(
        NORTH, NURSE, new Mutation(key, patient, operations, 0, null, true, false, null, after));
  }

  @Test
  void purgeWithoutAnArchivedErasureIsErasedAtTheRestore() {
    takeSnapshot();
    cluster.purgePatient(patient, "chart");
    archive.addAll(exporter.readStream(3));
    restored.advanceTime(86_400_000);

    restoreArchive();

    PurgeLedger ledger = restored.getLeader(3).getPartition().getDirectory().getPurgeLedger();
    assertThat(
            ledger
                .createReader(ledger.streamIdsAfter(Long.MAX_VALUE, "").toList())
                .apply(restored.getLeader(3).getStore()))
        .singleElement()
        .satisfies(purge -> assertThat(purge.erasedAtMillis()).isEqualTo(restored.getTimeMillis()));
  }

  @Test
  void keepsAPurgeThatOnlyAFormerTeamsStreamShows() {
    takeSnapshot();
    cluster.writeMutation(NORTH, NURSE, createWrite("visit"));
    cluster.assignPatient(patient, SOUTH);
    cluster.purgePatient(patient);
    archive.addAll(exporter.readStream(NORTH.partition()));

    restoreArchive();

    assertThat(findWrittenMarkers()).isEmpty();
    assertThat(restored.assignPatient(patient, NEW_NORTH).status())
        .isEqualTo(AccessOutcome.Status.PATIENT_PURGED);
  }

  @Test
  void answersARepeatOfARedactedWriteAsADuplicate() {
    takeSnapshot();
    Mutation write =
        Mutation.of(
            "both",
            patient,
            Operations.of(
                Operation.create("erased", createMarkedField("erased")),
                Operation.create("kept", createMarkedField("kept"))));
    cluster.writeMutation(NORTH, NURSE, write);
    cluster.assignPatient(patient, SOUTH);
    cluster.purgePatient(patient, "erased");
    archive.addAll(exporter.readStream(NORTH.partition()));

    restoreArchive();

    assertThat(findWrittenMarkers()).containsExactly("chart", "kept");
    assertThat(restored.writeMutation(NEW_NORTH, NURSE, write))
        .isEqualTo(MutationResult.applied(2, true, List.of()).withPurgedRecords(List.of("erased")));
  }

  @Test
  void keepsTheArchivedTeamOfAPatientThatItsDirectoryLacks() {
    takeSnapshot();
    archive.removeIf(event -> event instanceof ExportEvent.PatientAccess);

    restoreArchive();

    assertThat(findEntry().assignment().teams()).containsExactly(NEW_NORTH);
    assertThat(readRecordIds(NEW_NORTH)).containsExactly("chart");
  }

  @Test
  void restoresAPatientOfSeveralChunksWithEntriesThatFollowedThePlanOfItsPage() {
    Random random = new Random(1);
    for (int index = 0; index < 8; index++) {
      String text =
          random
              .ints(500_000, 'a', 'z')
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      cluster.writeRecords(
          NORTH, patient, Operation.create("large" + index, TestCluster.createField("text", text)));
    }
    exporter = new TestExporter(cluster);
    exporter.readSnapshot();
    ExportPlanner.Plan page = ExportPlanner.planPatient(cluster.getTeam(NORTH).findCopy(patient));
    cluster.writeMutation(NORTH, NURSE, createWrite("racing"));
    cluster.getLeader(NORTH).writeCheckpoint();
    archive.add(
        page.reader().apply(cluster.getLeader(NORTH).getStore()).records().getFirst().event());
    cluster.writeMutation(NORTH, NURSE, createWrite("later"));
    archive.addAll(exporter.readAllStreams());

    restoreArchive();

    assertThat(plan.itemsByPartition().get(NEW_NORTH.partition()))
        .filteredOn(item -> item instanceof RestoreItem.CopyChunk)
        .hasSizeGreaterThan(1);
    assertThat(getHome(NEW_NORTH).getVersion()).isEqualTo(11);
    assertThat(readRecordIds(NEW_NORTH)).hasSize(11);
  }

  @Test
  void listsTheHeldWriteOfADischargedPatientUnderItsLastTeam() {
    cluster.writeRecords(NORTH, patient, Operation.update("missing", Field.of("a", "1")));
    cluster.assignPatient(patient);
    takeSnapshot();

    restoreArchive();

    assertThat(restored.getLeader(3).getPartition().getHeldListing().streamEntriesFrom("north", ""))
        .singleElement()
        .matches(entry -> entry.totals().count() == 1);
  }

  @Test
  void keepsTheLastLateNoteSettingOfEachTeam() {
    cluster.commitCommand(NORTH.partition(), new Command.SetLateNotes("north", true, "first"));
    cluster.commitCommand(SOUTH.partition(), new Command.SetLateNotes("south", true, "first"));
    takeSnapshot();
    cluster.commitCommand(SOUTH.partition(), new Command.SetLateNotes("south", false, "second"));
    archive.addAll(exporter.readAllStreams());

    restoreArchive();

    assertThat(restored.getTeam(NEW_NORTH).acceptsLateNotes()).isTrue();
    assertThat(restored.getTeam(NEW_SOUTH).acceptsLateNotes()).isFalse();
  }

  @Test
  void keepsAllTeamsOfAnImportThatOnlyItsHomesStreamShows() {
    takeSnapshot();
    cluster.runOperation(
        Target.ofPatient("new"),
        new AccessOperation.CreatePatient(
            List.of(NORTH, SOUTH), PatientImage.encodeNewPatient(Operations.EMPTY)));
    exporter.readStream(NORTH.partition()).stream()
        .filter(event -> event instanceof ExportEvent.Creation)
        .forEach(archive::add);

    restoreArchive();

    assertThat(restored.getTeam(NEW_NORTH).findCopy("new").getMirrors()).containsExactly(NEW_SOUTH);
    assertThat(restored.getTeam(NEW_SOUTH).findCopy("new")).isNotNull();
  }

  @Test
  void admitsAReservedPatientThatOnlyItsHomesStreamShows() {
    takeSnapshot();
    cluster.runOperation(Target.ofPatient("new"), new AccessOperation.ReservePatient());
    exporter.readAllStreams().stream()
        .filter(event -> event instanceof ExportEvent.Creation)
        .forEach(archive::add);
    restoreArchive();

    restored.runOperation(
        Target.ofPatient("new"),
        new AccessOperation.CreatePatient(
            List.of(NEW_NORTH), PatientImage.encodeNewPatient(Operations.EMPTY)));

    assertThat(restored.getTeam(NEW_NORTH).findCopy("new")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsDeviceStoresWithoutTheirConfirmationsAndTheBackupsOfEveryTarget(boolean isInSnapshot) {
    if (!isInSnapshot) {
      takeSnapshot();
    }
    recordPull(NURSE, null);
    recordPull(NURSE, "upgraded");
    IntStream.range(0, 600)
        .forEach(index -> recordPull(new Author("user" + index, "tablet"), "store"));
    reportBackups("kept", new BackupCatalog.Backup(1, 100));
    reportBackups("deleted", new BackupCatalog.Backup(1, 200));
    reportBackups("deleted");
    if (isInSnapshot) {
      takeSnapshot();
    }
    archive.addAll(exporter.readAllStreams());

    restoreArchive();

    assertThat(restored.getTeam(NEW_NORTH).getDeviceRegistry().streamDevicesAfter(""))
        .hasSize(602)
        .allMatch(sync -> sync.hasCopy() && sync.accessEpoch() == 0)
        .satisfiesOnlyOnce(sync -> assertThat(sync.store()).isNull());
    assertThat(
            restored
                .getLeader(BackupCatalog.PARTITION)
                .getPartition()
                .getBackups()
                .findLastExpiry(1))
        .isEqualTo(100);
  }

  @Test
  void keepsTheReportsOfTwoTargetsWithOnePathApart() {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String first = BackupCatalog.formatTarget("backups", "first");
    reportBackups("backups", new BackupCatalog.Backup(1, 900));
    reportBackups(BackupCatalog.formatTarget("backups", "second"), new BackupCatalog.Backup(2, 70));
    assertThat(catalog.findLastExpiry(2)).isEqualTo(900);

    reportBackups(first, new BackupCatalog.Backup(1, 800));
    assertThat(catalog.findLastExpiry(2)).as("after the upgrade of the first").isEqualTo(800);

    reportBackups(first, new BackupCatalog.Backup(3, 50));
    assertThat(catalog.findLastExpiry(2)).as("after reports were lost").isEqualTo(70);

    reportBackups("backups");
    assertThat(catalog.findLastExpiry(2)).isNull();
  }

  @Test
  void keepsTheReportOfATargetWhoseCopyHasDeletedTheirBackup() {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String copy = BackupCatalog.formatTarget("backups", "copy");
    BackupCatalog.Backup shared = new BackupCatalog.Backup(1, 900);
    reportBackups(BackupCatalog.formatTarget("backups", "original"), shared);
    reportBackups(copy, shared);

    reportBackups(copy, new BackupCatalog.Backup(100_000, 200_000));

    assertThat(catalog.findLastExpiry(2)).isEqualTo(900);
  }

  @ParameterizedTest
  @CsvSource({"backups, 3", "backups, 1", "backups:new@1, 3", "former:new@1, 3"})
  void keepsOnlyTheUnexpiredBackupsOfAReplacedReport(String oldTarget, long startedMillis) {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String target = BackupCatalog.formatTarget("backups", "new" + BackupCatalog.formatIdSuffix(1));
    BackupCatalog.Backup unexpired = new BackupCatalog.Backup(2, Long.MAX_VALUE);
    BackupCatalog.Backup current = new BackupCatalog.Backup(startedMillis, 50);
    reportBackups(oldTarget.replace(':', '\0'), new BackupCatalog.Backup(1, 900), unexpired);

    reportBackups(target, current);

    assertThat(catalog.streamReportsAfter("").flatMap(report -> report.backups().stream()))
        .containsExactlyInAnyOrder(current, unexpired);
  }

  @Test
  void dropsTheRemainderOfAReportWithoutAnIdWhenItExpires() {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String target = BackupCatalog.formatTarget("backups", "new");
    BackupCatalog.Backup shared = new BackupCatalog.Backup(100_000, 200_000);
    long expiresMillis = cluster.getTimeMillis() + 600_000;
    reportBackups("backups", new BackupCatalog.Backup(1, expiresMillis), shared);
    reportBackups(target, shared);
    assertThat(catalog.findLastExpiry(2)).isEqualTo(expiresMillis);

    cluster.advanceTime(600_000);
    reportBackups(target, shared);

    assertThat(catalog.findLastExpiry(2)).isNull();
  }

  @Test
  void overdueBackupOfAnOriginalIsNotYetKeptIfItsCopyHasTheSameId() {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String target = BackupCatalog.formatTarget("backups", "shared");
    reportBackups(target, new BackupCatalog.Backup(1, 900));

    // The original's run has stopped, and the copy's has deleted its own copy of that backup.
    reportBackups(target, new BackupCatalog.Backup(100_000, 200_000));

    assertThatThrownBy(() -> assertThat(catalog.findLastExpiry(2)).as("original").isNotNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("original");
  }

  @Test
  void restoredReportThatPrecedesEveryBackupOfTheUpgradeIsNotYetReplaced() {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    reportBackups("backups", new BackupCatalog.Backup(1, 900));

    reportBackups(
        BackupCatalog.formatTarget("backups", "new" + BackupCatalog.formatIdSuffix(100_000)),
        new BackupCatalog.Backup(100_000, 200_000));

    assertThatThrownBy(() -> assertThat(catalog.findLastExpiry(2)).as("restored").isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("restored");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void stateWithoutTheDataOfALostPurgeKeepsItsSequenceAndOtherRecords(int largeRecordCount) {
    Set<String> expectedIds = new TreeSet<>(Set.of("chart", "later"));
    for (int index = 0; index < largeRecordCount; index++) {
      String id = (index % 2 == 0 ? "a" : "z") + index;
      expectedIds.add(id);
      cluster.writeRecords(
          NORTH, patient, Operation.create(id, TestCluster.createField("text", "x".repeat(5_000))));
    }
    cluster.writeMutation(NORTH, NURSE, createWrite("visit"));
    for (String key : List.of("draft", "held")) {
      Operation update = Operation.update("missing", createMarkedField(key));
      Operation padding =
          Operation.update("absent", TestCluster.createField("text", "x".repeat(100_000)));
      cluster.writeMutation(
          NORTH, NURSE, Mutation.of(key, patient, Operations.of(update, padding)));
    }
    cluster.getLeader(NORTH).writeCheckpoint();
    takeSnapshot();
    cluster.writeMutation(NORTH, NURSE, createWrite("later"));
    List<String> purgedIds = List.of("visit", HeldWrite.createPurgeId("draft"));
    Purge purge =
        new Purge(
            "3-0", 0, patient, purgedIds, "admin", null, 1, List.of(), Purge.Stage.FENCED, 0, null);

    List<ExportRecord> records =
        PurgeFilter.redactRecords(
            archive.stream().map(event -> new ExportRecord(0, event)).toList(),
            List.of(purge),
            new Hashes(TestCluster.DATA_ID));

    assertThat(
            MarkerScanner.findMarkers(
                sink -> records.stream().map(ExportRecord.CODEC::encode).forEach(sink)))
        .containsExactlyInAnyOrder("chart", "held");
    archive.clear();
    records.forEach(record -> archive.add(record.event()));
    archive.addAll(exporter.readAllStreams());
    restoreArchive();
    assertThat(readRecordIds(NEW_NORTH)).isEqualTo(expectedIds);
    assertThat(getHome(NEW_NORTH).getPurgedRecords())
        .containsExactlyInAnyOrderElementsOf(purgedIds);
    assertThat(restored.writeMutation(NEW_NORTH, NURSE, createWrite("chart")))
        .isEqualTo(MutationResult.applied(1, true, List.of()));
  }

  @Test
  void ignoresItemsThatArriveAfterTheEnd() {
    takeSnapshot();
    restoreArchive();
    plan.itemsByPartition()
        .keySet()
        .forEach(
            partition ->
                restored.commitCommand(
                    partition, new Command.Restore(List.of(new RestoreItem.End()))));
    restored.purgePatient(patient);
    restartPartitions();

    writeItems();

    assertThat(findEntry().isPurged()).isTrue();
    assertThat(getHome(NEW_NORTH)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"s3://first/prod/,s3://first/prod", "/backups,/backups/"})
  void emptyReportClearsItsLocationWithOrWithoutALastSlash(String location, String clearedTarget) {
    BackupCatalog catalog = cluster.getLeader(BackupCatalog.PARTITION).getPartition().getBackups();
    String otherTarget = BackupCatalog.formatTarget(clearedTarget + "2", "other");
    reportBackups(BackupCatalog.formatTarget(location, "id"), new BackupCatalog.Backup(1, 900));
    reportBackups(otherTarget, new BackupCatalog.Backup(1, 900));

    reportBackups(clearedTarget);

    assertThat(catalog.streamReportsAfter("").map(BackupCatalog.Report::target))
        .containsExactly(otherTarget);
  }

  private Mutation createWrite(String name) {
    return Mutation.of(
        name, patient, Operations.of(Operation.create(name, createMarkedField(name))));
  }

  private void recordPull(Author reader, String store) {
    DeviceSync sync = new DeviceSync("north", reader, DeviceSync.Kind.CONFIRMED, 1, 1, store, null);
    cluster.commitCommand(NORTH.partition(), new Command.RecordPulls(List.of(sync)));
  }

  private void reportBackups(String target, BackupCatalog.Backup... backups) {
    cluster.commitCommand(
        BackupCatalog.PARTITION,
        new Command.ReportBackups(new BackupCatalog.Report(target, 1, List.of(backups))));
  }

  private void takeSnapshot() {
    exporter = new TestExporter(cluster);
    archive.addAll(exporter.readSnapshot());
  }

  private void restoreArchive() {
    RestorePlanner planner =
        new RestorePlanner(
            new ClusterManifest(
                TestCluster.DATA_ID,
                TestCluster.PARTITION_COUNT,
                List.of(),
                List.of(new ClusterManifest.Restore(RESTORE_ID, "test", true)),
                List.of(NEW_NORTH, NEW_SOUTH, NEW_EAST),
                null,
                null,
                null));
    archive.forEach(event -> planner.addRecord(new ExportRecord(1, event)));
    plan = planner.planItems();
    writeItems();
    restartPartitions();
  }

  private void writeItems() {
    plan.itemsByPartition()
        .forEach(
            (partition, items) -> restored.commitCommand(partition, new Command.Restore(items)));
  }

  private void restartPartitions() {
    for (int partition = 0; partition < TestCluster.PARTITION_COUNT; partition++) {
      restored.getLeader(partition).writeCheckpoint();
      restored.getLeader(partition).reloadPartition();
    }
  }

  private Set<String> findWrittenMarkers() {
    return MarkerScanner.findMarkers(
        sink ->
            plan.itemsByPartition()
                .values()
                .forEach(items -> sink.accept(Command.CODEC.encode(new Command.Restore(items)))));
  }

  private PatientEntry findEntry() {
    return restored.getLeader(3).getPartition().getDirectory().findPatient(patient);
  }

  private PatientCopy getHome(TeamRef team) {
    return restored.getTeam(team).findCopy(patient);
  }

  private Set<String> readRecordIds(TeamRef team) {
    TestReader reader = restored.createReader(team);
    reader.pullAll();
    return new TreeSet<>(reader.getRecords(patient).keySet());
  }
}
