package io.epochsync.client;

import io.epochsync.protocol.Operation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a patient: the copy with the highest version, with the local edits applied on top.
 *
 * @param teams the visible teams that have the patient
 * @param version identifies what this view shows, as the base of an edit
 * @param isExact false while changes that follow a state split over pages are still to come
 * @param queuedWriteCount the number of local edits that the server has not answered
 * @param records the JSON text of each value by record ID and field name
 * @param syncedAt the view has every write that was acknowledged before this time on the device's
 *     clock. It is null until a pull has made the shown copy or its team current.
 */
public record PatientView(
    String patient,
    List<String> teams,
    ViewVersion version,
    boolean isExact,
    int queuedWriteCount,
    Map<String, Map<String, String>> records,
    @Nullable Instant syncedAt) {
  /** Returns an edit by an author who has seen this view, and this device's writes since then. */
  public Edit createEdit(Operation... operations) {
    return Edit.of(patient, operations).withBaseVersion(version);
  }

  /** Omits the records, so that a log message cannot contain field values. */
  @Override
  public String toString() {
    return "PatientView[" + patient + ", version " + version + ", " + records.size() + " records]";
  }
}
