package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What happened to an idempotency key.
 *
 * @param refusal why the mutation is held or was discarded, or null if it was applied
 * @param contentHash the hash of the operations, or 0 once one of its records was purged
 * @param recordHashes the records that the operations touched
 * @param wasHeld whether the mutation was ever held, in which case the key does not expire
 * @param timeMillis the commit time or a later one, which is 0 at feature level 1
 */
public record KeyOutcome(
    PackedKey key,
    MutationResult.@Nullable Reason refusal,
    long version,
    long contentHash,
    long[] recordHashes,
    byte[] conflicts,
    boolean wasHeld,
    long authorHash,
    long timeMillis) {
  private static final MutationResult.Reason[] REASONS = MutationResult.Reason.values();
  private static final int HAS_REFUSAL_FLAG = 1;
  private static final int HAS_CONFLICTS_FLAG = 2;
  private static final int WAS_HELD_FLAG = 4;
  private static final int RECORD_COUNT_SHIFT = 3;

  /** Returns the outcome that an {@code APPLIED} or {@code HELD} entry establishes. */
  static KeyOutcome of(JournalEntry entry, Hashes hashes) {
    Operations operations = entry.operations();
    long[] recordHashes = new long[new ByteReader(operations.getBytes()).readCount()];
    OperationScanner scanner = operations.scan();
    for (int index = 0; index < recordHashes.length && scanner.nextOperation(); index++) {
      recordHashes[index] = HashedOperations.hashRecord(hashes, operations, scanner);
    }
    HeldWrite held = entry.held();
    return new KeyOutcome(
        entry.packedKey(),
        held == null ? null : held.reason(),
        entry.version(),
        hashContent(operations, hashes),
        recordHashes,
        entry.conflicts(),
        held != null,
        entry.authorHash(),
        entry.timeMillis());
  }

  static KeyOutcome read(CompactReader reader) {
    ByteReader input = reader.input;
    int header = input.readVarintAsInt();
    long[] recordHashes = new long[header >>> RECORD_COUNT_SHIFT];
    for (int index = 0; index < recordHashes.length; index++) {
      recordHashes[index] = reader.readHash();
    }
    return new KeyOutcome(
        reader.readKey(),
        (header & HAS_REFUSAL_FLAG) == 0 ? null : input.readEnum(REASONS),
        reader.readVersion(),
        input.readLong(),
        recordHashes,
        (header & HAS_CONFLICTS_FLAG) == 0 ? JournalEntry.NO_CONFLICTS : input.readBytes(),
        (header & WAS_HELD_FLAG) != 0,
        reader.readHash(),
        reader.readTime());
  }

  void write(CompactWriter writer) {
    writer.output.writeVarint(
        recordHashes.length << RECORD_COUNT_SHIFT
            | (refusal == null ? 0 : HAS_REFUSAL_FLAG)
            | (conflicts.length == 0 ? 0 : HAS_CONFLICTS_FLAG)
            | (wasHeld ? WAS_HELD_FLAG : 0));
    for (long recordHash : recordHashes) {
      writer.writeHash(recordHash);
    }
    writer.writeKey(key);
    if (refusal != null) {
      writer.output.writeEnum(refusal);
    }
    writer.writeVersion(version);
    writer.output.writeLong(contentHash);
    if (conflicts.length > 0) {
      writer.output.writeBytes(conflicts);
    }
    writer.writeHash(authorHash);
    writer.writeTime(timeMillis);
  }

  static List<KeyOutcome> readList(CompactReader reader) {
    return reader.input.readList(_ -> read(reader));
  }

  static void writeList(Collection<KeyOutcome> outcomes, CompactWriter writer) {
    writer.output.writeList(outcomes, (outcome, _) -> outcome.write(writer));
  }

  /** Returns a hash that is never 0. */
  public static long hashContent(Operations operations, Hashes hashes) {
    return hashes.hashRange(operations.getBytes(), 0, operations.getByteCount()) | 1;
  }

  /** Returns whether {@code operations} can be the key's content. An erased hash matches any. */
  public boolean matchesContent(Operations operations, Hashes hashes) {
    return contentHash == 0
        || contentHash == hashContent(operations, hashes)
        || (wasHeld && contentHash == hashAsCreations(operations, hashes));
  }

  /** Returns a hash that is the same for an update and a create, and is no {@link #hashContent}. */
  static long hashAsCreations(Operations operations, Hashes hashes) {
    List<Operation> creations =
        operations.decode().stream()
            .map(
                operation ->
                    operation.kind() == Operation.Kind.UPDATE
                        ? new Operation(
                            Operation.Kind.CREATE,
                            operation.record(),
                            operation.set(),
                            operation.unset())
                        : operation)
            .toList();
    return hashes.hashPair(hashContent(Operations.encode(creations), hashes), 0) | 1;
  }

  KeyOutcome withContentHash(long hash) {
    return new KeyOutcome(
        key, refusal, version, hash, recordHashes, conflicts, wasHeld, authorHash, timeMillis);
  }

  /** Returns the result of a repeat that has {@code operations}. */
  public MutationResult toResult(Operations operations) {
    return refusal == null
        ? MutationResult.applied(version, true, ConflictBits.listConflicts(operations, conflicts))
        : MutationResult.refused(refusal);
  }

  /** Returns about the size of the encoding. */
  int estimateBytes() {
    return 32 + Long.BYTES * recordHashes.length + conflicts.length;
  }

  /** Returns the time that the key horizon must pass for the key to expire. */
  long getExpiryMillis() {
    return wasHeld || timeMillis == 0 ? Long.MAX_VALUE : Math.max(timeMillis, key.getTimestamp());
  }

  /** Returns the outcome with an expiry of at least {@code millis}. */
  KeyOutcome postponeExpiry(long millis) {
    return getExpiryMillis() >= millis
        ? this
        : new KeyOutcome(
            key, refusal, version, contentHash, recordHashes, conflicts, false, authorHash, millis);
  }

  KeyOutcome resolve(MutationResult.@Nullable Reason newRefusal, long newVersion) {
    return new KeyOutcome(
        key,
        newRefusal,
        newVersion,
        contentHash,
        recordHashes,
        conflicts,
        true,
        authorHash,
        timeMillis);
  }

  boolean namesAnyRecord(Set<Long> hashes) {
    return !hashes.isEmpty() && Arrays.stream(recordHashes).anyMatch(hashes::contains);
  }

  /** Returns the outcome after a purge of the records with {@code purgedHashes}. */
  KeyOutcome eraseHashes(Set<Long> purgedHashes) {
    return namesAnyRecord(purgedHashes) ? eraseContent(new long[0]) : this;
  }

  /** Returns the outcome without its content hash, and with only {@code keptRecordHashes}. */
  KeyOutcome eraseContent(long[] keptRecordHashes) {
    return new KeyOutcome(
        key,
        refusal,
        version,
        0,
        keptRecordHashes,
        JournalEntry.NO_CONFLICTS,
        wasHeld,
        authorHash,
        timeMillis);
  }
}
