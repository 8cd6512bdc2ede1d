package io.epochsync.simulation.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.client.PatientView;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.model.Author;
import io.epochsync.simulation.FaultInjector;
import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Administrator;
import io.epochsync.simulation.workload.Choices;
import io.epochsync.simulation.workload.NoteWriter;
import io.epochsync.simulation.workload.NoteWriter.Note;
import io.epochsync.simulation.workload.SimulatedBackup;
import io.epochsync.simulation.workload.SimulatedRestore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed of the recovery procedure. A cluster is backed up under load and faults, loses every
 * disk, and is restored under faults onto other numbers of nodes and partitions. Its tablets then
 * reconnect and replay their writes.
 */
public final class RecoveryDrill {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryDrill.class);
  private static final long TIMEOUT_MILLIS = 180_000;
  private static final int NURSE_COUNT = 5;
  private static final Author AUDITOR = new Author("auditor", "tablet");

  /** With exact clocks, the operator needs no allowance for skew, which would repeat every call. */
  private static final Set<FaultInjector.Fault> CLOCK_FAULTS =
      Set.of(FaultInjector.Fault.CLOCK_DRIFT, FaultInjector.Fault.CLOCK_JUMP);

  private final Scheduler scheduler;
  private final Choices choices;
  private final SimulatedCluster cluster;
  private final Statistics statistics;
  private final Administrator administrator;
  private final Operator operator;
  private final NoteWriter notes;
  private final SimulatedBackup backup;
  private final List<DrillTablet> tablets = new ArrayList<>();

  /** The notes of the old cluster that neither the archive nor a remaining tablet must have. */
  private final Set<Note> unprotectedNotes = new HashSet<>();

  /** The tablet that is lost together with the cluster. */
  private DrillTablet destroyed;

  public RecoveryDrill(Scheduler scheduler) {
    this.scheduler = scheduler;
    choices = new Choices(scheduler.createRandom());
    cluster = new SimulatedCluster(scheduler, ClusterShape.createRandom(choices.random()));
    statistics = cluster.getCheckers().statistics();
    administrator = new Administrator(cluster, cluster.getNodes());
    operator = new Operator(cluster, administrator, choices);
    notes = new NoteWriter(cluster, choices);
    backup = new SimulatedBackup(cluster);
  }

  /** Throws an {@link AssertionError} if a check fails. */
  public Statistics run() throws IOException {
    createData();
    runOldCluster();

    BackupState state = Restorer.selectBackup(backup.getArchive(), null);
    LOGGER.debug("Every disk is destroyed");
    destroyed = tablets.removeLast();
    destroyed.client.close();
    classifyNotes(state);
    cluster.replaceNodes(drawOtherShape(), state.dataId());

    // Empty stores have only what the new cluster serves.
    List<DrillTablet> newStores =
        listAuthors().stream().map(this::openTablet).map(this::monitorAccess).toList();
    restoreCluster(state);
    checkResults(newStores);
    return statistics;
  }

  private void createData() {
    cluster.getCheckers().disableChecks();
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    Operator.TEAMS.forEach(team -> awaitResult(administrator.createTeam(team)));
    for (String team : Operator.TEAMS) {
      grantMembership(team, AUDITOR);
      operator.importPatient();
      operator.waitUntilIdle();
    }
    for (int index = 0; index < NURSE_COUNT; index++) {
      Author author = new Author("nurse-" + index, "tablet");
      choices.selectElements(Operator.TEAMS, 2).forEach(team -> grantMembership(team, author));
      tablets.add(openTablet(author));
      tablets.getLast().recordAccess(operator);
    }
    syncTablets(tablets);
  }

  private void runOldCluster() {
    FaultInjector faults = startFaults();
    backup.restartProcess();
    for (int round = 0; round < 3; round++) {
      runLoad(choices.drawLogUniform(2_000, 12_000), true);
      backup.restartProcess();
    }
    if (!backup.isComplete()) {
      faults.stopFaults();
      scheduler.runUntil("the backup is complete", TIMEOUT_MILLIS, backup::isComplete);
    }
    runLoad(choices.drawLogUniform(1_000, 8_000), true);

    if (choices.drawBoolean(0.7)) {
      backup.blockRandomStream();
    }
    runLoad(choices.drawLogUniform(1_000, 10_000), true);
    backup.killProcess();
    runLoad(choices.drawLogUniform(1, 10_000), true);
    faults.stopFaults();
  }

  private void restoreCluster(BackupState state) throws IOException {
    FaultInjector faults = startFaults();
    // The faults can leave the cluster without a quorum for as long as they last.
    scheduler.scheduleMillis(30_000, faults::stopFaults);
    runLoad(2_000, false);
    Restorer.Result result =
        new SimulatedRestore(cluster, administrator, choices)
            .restoreBackup(backup.getArchive(), state);
    long sinceMillis = result.repeatSinceMillis() + BackupCatalog.MAX_CLOCK_SKEW_MILLIS;
    checkDisks(sinceMillis);

    runLoad(5_000, false);
    operator.repeatChanges(sinceMillis);
    awaitResult(
        administrator.repeatChange(
            "open", (process, call) -> process.getClusterService().openCluster(call), _ -> {}));
    runLoad(10_000, false);
    faults.stopFaults();
  }

  private void runLoad(long durationMillis, boolean changesAccess) {
    long endMillis = scheduler.getTimeMillis() + durationMillis;
    while (scheduler.getTimeMillis() < endMillis) {
      DrillTablet tablet = choices.selectElement(tablets);
      tablet
          .client
          .getPatient(choices.selectElement(operator.listPatients()))
          .filter(view -> view.records().containsKey("chart"))
          .ifPresent(view -> notes.writeNote(tablet.client, view));
      if (choices.drawBoolean(0.02)) {
        tablet.client.stopFollowing();
      } else if (choices.drawBoolean(0.2)) {
        tablet.client.startFollowing();
      }
      if (changesAccess && operator.isIdle() && choices.drawBoolean(0.15)) {
        changeAccess();
      }
      scheduler.runFor(choices.drawLogUniform(10, 400));
    }
  }

  private void changeAccess() {
    operator.startRandomChange(listAuthors(), notes);
    tablets.forEach(tablet -> tablet.recordAccess(operator));
  }

  private void classifyNotes(BackupState state) throws IOException {
    Set<String> archivedKeys = new HashSet<>();
    backup
        .getArchive()
        .readSegments(
            state,
            segment -> {
              for (ExportRecord record : segment.records()) {
                if (record.event() instanceof ExportEvent.Entry event) {
                  archivedKeys.add(event.entry().key());
                }
              }
            });

    for (Note note : listAllNotes().toList()) {
      DrillTablet tablet = findTablet(note);
      if (archivedKeys.contains(note.key())
          || tablet.wasAcknowledgedBefore(note, state.getArchivedMillis())) {
        statistics.countEvent(tablet == destroyed ? "notes only in the archive" : "archived notes");
      } else if (tablet != destroyed && tablet.mustHave(note)) {
        statistics.countEvent(
            tablet.wasAcknowledgedBefore(note, Long.MAX_VALUE)
                ? "acknowledged notes only on a tablet"
                : "unacknowledged notes only on a tablet");
      } else {
        statistics.countEvent("notes that nothing must have");
        unprotectedNotes.add(note);
      }
    }
  }

  /** The new cluster must never have stored what was purged before {@code archivedMillis}. */
  private void checkDisks(long archivedMillis) {
    Set<String> markers = new HashSet<>();
    for (SimulatedNode node : cluster.getNodes()) {
      markers.addAll(node.scanStores());
      markers.addAll(node.scanLog());
    }
    List<String> purgedNames =
        listAllNotes()
            .filter(
                note ->
                    operator.wasPurgedBefore(note.name(), archivedMillis)
                        || operator.wasPurgedBefore(note.patient(), archivedMillis))
            .map(Note::name)
            .toList();
    purgedNames.forEach(_ -> statistics.countEvent("notes with an archived purge"));
    assertThat(purgedNames.stream().filter(markers::contains))
        .as("purged notes on the new disks")
        .isEmpty();
  }

  private void checkResults(List<DrillTablet> newStores) {
    notes.repairLinks();
    DrillTablet auditor = openTablet(AUDITOR);
    List<DrillTablet> all =
        Stream.of(tablets, newStores, List.of(auditor)).flatMap(List::stream).toList();
    syncTablets(all);
    syncTablets(all);

    Set<String> heldKeys = awaitResult(NoteWriter.listHeldKeys(administrator));
    all.forEach(tablet -> tablet.checkAccess(operator));
    for (String patient : operator.listPatients()) {
      if (!operator.isPurged(patient)) {
        PatientView view = auditor.client.getPatient(patient).orElseThrow();
        checkNotes(view, heldKeys);
        NoteWriter.checkDoses(view);
        for (DrillTablet tablet : all) {
          if (operator.maySee(tablet.author, patient)) {
            assertThat(tablet.client.getPatient(patient).map(PatientView::records))
                .as("%s on the tablet of %s", patient, tablet.author)
                .contains(view.records());
          }
        }
      }
    }
  }

  private void checkNotes(PatientView view, Set<String> heldKeys) {
    int purgeCount = 0;
    for (Note note : notes.listNotes(view.patient())) {
      boolean isApplied = view.records().containsKey(note.name());
      boolean isHeld = heldKeys.contains(note.key());
      if (operator.isPurged(note.name())) {
        purgeCount++;
      } else if (isApplied || isHeld) {
        statistics.countEvent(isHeld ? "held notes" : "applied notes");
        assertThat(isApplied && isHeld).as("note %s is applied and held", note.name()).isFalse();
      } else {
        assertThat(unprotectedNotes.contains(note))
            .as("note %s of %s is lost; its key is %s", note.name(), note.patient(), note.key())
            .isTrue();
      }
    }

    // A repeated write would take a version. A purged note can take one, and its purge another.
    // An import that fills an existing patient takes one too.
    long noteCount = view.records().size() - 1L;
    assertThat(view.version().getNumber())
        .as("the version of %s", view.patient())
        .isBetween(
            noteCount,
            noteCount + 2L * purgeCount + (operator.isImportRepeated(view.patient()) ? 1 : 0));
  }

  private DrillTablet monitorAccess(DrillTablet tablet) {
    tablet.checkAccess(operator);
    scheduler.scheduleMillis(50, () -> monitorAccess(tablet));
    return tablet;
  }

  private ClusterShape drawOtherShape() {
    ClusterShape old = cluster.getShape();
    return Stream.generate(() -> ClusterShape.createRandom(choices.random()))
        .filter(shape -> shape.nodeCount() != old.nodeCount())
        .filter(shape -> shape.partitionCount() != old.partitionCount())
        .findFirst()
        .orElseThrow();
  }

  private FaultInjector startFaults() {
    FaultInjector faults = new FaultInjector(cluster, CLOCK_FAULTS);
    faults.startFaults();
    return faults;
  }

  private void grantMembership(String team, Author author) {
    operator.setMembership(team, author.user(), true);
    operator.waitUntilIdle();
  }

  private DrillTablet openTablet(Author author) {
    DrillTablet tablet = new DrillTablet(author, notes, cluster::getWallMillis);
    tablet.client.startFollowing();
    return tablet;
  }

  private void syncTablets(List<DrillTablet> selected) {
    selected.forEach(tablet -> awaitResult(tablet.client.sync(Duration.ofMillis(TIMEOUT_MILLIS))));
  }

  private DrillTablet findTablet(Note note) {
    return tablets.stream().filter(any -> any.client == note.client()).findAny().orElse(destroyed);
  }

  private List<Author> listAuthors() {
    return tablets.stream().map(tablet -> tablet.author).toList();
  }

  private Stream<Note> listAllNotes() {
    return operator.listPatients().stream().flatMap(patient -> notes.listNotes(patient).stream());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future, TIMEOUT_MILLIS);
  }
}
