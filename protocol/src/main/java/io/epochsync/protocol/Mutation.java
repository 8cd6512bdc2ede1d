package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to the records of one patient.
 *
 * @param baseVersion the patient version that the author had seen, or {@link #NO_BASE_VERSION}
 * @param team a routing hint, and the team of a patient that {@code createPatient} creates
 * @param history where {@code baseVersion} comes from
 * @param after the own writes that the author saw on top of {@code baseVersion}, or null if the
 *     author does not state them
 * @param recovery null unless a restore affects the mutation
 * @param guards what the receiving node's write policy demands
 */
public record Mutation(
    String key,
    String patient,
    Operations operations,
    long baseVersion,
    @Nullable String team,
    boolean holdOnConflict,
    boolean createPatient,
    @Nullable History history,
    @Nullable List<Dependency> after,
    @Nullable Recovery recovery,
    ConflictPolicies policies,
    Guards guards) {
  public static final long NO_BASE_VERSION = -1;

  /**
   * The base version that the server gives a mutation whose author had no copy of the patient. It
   * differs from version 0, which can have imported records.
   */
  public static final long UNSEEN_PATIENT = Long.MAX_VALUE;

  /** A team and its cursor at the time when a form was opened from that team's copy. */
  public record History(String team, String cursor) {}

  /**
   * How a restore affects a mutation.
   *
   * @param needsReview set by the client if a reviewer may have discarded the mutation in the lost
   *     history. It is then held unless its key is known.
   * @param restoreId set by the server if the restore with this ID, or an {@link #UNKNOWN_RESTORE},
   *     has lost {@code history}. The base then needs a restored version that includes it.
   */
  public record Recovery(boolean needsReview, @Nullable Long restoreId) {
    /** Stands for a restore for which no patient has a restored version. */
    public static final long UNKNOWN_RESTORE = 0;

    /** Returns null if no restore affects the mutation. */
    public static @Nullable Recovery of(boolean needsReview, @Nullable Long restoreId) {
      return needsReview || restoreId != null ? new Recovery(needsReview, restoreId) : null;
    }
  }

  /** Creates a mutation as a client sends it. */
  public Mutation(
      String key,
      String patient,
      Operations operations,
      long baseVersion,
      @Nullable String team,
      boolean holdOnConflict,
      boolean createPatient,
      @Nullable History history,
      @Nullable List<Dependency> after) {
    this(
        key,
        patient,
        operations,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        null,
        ConflictPolicies.NONE,
        Guards.NONE);
  }

  /** Creates a mutation that states neither {@code history} nor {@code after}. */
  public Mutation(
      String key,
      String patient,
      Operations operations,
      long baseVersion,
      @Nullable String team,
      boolean holdOnConflict,
      boolean createPatient) {
    this(key, patient, operations, baseVersion, team, holdOnConflict, createPatient, null, null);
  }

  public static Mutation of(String key, String patient, Operations operations) {
    return new Mutation(key, patient, operations, NO_BASE_VERSION, null, false, false);
  }

  public Mutation withOperations(Operations replacement) {
    return new Mutation(
        key,
        patient,
        replacement,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        recovery,
        policies,
        guards);
  }

  public Mutation withBaseVersion(long version) {
    return new Mutation(
        key,
        patient,
        operations,
        version,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        recovery,
        policies,
        guards);
  }

  public Mutation withAfter(List<Dependency> replacement) {
    return withBasis(history, replacement);
  }

  public Mutation withBasis(@Nullable History newHistory, @Nullable List<Dependency> newAfter) {
    return new Mutation(
        key,
        patient,
        operations,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        newHistory,
        newAfter,
        recovery,
        policies,
        guards);
  }

  /** Returns this mutation with the version that {@code versionGetter} gives each dependency. */
  public Mutation withDependencyVersions(ToLongFunction<Dependency> versionGetter) {
    if (after == null || after.isEmpty()) {
      return this;
    }
    List<Dependency> entries = new ArrayList<>(after);
    entries.replaceAll(entry -> entry.withVersion(versionGetter.applyAsLong(entry)));
    return withAfter(entries);
  }

  public boolean needsReview() {
    return recovery != null && recovery.needsReview;
  }

  /** Returns {@link Recovery#restoreId}, or null. */
  public @Nullable Long findRestoreId() {
    return recovery == null ? null : recovery.restoreId;
  }

  public Mutation withNeedsReview(boolean needsReview) {
    return needsReview == needsReview() ? this : withRecovery(needsReview, findRestoreId());
  }

  public Mutation withRestoreId(long restoreId) {
    return withRecovery(needsReview(), restoreId);
  }

  private Mutation withRecovery(boolean needsReview, @Nullable Long restoreId) {
    return new Mutation(
        key,
        patient,
        operations,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        Recovery.of(needsReview, restoreId),
        policies,
        guards);
  }

  public Mutation withPolicies(ConflictPolicies newPolicies) {
    return new Mutation(
        key,
        patient,
        operations,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        recovery,
        newPolicies,
        guards);
  }

  public Mutation withGuards(Guards newGuards) {
    return new Mutation(
        key,
        patient,
        operations,
        baseVersion,
        team,
        holdOnConflict,
        createPatient,
        history,
        after,
        recovery,
        policies,
        newGuards);
  }

  /**
   * Returns the number of guards, and of keys, fields and records in {@code after} and {@code
   * policies}.
   */
  public int countNames() {
    int nameCount =
        policies.overwriteFields().size()
            + policies.wholeRecords().size()
            + guards.elements().size();
    if (after != null) {
      for (Dependency dependency : after) {
        nameCount += 1 + dependency.fields().size() + dependency.deletions().size();
      }
    }
    return nameCount;
  }

  /**
   * Returns about the encoded size of {@code operations}, {@code after}, {@code policies} and
   * {@code guards}.
   */
  public int estimateBytes() {
    int byteCount =
        operations.getByteCount()
            + policies.estimateBytes()
            + Guards.estimateBytes(guards.elements());
    if (after != null) {
      for (Dependency dependency : after) {
        byteCount += dependency.estimateBytes();
      }
    }
    return byteCount;
  }
}
