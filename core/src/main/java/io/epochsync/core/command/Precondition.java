package io.epochsync.core.command;

import io.epochsync.core.patient.PatientCopy;

/**
 * The state of a home that a decision assumes: its entry count, as the leader expected it at its
 * {@code appliedIndex}.
 */
public record Precondition(long entryCount, long appliedIndex) {
  /**
   * Returns whether {@code home} has that state. Another entry count cancels all decisions, because
   * the leader may expect an entry that never entered the log.
   */
  public boolean confirmState(PatientCopy home) {
    if (home.hasCanceledDecisions(appliedIndex)) {
      return false;
    }
    if (entryCount != home.getEntryCount()) {
      home.cancelDecisions();
      return false;
    }
    return true;
  }
}
