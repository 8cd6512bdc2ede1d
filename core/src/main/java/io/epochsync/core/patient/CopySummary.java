package io.epochsync.core.patient;

import java.util.List;

/** What a team that gains a patient, or becomes its home, needs in addition to the content. */
public record CopySummary(
    PatientCopy.Role role,
    Assignment assignment,
    long version,
    long keyHorizonMillis,
    List<HeldWrite> heldWrites,
    List<String> purgedRecords) {
  /**
   * Returns the summary of {@code home} for a team that takes {@code role}. Only feature level 2
   * lists {@code heldWrites}.
   */
  public static CopySummary of(
      PatientCopy home, PatientCopy.Role role, Assignment assignment, List<HeldWrite> heldWrites) {
    boolean isForMirror = role == PatientCopy.Role.MIRROR;
    return new CopySummary(
        role,
        assignment,
        home.getVersion(),
        home.getKeyHorizonMillis(),
        isForMirror ? List.of() : heldWrites,
        isForMirror ? List.of() : List.copyOf(home.getPurgedRecords()));
  }

  public CopySummary withPurgedRecords(List<String> records) {
    return new CopySummary(role, assignment, version, keyHorizonMillis, heldWrites, records);
  }
}
