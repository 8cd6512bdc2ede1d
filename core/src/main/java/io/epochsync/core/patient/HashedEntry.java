package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Operations;

/** The key and the operations of a write, as a {@link PatientIndex} knows them. */
public record HashedEntry(long keyHash, long keyMillis, HashedOperations operations) {
  public HashedEntry(String key, Operations operations, Hashes hashes) {
    this(
        hashes.hashText(key),
        IdempotencyKeys.getTimestamp(key),
        new HashedOperations(operations, hashes));
  }

  HashedEntry(JournalEntry entry, Hashes hashes) {
    this(entry.key(), entry.operations(), hashes);
  }
}
