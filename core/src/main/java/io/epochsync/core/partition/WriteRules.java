package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Decision;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.HashedEntry;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.WriteView;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operations;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a pushed mutation is applied, held, rejected or a duplicate. It stores nothing.
 */
final class WriteRules {
  /** The index keeps versions in 32 bits. */
  private static final long MAX_VERSION = Integer.MAX_VALUE;

  private final Hashes hashes;

  WriteRules(Hashes hashes) {
    this.hashes = hashes;
  }

  Decision decideMutation(
      HomeWriter writer,
      Authority authority,
      WriteView view,
      Mutation mutation,
      HashedEntry hashed) {
    Reason denial = authority instanceof Authority.Denied denied ? denied.reason() : null;
    if (writer.hasInitialRules()) {
      return decideWithInitialRules(writer, denial, view, mutation, hashed);
    }
    Set<String> purgedRecords = view.getCopy().findPurgedRecords(mutation.operations());
    Operations operations = mutation.operations().excludeRecords(purgedRecords);
    KeyOutcome previous = view.findOutcome(mutation.key(), hashed.keyHash(), hashed.keyMillis());
    if (previous != null) {
      return describeRepeat(
          view, previous, operations, previous.matchesContent(operations, hashes));
    }
    if (authority instanceof Authority.AsImporter && view.getIndex().hasRecords()) {
      return refuseMutation(view, Reason.CONFLICT, null);
    }
    if (operations.isEmpty()) {
      return refuseMutation(view, Reason.PURGED, null);
    }
    if (view.mayHaveExpired(hashed.keyMillis(), writer.authorHash())) {
      return holdOperations(view, operations, Reason.KEY_EXPIRED);
    }
    if (denial != null || !purgedRecords.isEmpty()) {
      return holdOperations(view, operations, denial == null ? Reason.RECORD_PURGED : denial);
    }
    // Administrators' programs share subjects, so they have seen only what they state.
    long ownHash =
        writer.author().isAdministrator() ? ConflictFinder.NO_AUTHOR : writer.authorHash();
    return decideChecked(
        view,
        mutation,
        MutationCheck.checkPatient(mutation, hashed.operations(), view, ownHash, hashes));
  }

  /** Decides a mutation that was logged at feature level 1. */
  private Decision decideWithInitialRules(
      HomeWriter writer,
      @Nullable Reason denial,
      WriteView view,
      Mutation mutation,
      HashedEntry hashed) {
    Operations operations = mutation.operations();
    MutationCheck check =
        MutationCheck.checkWithInitialRules(
            mutation, hashed.operations(), view, writer.authorHash(), hashes);
    if (check.refusal() == Reason.PURGED) {
      return refuseMutation(view, Reason.PURGED, null);
    }
    KeyOutcome previous = view.findOutcome(mutation.key(), hashed.keyHash(), hashed.keyMillis());
    if (previous != null) {
      return describeRepeat(
          view,
          previous,
          operations,
          previous.contentHash() == KeyOutcome.hashContent(operations, hashes));
    }
    if (hashed.keyMillis()
        < Math.max(
            view.getCopy().getKeyHorizonMillis(),
            writer.timeMillis() - IdempotencyKeys.RETENTION_MILLIS)) {
      return holdOperations(view, operations, Reason.KEY_EXPIRED);
    }
    return denial == null
        ? decideChecked(view, mutation, check)
        : holdOperations(view, operations, denial);
  }

  private static Decision decideChecked(WriteView view, Mutation mutation, MutationCheck check) {
    if (check.refusal() != null || (mutation.holdOnConflict() && check.conflicts().length > 0)) {
      return holdOperations(
          view,
          mutation.operations(),
          Objects.requireNonNullElse(check.refusal(), Reason.CONFLICT));
    }
    String exceededLimit = findExceededLimit(view, mutation.operations());
    return exceededLimit == null
        ? new Decision.Apply(view.getEntryCount(), check.conflicts())
        : refuseMutation(view, Reason.TOO_LARGE, exceededLimit);
  }

  private static @Nullable String findExceededLimit(WriteView view, Operations operations) {
    if (view.getVersion() >= MAX_VERSION) {
      return "the patient has reached the highest version, " + MAX_VERSION;
    }
    if (!view.getIndex().mayExceedLimit(operations)) {
      return null;
    }
    PatientImage image = view.getImage();
    view.getIndex().tightenBounds(image.getRecords());
    return view.getIndex().mayExceedLimit(operations) ? image.findExceededLimit(operations) : null;
  }

  private static Decision holdOperations(WriteView view, Operations operations, Reason reason) {
    boolean exceedsLimit =
        view.getHeldCount() >= Limits.MAX_HELD_WRITES_PER_PATIENT
            || view.getHeldBytes() + operations.getByteCount() > Limits.MAX_PATIENT_BYTES;
    return exceedsLimit
        ? refuseMutation(view, Reason.HELD_WRITE_QUOTA, null)
        : new Decision.Hold(view.getEntryCount(), reason);
  }

  private static Decision describeRepeat(
      WriteView view, KeyOutcome previous, Operations operations, boolean hasSameContent) {
    return hasSameContent
        ? new Decision.Respond(view.getEntryCount(), previous.toResult(operations))
        : refuseMutation(view, Reason.KEY_REUSED, null);
  }

  private static Decision refuseMutation(WriteView view, Reason reason, @Nullable String detail) {
    return new Decision.Respond(view.getEntryCount(), MutationResult.refused(reason, detail));
  }
}
