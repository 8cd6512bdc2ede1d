package io.epochsync.core.directory;

import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.Tag;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final Pattern ID_PATTERN = Pattern.compile("([0-9]{1,4})-[0-9a-f]{16}");

  /** The stages in the order in which a purge passes them, which is part of the storage format. */
  public enum Stage {
    @Tag(0)
    FENCED,
    /** A sweep has started, and resumes at once if it is interrupted. */
    @Tag(1)
    SWEEPING,
    @Tag(2)
    ERASED
  }

  /** Returns the ID of a purge in {@code partition}. A repeated request has the same hash. */
  public static String formatId(int partition, long requestHash) {
    return partition + "-" + HexFormat.of().toHexDigits(requestHash);
  }

  /**
   * Returns the partition that has the purge {@code id}, or empty if that is malformed. A restored
   * cluster can have fewer partitions than the one that issued the ID.
   */
  public static OptionalInt findPartition(String id, int partitionCount) {
    Matcher matcher = ID_PATTERN.matcher(id);
    return matcher.matches()
        ? OptionalInt.of(Integer.parseInt(matcher.group(1)) % partitionCount)
        : OptionalInt.empty();
  }

  public Purge withTeams(List<TeamRef> replacement) {
    return new Purge(
        id,
        sequence,
        patient,
        records,
        actor,
        reference,
        fencedAtMillis,
        replacement,
        stage,
        erasedAtMillis,
        missingRecords);
  }

  public List<String> listMissingRecords() {
    return missingRecords == null ? List.of() : missingRecords;
  }

  public Purge withoutRecords() {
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

  /**
   * Returns this purge in a restored cluster, which counts it as erased at {@code timeMillis}
   * unless it has an erasure time.
   */
  Purge restoreAt(long newSequence, long timeMillis) {
    return new Purge(
        id,
        newSequence,
        patient,
        records,
        actor,
        reference,
        fencedAtMillis,
        teams,
        Stage.ERASED,
        Math.max(erasedAtMillis == 0 ? timeMillis : erasedAtMillis, fencedAtMillis),
        missingRecords);
  }

  /** Returns this purge as it is reported while an old disk has brought its data back. */
  public Purge withoutErasure() {
    return stage == Stage.ERASED ? advanceTo(Stage.SWEEPING, 0) : this;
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
