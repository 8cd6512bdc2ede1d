package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Operations;

/**
 * The key and the operations of a write, as a {@link PatientIndex} knows them.
 *
 * @param keyHash for the purge of a record, the hash of that record
 */
public record HashedEntry(
    PackedKey key, long keyHash, long keyMillis, HashedOperations operations) {
  public HashedEntry(PackedKey key, Operations operations, Hashes hashes) {
    this(
        key, key.computeHash(hashes), key.getTimestamp(), new HashedOperations(operations, hashes));
  }

  static HashedEntry of(JournalEntry entry, Hashes hashes) {
    return entry.kind() == JournalEntry.Kind.RECORD_PURGED
        ? new HashedEntry(
            entry.packedKey(),
            hashes.hashText(entry.key()),
            IdempotencyKeys.NO_TIMESTAMP,
            new HashedOperations(entry.operations(), hashes))
        : new HashedEntry(entry.packedKey(), entry.operations(), hashes);
  }
}
