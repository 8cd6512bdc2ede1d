package io.epochsync.core.partition;

import io.epochsync.core.message.Message;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HashedOperations;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.RecordSet;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import org.jspecify.annotations.Nullable;

/** Stores the decided writes of one author in the home copies of one team. */
record HomeWriter(Partition partition, Team team, Author author, long authorHash, long timeMillis) {
  /** The index keeps versions in 32 bits. */
  private static final long MAX_VERSION = Integer.MAX_VALUE;

  HomeWriter(Partition partition, Team team, Author author, long timeMillis) {
    this(partition, team, author, partition.config.hashes().hashAuthor(author), timeMillis);
  }

  /** Returns which limit applying {@code operations} would exceed, or null if none. */
  static @Nullable String findExceededLimit(PatientCopy copy, Operations operations) {
    if (copy.getVersion() >= MAX_VERSION) {
      return "the patient has reached the highest version, " + MAX_VERSION;
    }
    if (!copy.getIndex().mayExceedLimit(operations)) {
      return null;
    }
    RecordSet records = copy.getImage().getRecords();
    copy.getIndex().tightenBounds(records);
    return records.findExceededLimit(operations);
  }

  /** Returns which limit holding {@code operations} would exceed, or null if none. */
  static @Nullable String findExceededHeldLimit(PatientCopy copy, Operations operations) {
    if (copy.getHeldWrites().size() >= Limits.MAX_HELD_WRITES_PER_PATIENT) {
      return "the patient has " + Limits.MAX_HELD_WRITES_PER_PATIENT + " held writes, the limit";
    }
    return copy.getHeldBytes() + operations.getByteCount() > Limits.MAX_PATIENT_BYTES
        ? "the patient's held writes would exceed " + Limits.MAX_PATIENT_BYTES + " bytes"
        : null;
  }

  /** Returns the entry of a change that takes the next version of {@code copy}. */
  JournalEntry createChange(
      PatientCopy copy,
      JournalEntry.Kind kind,
      String key,
      Operations operations,
      byte[] conflicts) {
    return new JournalEntry(
        kind,
        key,
        copy.getVersion() + 1,
        authorHash,
        conflicts,
        operations,
        null,
        getJournalMillis(),
        0);
  }

  void commitChange(PatientCopy copy, JournalEntry entry, HashedOperations operations) {
    if (!copy.getIndex().applyEntry(entry, operations)) {
      copy.releaseIndex();
    }
    team.appendChange(copy, entry, author.user(), timeMillis);
    for (TeamRef mirror : copy.getMirrors()) {
      partition.sendMessage(
          mirror.partition(),
          new Message.Mirror(
              mirror.name(),
              copy.getPatient(),
              entry.version(),
              author.user(),
              timeMillis,
              entry.operations()));
    }
  }

  /** Holds {@code operations}, which are all or part of {@code mutation}. */
  void holdMutation(
      PatientCopy copy, Mutation mutation, Operations operations, MutationResult.Reason reason) {
    // Increasing times keep the order of arrival within an entry, and across leaders' clocks.
    long heldAtMillis =
        hasInitialRules() || copy.getHeldWrites().isEmpty()
            ? timeMillis
            : Math.max(timeMillis, copy.getHeldWrites().getLast().heldAtMillis() + 1);
    long statedVersion =
        mutation.baseVersion() == Mutation.NO_BASE_VERSION
            ? copy.getVersion()
            : mutation.baseVersion();
    copy.appendEntry(
        new JournalEntry(
            JournalEntry.Kind.HELD,
            mutation.key(),
            copy.getVersion(),
            authorHash,
            JournalEntry.NO_CONFLICTS,
            operations,
            new HeldWrite(mutation.key(), author, reason, heldAtMillis, operations.getByteCount()),
            getJournalMillis(),
            statedVersion > copy.getVersion() ? 0 : statedVersion));
    partition.updateHeldListing(copy);
  }

  boolean hasInitialRules() {
    return partition.getFeatureLevel() == FeatureLevel.INITIAL;
  }

  private long getJournalMillis() {
    return hasInitialRules() ? 0 : Math.max(1, timeMillis);
  }
}
