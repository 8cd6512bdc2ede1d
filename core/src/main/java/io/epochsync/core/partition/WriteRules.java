package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictBits;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a pushed mutation is applied, held, rejected or a duplicate, and stores it. */
final class WriteRules {
  private final Hashes hashes;

  WriteRules(Hashes hashes) {
    this.hashes = hashes;
  }

  MutationResult applyMutation(
      HomeWriter writer,
      Authority authority,
      PatientCopy copy,
      MutationResolver.Resolved resolved) {
    Reason denial = authority instanceof Authority.Denied denied ? denied.reason() : null;
    if (writer.hasInitialRules()) {
      return applyWithInitialRules(writer, denial, copy, resolved);
    }
    Mutation mutation = resolved.mutation();
    Set<String> purgedRecords = copy.findPurgedRecords(mutation.operations());
    Operations operations = mutation.operations().excludeRecords(purgedRecords);
    KeyOutcome previous = copy.findOutcome(mutation.key(), resolved.keyHash());
    MutationResult result;
    if (previous != null) {
      result =
          previous.matchesContent(operations, hashes)
              ? previous.toResult(operations)
              : MutationResult.refused(Reason.KEY_REUSED);
    } else if (authority instanceof Authority.AsImporter && copy.getIndex().hasRecords()) {
      result = MutationResult.refused(Reason.CONFLICT);
    } else if (operations.isEmpty()) {
      result = MutationResult.refused(Reason.PURGED);
    } else if (copy.mayHaveExpired(
        IdempotencyKeys.getTimestamp(mutation.key()), writer.authorHash())) {
      result = holdMutation(writer, copy, resolved, operations, Reason.KEY_EXPIRED);
    } else if (denial != null || !purgedRecords.isEmpty()) {
      result =
          holdMutation(
              writer, copy, resolved, operations, denial == null ? Reason.RECORD_PURGED : denial);
    } else {
      // Administrators' programs share subjects, so they have seen only what they state.
      long ownHash =
          writer.author().isAdministrator() ? ConflictFinder.NO_AUTHOR : writer.authorHash();
      result =
          storeChecked(
              writer, copy, resolved, MutationCheck.checkPatient(resolved, copy, ownHash, hashes));
    }
    return purgedRecords.isEmpty() ? result : result.withPurgedRecords(List.copyOf(purgedRecords));
  }

  /** Replays a mutation that was logged at feature level 1. */
  private MutationResult applyWithInitialRules(
      HomeWriter writer,
      @Nullable Reason denial,
      PatientCopy copy,
      MutationResolver.Resolved resolved) {
    Mutation mutation = resolved.mutation();
    Operations operations = mutation.operations();
    MutationCheck check =
        MutationCheck.checkIndex(
            resolved.operations(),
            mutation.baseVersion(),
            copy.getIndex(),
            writer.authorHash(),
            _ -> false);
    if (check.refusal() == Reason.PURGED) {
      return MutationResult.refused(Reason.PURGED);
    }
    KeyOutcome previous = copy.findOutcome(mutation.key(), resolved.keyHash());
    if (previous != null) {
      return previous.contentHash() == KeyOutcome.hashContent(operations, hashes)
          ? previous.toResult(operations)
          : MutationResult.refused(Reason.KEY_REUSED);
    }
    long keyMillis = IdempotencyKeys.getTimestamp(mutation.key());
    if (keyMillis
        < Math.max(
            copy.getKeyHorizonMillis(), writer.timeMillis() - IdempotencyKeys.RETENTION_MILLIS)) {
      return holdMutation(writer, copy, resolved, operations, Reason.KEY_EXPIRED);
    }
    MutationResult result =
        denial == null
            ? storeChecked(writer, copy, resolved, check)
            : holdMutation(writer, copy, resolved, operations, denial);
    if (result.reason() == null && keyMillis != IdempotencyKeys.NO_TIMESTAMP) {
      copy.advanceKeyHorizon(
          Math.min(keyMillis, writer.timeMillis()) - IdempotencyKeys.RETENTION_MILLIS);
    }
    return result;
  }

  private static MutationResult storeChecked(
      HomeWriter writer,
      PatientCopy copy,
      MutationResolver.Resolved resolved,
      MutationCheck check) {
    Mutation mutation = resolved.mutation();
    Operations operations = mutation.operations();
    if (check.refusal() != null || (mutation.holdOnConflict() && check.conflicts().length > 0)) {
      return holdMutation(
          writer,
          copy,
          resolved,
          operations,
          Objects.requireNonNullElse(check.refusal(), Reason.CONFLICT));
    }
    String exceededLimit = HomeWriter.findExceededLimit(copy, operations);
    if (exceededLimit != null) {
      return MutationResult.refused(Reason.TOO_LARGE, exceededLimit);
    }
    copy.getIndex().addKey(resolved.keyHash());
    writer.commitChange(
        copy,
        writer.createChange(
            copy, JournalEntry.Kind.APPLIED, mutation.key(), operations, check.conflicts()),
        resolved.operations());
    return MutationResult.applied(
        copy.getVersion(), false, ConflictBits.listConflicts(operations, check.conflicts()));
  }

  private static MutationResult holdMutation(
      HomeWriter writer,
      PatientCopy copy,
      MutationResolver.Resolved resolved,
      Operations operations,
      Reason reason) {
    String exceededLimit = HomeWriter.findExceededHeldLimit(copy, operations);
    if (exceededLimit != null) {
      return MutationResult.refused(Reason.TOO_LARGE, exceededLimit);
    }
    copy.getIndex().addKey(resolved.keyHash());
    writer.holdMutation(copy, resolved.mutation(), operations, reason);
    return MutationResult.refused(reason);
  }
}
