package io.epochsync.core.page;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What one page does for each priority patient. The cursor alone decides, because a patient that
 * has left and returned has the version of the copy that its removal deletes.
 *
 * @param states the copies whose whole state the page sends
 * @param event lists at least the first patient
 */
record PrioritySelection(List<PatientCopy> states, Event.Priority event) {
  /**
   * Selects among {@code patients} in their order.
   *
   * @param cursor the page's cursor, which has all removals
   * @param stateBytes estimates the size of a state in the page
   */
  static PrioritySelection select(
      Team team,
      Cursor cursor,
      List<String> patients,
      PagePlanner.Budget budget,
      ToLongFunction<PatientCopy> stateBytes) {
    List<PatientCopy> states = new ArrayList<>();
    List<String> current = new ArrayList<>();
    List<String> skipped = new ArrayList<>();
    long plannedBytes = 0;
    for (String patient : patients) {
      PatientCopy copy = team.findCopy(patient);
      if (copy == null || hasPartialState(cursor, copy)) {
        skipped.add(patient);
      } else if (!lacksData(cursor, copy)) {
        current.add(patient);
      } else {
        long byteCount = stateBytes.applyAsLong(copy);
        if (byteCount > budget.maxBytes()) {
          skipped.add(patient);
        } else if (states.isEmpty() || plannedBytes + byteCount <= budget.targetBytes()) {
          plannedBytes += byteCount;
          states.add(copy);
          current.add(patient);
        }
      }
    }
    return new PrioritySelection(states, new Event.Priority(current, skipped));
  }

  private static boolean hasPartialState(Cursor cursor, PatientCopy copy) {
    Cursor.PartialState partial = cursor.partialState();
    return partial != null && partial.admissionEpoch() == copy.getAdmission().epoch();
  }

  /** Returns whether the ordinary pages after {@code cursor} have a state or a change of it. */
  private static boolean lacksData(Cursor cursor, PatientCopy copy) {
    Cursor.Scan scan = cursor.scan();
    Long baseline = scan == null ? null : scan.baseline();
    boolean awaitsScan =
        scan != null
            && copy.getPatient().compareTo(scan.afterPatient()) > 0
            && (baseline == null || copy.getChangeEndOffset() > baseline);
    return awaitsScan
        || copy.getAdmission().epoch() > cursor.gainEpoch()
        || copy.getChangeEndOffset() > cursor.offset();
  }
}
