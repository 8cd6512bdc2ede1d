package io.epochsync.core.message;

import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Tag;
import java.util.List;

/** A message between partitions. Each is delivered once, and in order per pair of partitions. */
public sealed interface Message {
  RecordCodec<Message> CODEC = RecordCodec.of(Message.class);

  /**
   * From the directory to a new patient's home. Feature level 1 also hands patients off with it.
   */
  @Tag(0x1335)
  record Admit(String team, String patient, PatientCopy.Transfer transfer) implements Message {}

  /** From the home: a team gains the patient, or becomes its home, once it has all chunks. */
  @Tag(0xF889)
  record Announce(HandoffKey key, String patient, CopySummary summary) implements Message {}

  /** As {@link Announce}, for the new home of a patient that has held or discarded writes. */
  @Tag(0xCF5E)
  record AnnounceHeld(Announce announcement, HeldTotals held) implements Message {}

  /** From the directory to the home: give the patient its new teams. */
  @Tag(0x4102)
  record Reassign(String team, String patient, Assignment assignment) implements Message {}

  /**
   * As {@link Reassign}, from one single team to another. Only the new home reports. It takes
   * writes at once, because it gets the patient after the old one's eviction and fence.
   */
  @Tag(0xAFF1)
  record Move(Reassign reassign) implements Message {}

  /** From the home, after it has canceled a handoff: the announced mirror gets no further chunk. */
  @Tag(0x6F2A)
  record Withdraw(HandoffKey key) implements Message {}

  /**
   * From the home or a mirror to the directory, before its report: a handoff was canceled, so the
   * home stays pending, and {@code teams} have no copy.
   */
  @Tag(0x7249)
  record ReportAbsence(String patient, List<String> teams) implements Message {}

  /** As {@link Reassign}, after a canceled handoff has left {@code absentTeams} without a copy. */
  @Tag(0xB44D)
  record Resume(Reassign reassign, List<String> absentTeams) implements Message {}

  /** From the home to a mirror that keeps the patient: all earlier changes have arrived. */
  @Tag(0x3B97)
  record Barrier(String team, String patient, Assignment assignment) implements Message {}

  /** From the directory to the pending home: every team has reported, so start sequencing. */
  @Tag(0x3913)
  record Activate(String team, String patient) implements Message {}

  /** From the home to a mirror that loses the patient, or from the directory to purge a home. */
  @Tag(0x9029)
  record Evict(String team, String patient, boolean isPurge) implements Message {}

  /** From the directory to the home, and from the home to the mirrors. */
  @Tag(0xD337)
  record PurgeRecords(
      String team, String patient, List<String> records, String actor, long timeMillis)
      implements Message {}

  /**
   * From the directory to the partition of each current and former team, after the message to the
   * home: hide {@code records} from the export, or the whole patient if there are none.
   */
  @Tag(0x6C1F)
  record PurgeExport(String patient, List<String> records) implements Message {}

  /** From the home to a mirror: an applied mutation. */
  @Tag(0x57DF)
  record Mirror(
      String team,
      String patient,
      long version,
      String user,
      long committedAtMillis,
      Operations operations)
      implements Message {}

  /** From the user directory. */
  @Tag(0xD0FC)
  record Grant(String team, String user, List<String> revokedDevices) implements Message {}

  /** From the user directory. */
  @Tag(0xFAA6)
  record Revoke(String team, String user) implements Message {}

  /** From the user directory: all of the user's revoked devices. */
  @Tag(0x2357)
  record RevokeDevices(String team, String user, List<String> revokedDevices) implements Message {}

  /** From the device directory to every partition. */
  @Tag(0x9CE1)
  record RevokeSharedDevice(String device) implements Message {}

  /** From a team to a directory: the team has done its part of the current operation. */
  @Tag(0x4154)
  record Report(Target target) implements Message {}

  /** From the home to the directory, before its report of {@link PurgeRecords}. */
  @Tag(0xE77E)
  record ReportFindings(String patient, PurgeFindings findings) implements Message {}

  /** From the user directory to every partition. Only a suspension is reported. */
  @Tag(0x45BF)
  record SetSuspension(String user, boolean isSuspended) implements Message {}

  /**
   * From the user directory, with a revoke, to each partition that has served the user a review.
   */
  @Tag(0x86CA)
  record FenceReviews(String user) implements Message {}
}
