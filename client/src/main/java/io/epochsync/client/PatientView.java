package io.epochsync.client;

import java.util.List;
import java.util.Map;

/**
 * A snapshot of a patient: the copy with the highest version, with the local edits applied on top.
 *
 * @param teams the visible teams that have the patient
 * @param version the server's version of the copy, or 0 if there is no copy yet
 * @param isExact false while changes that follow a state split over pages are still to come
 * @param queuedWriteCount the number of local edits that the server has not answered
 * @param records the JSON text of each value by record ID and field name
 */
public record PatientView(
    String patient,
    List<String> teams,
    long version,
    boolean isExact,
    int queuedWriteCount,
    Map<String, Map<String, String>> records) {
  /** Omits the records, so that a log message cannot contain field values. */
  @Override
  public String toString() {
    return "PatientView[" + patient + ", version " + version + ", " + records.size() + " records]";
  }
}
