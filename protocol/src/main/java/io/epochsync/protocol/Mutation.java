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
 * @param restoreCutoffMillis set by the server if a restore has lost {@code history}. Versions that
 *     were committed after this time are not those that the author saw.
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
    @Nullable Long restoreCutoffMillis,
    ConflictPolicies policies) {
  public static final long NO_BASE_VERSION = -1;

  /**
   * The base version that the server gives an admission whose author has never received the
   * patient. It differs from version 0, which can have imported records.
   */
  public static final long UNSEEN_PATIENT = Long.MAX_VALUE;

  /** A team and its cursor at the time when a form was opened from that team's copy. */
  public record History(String team, String cursor) {}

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
        ConflictPolicies.NONE);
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
        restoreCutoffMillis,
        policies);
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
        restoreCutoffMillis,
        policies);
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
        restoreCutoffMillis,
        policies);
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

  public Mutation withRestoreCutoff(long cutoffMillis) {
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
        cutoffMillis,
        policies);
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
        restoreCutoffMillis,
        newPolicies);
  }

  /** Returns about the encoded size of {@code operations}, {@code after} and {@code policies}. */
  public int estimateBytes() {
    int byteCount = operations.getByteCount() + policies.estimateBytes();
    if (after != null) {
      for (Dependency dependency : after) {
        byteCount += dependency.estimateBytes();
      }
    }
    return byteCount;
  }
}
