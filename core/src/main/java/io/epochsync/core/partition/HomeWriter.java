package io.epochsync.core.partition;

import io.epochsync.core.command.Decision;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.ConflictBits;
import io.epochsync.core.patient.EncodedChange;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores, in the home copies of one team, one author's writes that were decided at {@code
 * timeMillis}.
 */
public record HomeWriter(
    Partition partition,
    Team team,
    Author author,
    long authorHash,
    int featureLevel,
    long timeMillis) {
  HomeWriter(Partition partition, Team team, Author author, int featureLevel, long timeMillis) {
    this(
        partition,
        team,
        author,
        partition.config.hashes().hashAuthor(author),
        featureLevel,
        timeMillis);
  }

  /** Returns the entry of a change that takes {@code version}. */
  JournalEntry createChange(
      long version,
      JournalEntry.Kind kind,
      PackedKey key,
      Operations operations,
      byte[] conflicts) {
    return new JournalEntry(
        kind,
        key,
        version,
        authorHash,
        conflicts,
        operations,
        null,
        getJournalMillis(),
        0,
        getJournalUser(),
        null);
  }

  /**
   * Returns what {@code decision} appends to {@code copy} at {@code version}, or null if nothing.
   */
  @Nullable JournalEntry createEntry(
      PatientCopy copy,
      long version,
      long lastHeldAtMillis,
      PackedKey key,
      Mutation mutation,
      Decision decision) {
    return switch (decision) {
      case Decision.Apply apply ->
          createChange(
              version + 1,
              JournalEntry.Kind.APPLIED,
              key,
              mutation.operations(),
              apply.conflicts());
      case Decision.HoldWithBasis hold ->
          createHold(copy, version, lastHeldAtMillis, mutation, hold.reason(), hold.basis());
      case Decision.Hold hold ->
          createHold(copy, version, lastHeldAtMillis, mutation, hold.reason(), null);
      case Decision.Respond _, Decision.RepeatConflicts _, Decision.Skip _ -> null;
    };
  }

  /** Carries out {@code decision}, which must hold for {@code copy}, and returns its result. */
  MutationResult storeDecision(
      PatientCopy copy, Mutation mutation, Decision decision, long commitMillis) {
    JournalEntry entry =
        createEntry(
            copy,
            copy.getVersion(),
            copy.getHeldTotals().lastHeldAtMillis(),
            PackedKey.of(mutation.key()),
            mutation,
            decision);
    MutationResult result;
    if (decision instanceof Decision.RepeatConflicts repeat) {
      Operations operations =
          mutation.operations().excludeRecords(copy.findPurgedRecords(mutation.operations()));
      result =
          MutationResult.applied(
              repeat.version(), true, ConflictBits.listConflicts(operations, repeat.conflicts()));
    } else if (entry == null) {
      result = ((Decision.Respond) decision).result();
    } else if (entry.held() != null) {
      copy.appendEntry(entry);
      partition.getHeldListing().updateCopy(copy);
      result = MutationResult.refused(entry.held().reason());
    } else {
      commitChange(copy, entry, commitMillis);
      if (hasInitialRules()) {
        copy.advanceKeyHorizon(
            IdempotencyKeys.computeHorizon(IdempotencyKeys.getTimestamp(entry.key()), timeMillis));
      }
      result =
          MutationResult.applied(
              entry.version(),
              false,
              ConflictBits.listConflictsLazily(entry.operations(), entry.conflicts()));
    }
    Set<String> purgedRecords = copy.findPurgedRecords(mutation.operations());
    return purgedRecords.isEmpty() ? result : result.withPurgedRecords(List.copyOf(purgedRecords));
  }

  void commitChange(PatientCopy copy, JournalEntry entry, long commitMillis) {
    team.appendChange(copy, entry, author.user(), commitMillis);
    sendToMirrors(copy, entry.operations(), commitMillis);
  }

  /** Returns the object through which {@link #commitChange} gets this author's changes. */
  EncodedChange createEncodedChange(long commitMillis) {
    return new EncodedChange(author.user(), authorHash, getJournalMillis(), commitMillis);
  }

  /** As {@link #storeDecision}. The operations of {@code change} name no purged record. */
  MutationResult commitChange(PatientCopy copy, EncodedChange change, long commitMillis) {
    team.appendChange(copy, change);
    if (!copy.getMirrors().isEmpty()) {
      sendToMirrors(copy, change.decodeOperations(), commitMillis);
    }
    return MutationResult.applied(
        change.getVersion(),
        false,
        change.hasConflicts()
            ? ConflictBits.listConflictsLazily(change.decodeOperations(), change.decodeConflicts())
            : List.of());
  }

  private void sendToMirrors(PatientCopy copy, Operations operations, long commitMillis) {
    for (TeamRef mirror : copy.getMirrors()) {
      partition.sendMessage(
          mirror.partition(),
          new Message.Mirror(
              mirror.name(),
              copy.getPatient(),
              copy.getVersion(),
              author.user(),
              commitMillis,
              operations));
    }
  }

  boolean hasInitialRules() {
    return featureLevel == FeatureLevel.INITIAL;
  }

  private JournalEntry createHold(
      PatientCopy copy,
      long version,
      long lastHeldAtMillis,
      Mutation mutation,
      MutationResult.Reason reason,
      @Nullable Basis basis) {
    Operations operations =
        mutation.operations().excludeRecords(copy.findPurgedRecords(mutation.operations()));
    // Increasing times keep the order of arrival within an entry, and across leaders' clocks.
    long heldAtMillis = hasInitialRules() ? timeMillis : Math.max(timeMillis, lastHeldAtMillis + 1);
    long statedVersion =
        mutation.baseVersion() == Mutation.NO_BASE_VERSION ? version : mutation.baseVersion();
    return new JournalEntry(
        JournalEntry.Kind.HELD,
        PackedKey.of(mutation.key()),
        version,
        authorHash,
        JournalEntry.NO_CONFLICTS,
        operations,
        new HeldWrite(
                mutation.key(),
                author,
                reason,
                heldAtMillis,
                operations.getByteCount() + (basis == null ? 0 : basis.estimateBytes()))
            .withArrival(featureLevel < FeatureLevel.ATOMIC_CALLS ? 0 : timeMillis),
        getJournalMillis(),
        statedVersion > version && statedVersion != Mutation.UNSEEN_PATIENT ? 0 : statedVersion,
        "",
        basis);
  }

  private String getJournalUser() {
    return featureLevel < FeatureLevel.DEPENDENT_WRITES ? "" : author.user();
  }

  private long getJournalMillis() {
    return hasInitialRules() ? 0 : Math.max(1, timeMillis);
  }
}
