package io.epochsync.simulation.check;

import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.RestorePlanner;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares what a restore would write to an empty cluster with the model. */
public record RestoreChecker(Checkers checkers, long dataId) {
  private static final long RESTORE_ID = 1;
  private static final int PARTITION_COUNT = 5;

  /** {@code isComplete} says whether {@code archive} has every event of the cluster. */
  public void checkRestore(List<ExportRecord> archive, boolean isComplete) {
    Map<String, List<RestoreItem.CopyChunk>> homes = planHomes(archive);
    for (String patient : checkers.writes().listPatients()) {
      List<RestoreItem.CopyChunk> home = homes.get(patient);
      List<ExportEvent> events =
          archive.stream()
              .map(ExportRecord::event)
              .filter(event -> event.getSubject().equals(patient))
              .toList();
      if (events.stream().anyMatch(RestoreChecker::showsPatientPurge)) {
        require(home == null, "a restore undoes the purge of a patient", patient);
      } else if (home != null) {
        checkPatient(patient, home, events, isComplete);
      } else {
        require(
            events.isEmpty()
                && (!isComplete || checkers.writes().getLastWriteVersion(patient) == 0),
            "a restore lacks a patient",
            patient);
      }
    }
  }

  private static boolean showsPatientPurge(ExportEvent event) {
    return event instanceof ExportEvent.Redacted
        || (event instanceof ExportEvent.FencedPurge(Purge purge) && purge.records().isEmpty());
  }

  private void checkPatient(
      String patient,
      List<RestoreItem.CopyChunk> home,
      List<ExportEvent> events,
      boolean isComplete) {
    PatientImage image =
        DetachedPatient.ofChunks(
                home.stream().map(RestoreItem.CopyChunk::chunk).toList(), 0, List.of())
            .openDraft(PatientImage.Scope.RECORDS_AND_LEDGER, new Hashes(dataId))
            .image;
    PatientModel model = new PatientModel(0);
    model.applyOperations(image.getRecords().encodeAll());
    Map<String, Map<String, String>> records = model.getRecords();
    Long version = image.getLedger().getRestoredVersions().get(RESTORE_ID);
    checkArchivedEvents(patient, image, records.keySet(), events, version == null ? 0 : version);
    Map<String, Map<String, String>> expected =
        version == null ? new HashMap<>() : checkers.writes().computeRecords(patient, version);
    expected.keySet().removeAll(checkers.access().getPurgedRecords(patient));
    records.keySet().removeAll(checkers.access().getPurgedRecords(patient));
    require(
        records.equals(expected), "a restored chart is not that of its version", patient, version);
    if (isComplete) {
      require(
          version != null && version >= checkers.writes().getLastWriteVersion(patient),
          "the export lacks an applied write",
          patient);
      require(
          listHeldKeys(image).equals(listExpectedHeldKeys(patient)),
          "the export differs in held writes",
          patient);
    }
  }

  private void checkArchivedEvents(
      String patient,
      PatientImage image,
      Set<String> records,
      List<ExportEvent> events,
      long version) {
    for (ExportEvent event : events) {
      if (event instanceof ExportEvent.FencedPurge(Purge purge)) {
        Stream<String> heldRecords =
            image.getLedger().getHeldMutations().stream()
                .flatMap(held -> held.operations().listRecords().stream());
        require(
            Stream.concat(records.stream(), heldRecords).noneMatch(purge.records()::contains),
            "a restore undoes the purge of a record",
            patient);
      } else if (event instanceof ExportEvent.Entry(_, _, JournalEntry entry, _)
          && entry.kind() == JournalEntry.Kind.APPLIED
          && entry.version() > version
          && !entry.key().startsWith(HeldWrite.COPY_KEY_PREFIX)) {
        checkers.statistics().countEvent("archived writes after a missing one");
        KeyOutcome outcome = image.findOutcome(entry.key(), 0);
        require(
            outcome != null && outcome.wasHeld(), "a restore loses an archived write", entry.key());
      }
    }
  }

  private Map<String, List<RestoreItem.CopyChunk>> planHomes(List<ExportRecord> archive) {
    List<TeamRef> teams =
        archive.stream()
            .flatMap(record -> RestorePlanner.listTeams(record.event()).stream())
            .distinct()
            .toList();
    RestorePlanner planner =
        new RestorePlanner(
            new ClusterManifest(
                dataId,
                PARTITION_COUNT,
                List.of(),
                List.of(new ClusterManifest.Restore(RESTORE_ID, "drill", true)),
                teams,
                null,
                null,
                null));
    archive.forEach(planner::addRecord);
    return planner.planItems().itemsByPartition().values().stream()
        .flatMap(List::stream)
        .flatMap(
            item -> item instanceof RestoreItem.CopyChunk copy ? Stream.of(copy) : Stream.empty())
        .filter(copy -> copy.summary().role() == PatientCopy.Role.HOME)
        .collect(Collectors.groupingBy(RestoreItem.CopyChunk::patient));
  }

  private static List<String> listHeldKeys(PatientImage image) {
    return image.getLedger().listHeldWrites().stream()
        .filter(write -> !write.isDiscarded())
        .map(HeldWrite::key)
        .toList();
  }

  private List<String> listExpectedHeldKeys(String patient) {
    return checkers.writes().listHeldWrites().stream()
        .filter(write -> write.patient().equals(patient))
        .map(Mutation::key)
        .toList();
  }

  private void require(boolean condition, String rule, Object... subjects) {
    checkers.violations().require(condition, rule, subjects);
  }
}
