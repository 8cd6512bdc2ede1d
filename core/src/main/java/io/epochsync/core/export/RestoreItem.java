package io.epochsync.core.export;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.team.DeviceSync;
import java.util.List;

/**
 * A part of a backup that a restore writes to one partition. Repeating the items changes nothing.
 */
public sealed interface RestoreItem {
  RecordCodec<RestoreItem> CODEC = RecordCodec.of(RestoreItem.class);

  /** The next chunk of the copy of {@code patient} in {@code team}. */
  record CopyChunk(
      String team, String patient, CopySummary summary, HeldTotals held, ContentChunk chunk)
      implements RestoreItem {}

  /**
   * A part of the purged record IDs of the home whose chunks follow. {@code summary} has that part.
   */
  record PurgedRecords(String team, String patient, CopySummary summary) implements RestoreItem {}

  /** An entry of the patient directory. */
  record DirectoryPatient(Directory.PatientListing listing) implements RestoreItem {}

  /** An entry of the user directory. */
  record DirectoryUser(Directory.UserListing listing) implements RestoreItem {}

  /** A device that is revoked for all users. */
  record RevokedDevice(String device) implements RestoreItem {}

  record TeamMember(String team, String user, List<String> revokedDevices) implements RestoreItem {}

  record LateNoteSetting(String team, boolean isEnabled) implements RestoreItem {}

  /** A row of a team's device registry, with the access epoch of the lost history. */
  record DeviceStore(DeviceSync sync) implements RestoreItem {}

  record BackupReport(BackupCatalog.Report report) implements RestoreItem {}

  /** A purge whose data the cluster has never had. */
  record ErasedPurge(Purge purge) implements RestoreItem {}

  /** For the directory of {@code patient}: a purge whose ID names another partition. */
  record PurgeAlias(String id, String patient, List<String> missingRecords)
      implements RestoreItem {}

  /** The audit event with the partition's {@code sequence} number. */
  record AuditEntry(long sequence, AuditEvent event) implements RestoreItem {}

  /** Makes the partition ignore all later items, so that a delayed one cannot undo a purge. */
  record End() implements RestoreItem {}

  /** Returns the size of the encoding. */
  default int countBytes() {
    return CODEC.encode(this).length;
  }
}
