package io.epochsync.core.directory;

import io.epochsync.core.model.TeamRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The permanent record of a purge. It holds no record data.
 *
 * @param sequence the number of purges that its directory had completed before it
 * @param records the purged records, or an empty list for the whole patient
 * @param teams the current and former teams of the patient at the time of the purge
 * @param erasedAtMillis 0 until the stage is {@code ERASED}
 * @param missingRecords those of {@code records} that had never existed; null in a row of release
 *     0.1.0
 */
public record Purge(
    String id,
    long sequence,
    String patient,
    List<String> records,
    String actor,
    @Nullable String reference,
    long fencedAtMillis,
    List<TeamRef> teams,
    Stage stage,
    long erasedAtMillis,
    @Nullable List<String> missingRecords) {
  /** The stages in the order in which a purge passes them, which is part of the storage format. */
  public enum Stage {
    FENCED,
    /** A sweep has started, and resumes at once if it is interrupted. */
    SWEEPING,
    ERASED
  }

  public List<String> listMissingRecords() {
    return missingRecords == null ? List.of() : missingRecords;
  }

  Purge withoutRecords() {
    return new Purge(
        id,
        sequence,
        patient,
        List.of(),
        actor,
        reference,
        fencedAtMillis,
        teams,
        stage,
        erasedAtMillis,
        null);
  }

  Purge advanceTo(Stage next, long timeMillis) {
    return new Purge(
        id,
        sequence,
        patient,
        records,
        actor,
        reference,
        fencedAtMillis,
        teams,
        next,
        next == Stage.ERASED ? timeMillis : 0,
        missingRecords);
  }
}
