package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What happened to an idempotency key.
 *
 * @param refusal why the mutation is held or was discarded, or null if it was applied
 * @param contentHash the hash of the operations, or 0 once one of its records was purged
 * @param recordHashes the records that the operations touched
 * @param wasHeld whether the mutation was ever held, in which case the key does not expire
 */
public record KeyOutcome(
    String key,
    MutationResult.@Nullable Reason refusal,
    long version,
    long contentHash,
    List<Long> recordHashes,
    byte[] conflicts,
    boolean wasHeld) {
  /** Returns the outcome that an {@code APPLIED} or {@code HELD} entry establishes. */
  static KeyOutcome of(JournalEntry entry, Hashes hashes) {
    Operations operations = entry.operations();
    List<Long> recordHashes = new ArrayList<>(1);
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      recordHashes.add(HashedOperations.hashRecord(hashes, operations, scanner));
    }
    HeldWrite held = entry.held();
    return new KeyOutcome(
        entry.key(),
        held == null ? null : held.reason(),
        entry.version(),
        hashContent(operations, hashes),
        recordHashes,
        entry.conflicts(),
        held != null);
  }

  /** Returns a hash that is never 0. */
  public static long hashContent(Operations operations, Hashes hashes) {
    return hashes.hashRange(operations.getBytes(), 0, operations.getByteCount()) | 1;
  }

  /** Returns whether {@code operations} can be the key's content. An erased hash matches any. */
  public boolean matchesContent(Operations operations, Hashes hashes) {
    return contentHash == 0 || contentHash == hashContent(operations, hashes);
  }

  /** Returns the result of a repeat that has {@code operations}. */
  public MutationResult toResult(Operations operations) {
    return refusal == null
        ? MutationResult.applied(version, true, ConflictBits.listConflicts(operations, conflicts))
        : MutationResult.refused(refusal);
  }

  KeyOutcome resolve(MutationResult.@Nullable Reason newRefusal, long newVersion) {
    return new KeyOutcome(key, newRefusal, newVersion, contentHash, recordHashes, conflicts, true);
  }

  KeyOutcome eraseHashes() {
    return new KeyOutcome(key, refusal, version, 0, List.of(), JournalEntry.NO_CONFLICTS, wasHeld);
  }
}
