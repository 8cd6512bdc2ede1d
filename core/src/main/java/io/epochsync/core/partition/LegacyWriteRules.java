package io.epochsync.core.partition;

import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Decision;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.HashedEntry;
import io.epochsync.core.patient.IdempotencyKeys;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.patient.SeenVersions;
import io.epochsync.core.patient.WriteView;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operations;
import java.util.List;

/**
 * Decides a mutation that was logged at feature level 1. Level 2 logged the leader's decisions.
 *
 * <p>Every replica replays released logs with these rules, so they must not change.
 */
final class LegacyWriteRules {
  private LegacyWriteRules() {}

  public static Decision decideMutation(
      HomeWriter writer,
      Authority authority,
      WriteView view,
      Mutation mutation,
      HashedEntry hashed) {
    Hashes hashes = writer.partition().getHashes();
    Operations operations = mutation.operations();
    MutationCheck check = checkMutation(writer, view, mutation, hashed, hashes);
    if (check.refusal() == Reason.PURGED) {
      return WriteRules.refuseMutation(view, Reason.PURGED, null);
    }
    KeyOutcome previous = view.findOutcome(hashed);
    if (previous != null) {
      return WriteRules.describeRepeat(
          view,
          previous,
          operations,
          previous.contentHash() == KeyOutcome.hashContent(operations, hashes));
    }
    long horizonMillis =
        Math.max(
            view.getCopy().getKeyHorizonMillis(),
            writer.timeMillis() - IdempotencyKeys.RETENTION_MILLIS);
    Reason reason;
    if (hashed.keyMillis() < horizonMillis) {
      reason = Reason.KEY_EXPIRED;
    } else if (authority instanceof Authority.Denied denied) {
      reason = denied.reason();
    } else {
      reason = check.findHoldReason(mutation);
    }
    if (reason == null) {
      return WriteRules.applyWithinLimits(view, operations, check);
    }
    return WriteRules.exceedsHeldLimit(view, operations.getByteCount())
        ? WriteRules.refuseMutation(view, Reason.HELD_WRITE_QUOTA, null)
        : new Decision.Hold(view.getEntryCount(), reason);
  }

  /** Every field that another device wrote after the base version conflicts, whatever its value. */
  private static MutationCheck checkMutation(
      HomeWriter writer, WriteView view, Mutation mutation, HashedEntry hashed, Hashes hashes) {
    boolean hasBase = mutation.baseVersion() != Mutation.NO_BASE_VERSION;
    return MutationCheck.checkIndex(
        hashed.operations(),
        hasBase
            ? new SeenVersions(
                mutation.baseVersion(), List.of(), Basis.Policies.NONE, writer.authorHash())
            : null,
        view.getIndex().hasStampsAfter(0)
            ? view.getIndex()
            : PatientIndex.ofRecords(view.getImage(), mutation.operations(), hasBase, hashes),
        _ -> false);
  }
}
