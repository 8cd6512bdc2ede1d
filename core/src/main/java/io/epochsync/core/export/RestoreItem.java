package io.epochsync.core.export;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.protocol.Tag;
import java.util.List;

/**
 * A part of a backup that a restore writes to one partition. Repeating the items changes nothing.
 */
public sealed interface RestoreItem {
  RecordCodec<RestoreItem> CODEC = RecordCodec.of(RestoreItem.class);

  /** The next chunk of the copy of {@code patient} in {@code team}. */
  @Tag(0x03D8)
  record CopyChunk(
      String team, String patient, CopySummary summary, HeldTotals held, ContentChunk chunk)
      implements RestoreItem {}

  /**
   * A part of the purged record IDs of the home whose chunks follow. {@code summary} has that part.
   */
  @Tag(0xC2C9)
  record PurgedRecords(String team, String patient, CopySummary summary) implements RestoreItem {}

  /** An entry of the patient directory. */
  @Tag(0x03F8)
  record DirectoryPatient(Directory.PatientListing listing) implements RestoreItem {}

  /**
   * The sorted teams of each archived assignment of {@code patient} that the operator repeats, in
   * order.
   */
  @Tag(0x5A17)
  record RepeatedAssignments(String patient, long historyId, List<List<String>> teamLists)
      implements RestoreItem {}

  /** An entry of the user directory. */
  @Tag(0xAFB8)
  record DirectoryUser(Directory.UserListing listing) implements RestoreItem {}

  /** A device that is revoked for all users. */
  @Tag(0x0E74)
  record RevokedDevice(String device) implements RestoreItem {}

  @Tag(0x9B77)
  record TeamMember(String team, String user, List<String> revokedDevices) implements RestoreItem {}

  @Tag(0x4B58)
  record LateNoteSetting(String team, boolean isEnabled) implements RestoreItem {}

  /** A row of a team's device registry, with the access epoch of the lost history. */
  @Tag(0x180B)
  record DeviceStore(DeviceSync sync) implements RestoreItem {}

  @Tag(0x31B6)
  record BackupReport(BackupCatalog.Report report) implements RestoreItem {}

  /** A purge whose data the cluster has never had. */
  @Tag(0x04AD)
  record ErasedPurge(Purge purge) implements RestoreItem {}

  /** For the directory of {@code patient}: a purge whose ID names another partition. */
  @Tag(0x0485)
  record PurgeAlias(String id, String patient, List<String> missingRecords)
      implements RestoreItem {}

  /** The audit event with the partition's {@code sequence} number. */
  @Tag(0x8977)
  record AuditEntry(long sequence, AuditEvent event) implements RestoreItem {}

  /** Makes the partition ignore all later items, so that a delayed one cannot undo a purge. */
  @Tag(0x10BB)
  record End() implements RestoreItem {}

  /** Returns the size of the encoding. */
  default int countBytes() {
    return CODEC.encode(this).length;
  }
}
