package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;

/** What was sent, committed and answered for one idempotency key. */
final class WriteTrace {
  static final long NO_TIMESTAMP = Long.MAX_VALUE;

  private static final long KEY_RETENTION_MILLIS = Duration.ofDays(14).toMillis();
  private static final int UUID_LENGTH = 36;

  /** A state of the key that a log entry has stored. */
  static final class Outcome {
    /** Null if the write was applied. */
    final Reason reason;

    final long entryMillis;

    /** The virtual time of the first response with this outcome. */
    long responseTime = AccessPeriod.NEVER;

    Outcome(Reason reason, long entryMillis) {
      this.reason = reason;
      this.entryMillis = entryMillis;
    }
  }

  final Author author;
  final Set<Long> refusedCallIds = new HashSet<>();
  final long firstPushTime;
  final long keyMillis;
  final List<Outcome> outcomes = new ArrayList<>();

  /** The longest copy that was sent. The others lack operations on purged records. */
  Mutation mutation;

  /** The operations of the copy that was last applied or held. */
  List<Operation> committedOperations = List.of();

  long version;

  /** The version of the patient's last write when this one was held. */
  long heldAtVersion;

  /** The position among all held writes, in the order of their arrival. */
  int arrivalIndex;

  /** The keys of its dependencies that were not provably applied when it was held. */
  Set<String> unappliedDependencies = Set.of();

  /** Those of {@link #unappliedDependencies} that were applied, but unacknowledged and expired. */
  Set<String> forgottenDependencies = Set.of();

  /** The later attempts with another base version, as a replay sends them. */
  final List<Mutation> rebasedAttempts = new ArrayList<>();

  boolean isRejected;

  WriteTrace(Author author, Mutation mutation, long firstPushTime) {
    this.author = author;
    this.mutation = mutation;
    this.firstPushTime = firstPushTime;
    keyMillis =
        mutation.key().length() == UUID_LENGTH
            ? UUID.fromString(mutation.key()).getMostSignificantBits() >>> 16
            : NO_TIMESTAMP;
  }

  /** Adopts the base and {@code after} of the attempt that {@code logged} has held. */
  void selectAttempt(LoggedWrite logged) {
    for (Mutation attempt : rebasedAttempts) {
      if (!logged.sources().isEmpty()
          && attempt.baseVersion() == logged.mutation().baseVersion()
          && attempt.baseVersion() != mutation.baseVersion()) {
        mutation = attempt.withOperations(mutation.operations());
      }
    }
  }

  /** Returns why the write is held or discarded now, or null. */
  Reason getReason() {
    return outcomes.isEmpty() ? null : outcomes.getLast().reason;
  }

  boolean isHeld() {
    return getReason() != null && getReason() != Reason.DISCARDED;
  }

  /** Returns the operations that the server has stored, or else those that were sent. */
  List<Operation> listStoredOperations() {
    return outcomes.isEmpty() ? mutation.operations().decode() : committedOperations;
  }

  /** Returns the version after which a change conflicts with a release of this held write. */
  long getReleaseBaseVersion() {
    return mutation.baseVersion() == Mutation.NO_BASE_VERSION ? heldAtVersion : getSeenVersion();
  }

  /** Returns the last version that the author has seen, which is -1 before the import. */
  long getSeenVersion() {
    return mutation.baseVersion() == Mutation.UNSEEN_PATIENT ? -1 : mutation.baseVersion();
  }

  boolean hasOldKey(long nowMillis) {
    return keyMillis < nowMillis - KEY_RETENTION_MILLIS;
  }

  boolean isApplied() {
    return !outcomes.isEmpty() && getReason() == null;
  }

  /** Without {@code after}, a device has seen its own writes, but an administrator has not. */
  boolean hasSeenWritesOf(Author writer) {
    return mutation.after() == null && !author.isAdministrator() && author.equals(writer);
  }

  /** Returns {@code after}, with the versions that {@code findVersion} gives for the keys. */
  List<Dependency> resolveDependencies(ToLongFunction<String> findVersion) {
    return Objects.requireNonNullElse(mutation.after(), List.<Dependency>of()).stream()
        .map(entry -> entry.withVersion(findVersion.applyAsLong(entry.key())))
        .toList();
  }

  /** Returns whether the server may have forgotten this key by the wall time {@code nowMillis}. */
  boolean mayBeForgotten(long nowMillis) {
    return !outcomes.isEmpty()
        && !isHeld()
        && Math.max(keyMillis, outcomes.getLast().entryMillis) <= nowMillis - KEY_RETENTION_MILLIS;
  }

  /** Returns whether the key was forgotten, and then held again as {@code KEY_EXPIRED}. */
  boolean wasForgotten() {
    return outcomes.stream().skip(1).anyMatch(outcome -> outcome.reason == Reason.KEY_EXPIRED);
  }

  @Override
  public String toString() {
    return "write %s to %s by %s with base version %d and version %d"
        .formatted(mutation.key(), mutation.patient(), author, mutation.baseVersion(), version);
  }
}
