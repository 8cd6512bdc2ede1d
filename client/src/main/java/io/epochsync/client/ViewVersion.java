package io.epochsync.client;

import io.epochsync.protocol.Mutation;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link PatientView} showed: the server's version, and this device's writes on top of it.
 * Keep it while a form is open, and base each save of that form on it. Immutable.
 */
public final class ViewVersion {
  final String patient;
  final Mutation.@Nullable History history;

  /** The team in which the view showed an own admission without a copy, or null. */
  final @Nullable String admissionTeam;

  /** The key timestamp of the store's newest write when the view was read. */
  final long lastKeyMillis;

  final Map<String, RecordWrites> shownWritesByRecord;
  private final long number;

  ViewVersion(
      String patient,
      long number,
      Mutation.@Nullable History history,
      @Nullable String admissionTeam,
      long lastKeyMillis,
      Map<String, RecordWrites> shownWritesByRecord) {
    this.patient = patient;
    this.number = number;
    this.history = history;
    this.admissionTeam = admissionTeam;
    this.lastKeyMillis = lastKeyMillis;
    this.shownWritesByRecord = shownWritesByRecord;
  }

  /** Returns the server's version of the view's copy, or 0 if there was no copy yet. */
  public long getNumber() {
    return number;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ViewVersion version
        && patient.equals(version.patient)
        && number == version.number
        && Objects.equals(history, version.history)
        && Objects.equals(admissionTeam, version.admissionTeam)
        && lastKeyMillis == version.lastKeyMillis
        && shownWritesByRecord.equals(version.shownWritesByRecord);
  }

  @Override
  public int hashCode() {
    return Objects.hash(patient, number);
  }

  @Override
  public String toString() {
    return Long.toString(number);
  }
}
