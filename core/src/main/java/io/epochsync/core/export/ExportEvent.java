package io.epochsync.core.export;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.LegalHold;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.DetachedPatient;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item of the change export. Backups store this encoding. */
public sealed interface ExportEvent {
  /** Returns the ID of the patient or user that the event concerns. */
  default String getSubject() {
    return switch (this) {
      case Creation creation -> creation.patient();
      case Entry entry -> entry.patient();
      case Redacted redacted -> redacted.patient();
      case State state -> state.patient();
      case PatientAccess access -> access.patient();
      case UserAccess access -> access.listing().user();
      case FencedPurge fenced -> fenced.purge().patient();
      case Audit audit -> audit.event().target().id();
      case DeviceStore store -> store.sync().team();
      case BackupReport backups -> backups.report().target();
      case TeamSettings settings -> settings.team();
    };
  }

  /** Returns whether the event can have values of its patient's records. */
  default boolean hasValues() {
    return this instanceof Entry || this instanceof Creation || this instanceof State;
  }

  /**
   * A new patient, and all teams for which it was created.
   *
   * @param purgedRecords what later purges have removed from {@code image}
   */
  @Tag(0xD2FF)
  record Creation(String patient, Assignment assignment, byte[] image, List<String> purgedRecords)
      implements ExportEvent {
    /** Returns a {@code CREATE} operation for each record. */
    public Operations readRecords(Hashes hashes) {
      return DetachedPatient.ofImage(image, hashes)
          .openDraft(PatientImage.Scope.RECORDS, hashes)
          .image
          .getRecords()
          .encodeAll();
    }
  }

  /**
   * A journal entry of the patient's home.
   *
   * @param sequence counts the patient's entries from 1, without gaps and across all of its homes
   * @param purgedRecords what later purges have removed from {@code entry}
   */
  @Tag(0x1852)
  record Entry(String patient, long sequence, JournalEntry entry, List<String> purgedRecords)
      implements ExportEvent {}

  /** Replaces an event of a purged patient, so that the patient's sequence has no gap. */
  @Tag(0x06E0)
  record Redacted(String patient, long sequence) implements ExportEvent {}

  /** A patient in a snapshot. */
  @Tag(0xD471)
  record State(String patient, Assignment assignment, DetachedPatient content)
      implements ExportEvent {}

  /** The whole entry of a patient in its directory. */
  @Tag(0xA4A9)
  record PatientAccess(
      String patient, PatientEntry entry, List<String> lastTeams, @Nullable LegalHold legalHold)
      implements ExportEvent {
    public static PatientAccess of(Directory.PatientListing listing) {
      return new PatientAccess(
          listing.patient(), listing.entry(), listing.lastTeams(), listing.legalHold());
    }
  }

  /** The whole entry of a user in its directory. */
  @Tag(0x252F)
  record UserAccess(Directory.UserListing listing) implements ExportEvent {}

  /** A purge that has been fenced. */
  @Tag(0xCDF8)
  record FencedPurge(Purge purge) implements ExportEvent {}

  /** An event of the audit trail. */
  @Tag(0xABBB)
  record Audit(AuditEvent event) implements ExportEvent {}

  /** A row of a team's device registry. The kind {@code TEAM_REMOVED} deletes the row. */
  @Tag(0x180B)
  record DeviceStore(DeviceSync sync) implements ExportEvent {
    /** A restore resyncs every store, so exports and backups keep the format of level 5. */
    public static DeviceStore ofRow(DeviceSync row) {
      return new DeviceStore(row.withMissingChangeCount(null));
    }
  }

  /** The settings of a team in a snapshot. */
  @Tag(0x09C0)
  record TeamSettings(String team, boolean acceptsLateNotes) implements ExportEvent {}

  /** The backups in one target. */
  @Tag(0x31B6)
  record BackupReport(BackupCatalog.Report report) implements ExportEvent {}
}
