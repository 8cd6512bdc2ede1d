package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What only a patient's home keeps: tombstones, purge markers, field stamps, key outcomes and held
 * writes. Its encoding is the same on every replica, because it travels in outbox messages.
 */
public final class HomeLedger {
  private static final RecordCodec<Content> CODEC = RecordCodec.of(Content.class);

  final Map<String, RecordStatus> removedRecords = new TreeMap<>();
  private final Map<Long, FieldStamp> stamps = new TreeMap<>();
  private final Map<String, KeyOutcome> outcomes = new TreeMap<>();
  private final Map<String, HeldMutation> heldMutations = new TreeMap<>();

  /** Purged records that the maps above still name. One pass erases all before a read. */
  private final Set<String> unerasedRecords = new HashSet<>();

  private final Set<Long> unerasedRecordHashes = new HashSet<>();

  /** A held write and its operations. */
  public record HeldMutation(HeldWrite write, Operations operations) {}

  private record RemovedRecord(String record, RecordStatus status) {}

  private record Content(
      List<RemovedRecord> removedRecords,
      List<FieldStamp> stamps,
      List<KeyOutcome> outcomes,
      List<HeldMutation> heldMutations) {}

  public @Nullable HeldMutation findHeldMutation(String key) {
    return getHeldMutations().get(key);
  }

  public List<HeldWrite> listHeldWrites() {
    return getHeldMutations().values().stream().map(HeldMutation::write).toList();
  }

  Collection<FieldStamp> getStamps() {
    erasePurgedRecords();
    return stamps.values();
  }

  /** Returns the outcomes by key. */
  Map<String, KeyOutcome> getOutcomes() {
    erasePurgedRecords();
    return outcomes;
  }

  List<String> listPurgedRecords() {
    return removedRecords.keySet().stream()
        .filter(record -> removedRecords.get(record) == RecordStatus.PURGED)
        .toList();
  }

  void read(ByteReader reader) {
    Content content = CODEC.read(reader);
    content.removedRecords.forEach(removed -> removedRecords.put(removed.record, removed.status));
    content.stamps.forEach(stamp -> stamps.put(stamp.fieldHash(), stamp));
    content.outcomes.forEach(outcome -> outcomes.put(outcome.key(), outcome));
    content.heldMutations.forEach(held -> heldMutations.put(held.write.key(), held));
  }

  void write(ByteWriter writer, long keyHorizonMillis) {
    CODEC.write(
        new Content(
            removedRecords.entrySet().stream()
                .map(entry -> new RemovedRecord(entry.getKey(), entry.getValue()))
                .toList(),
            List.copyOf(getStamps()),
            getOutcomes().values().stream()
                .filter(outcome -> !outcome.isExpired(keyHorizonMillis))
                .toList(),
            List.copyOf(getHeldMutations().values())),
        writer);
  }

  /** Records {@code entry}, except for its operations. */
  void recordEntry(JournalEntry entry, Hashes hashes) {
    switch (entry.kind()) {
      case APPLIED -> outcomes.put(entry.key(), KeyOutcome.of(entry, hashes));
      case HELD -> {
        outcomes.put(entry.key(), KeyOutcome.of(entry, hashes));
        heldMutations.put(
            entry.key(),
            new HeldMutation(Objects.requireNonNull(entry.held()), entry.operations()));
      }
      case RELEASED -> resolveHeldWrite(entry, null);
      case DISCARDED -> resolveHeldWrite(entry, MutationResult.Reason.DISCARDED);
      case RECORD_PURGED -> eraseRecord(entry.key(), hashes.hashText(entry.key()));
      case MIRRORED -> {}
    }
  }

  void setStatus(String record, RecordStatus status) {
    if (status == RecordStatus.LIVE) {
      removedRecords.remove(record);
    } else {
      removedRecords.put(record, status);
    }
  }

  void stampFields(JournalEntry entry, Hashes hashes) {
    Operations operations = entry.operations();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
      while (scanner.nextField()) {
        stampField(
            entry, recordHash, HashedOperations.hashField(hashes, recordHash, operations, scanner));
      }
    }
  }

  private Map<String, HeldMutation> getHeldMutations() {
    erasePurgedRecords();
    return heldMutations;
  }

  private void stampField(JournalEntry entry, long recordHash, long fieldHash) {
    FieldStamp last = stamps.get(fieldHash);
    long otherVersion =
        last == null
            ? 0
            : FieldStamp.getForeignVersion(
                entry.authorHash(), last.authorHash(), last.version(), last.otherVersion());
    stamps.put(
        fieldHash,
        new FieldStamp(fieldHash, recordHash, entry.authorHash(), entry.version(), otherVersion));
  }

  private void resolveHeldWrite(JournalEntry entry, MutationResult.@Nullable Reason refusal) {
    heldMutations.remove(entry.key());
    outcomes.computeIfPresent(
        entry.key(), (key, outcome) -> outcome.resolve(refusal, entry.version()));
  }

  private void eraseRecord(String record, long recordHash) {
    removedRecords.put(record, RecordStatus.PURGED);
    unerasedRecordHashes.add(recordHash);
    unerasedRecords.add(record);
  }

  private void erasePurgedRecords() {
    if (!unerasedRecordHashes.isEmpty()) {
      stamps.values().removeIf(stamp -> unerasedRecordHashes.contains(stamp.recordHash()));
      outcomes.replaceAll(
          (_, outcome) ->
              Collections.disjoint(unerasedRecordHashes, outcome.recordHashes())
                  ? outcome
                  : outcome.eraseHashes());
      heldMutations.replaceAll(
          (key, held) ->
              new HeldMutation(held.write, held.operations.excludeRecords(unerasedRecords)));
      heldMutations.values().removeIf(held -> held.operations.isEmpty());
      unerasedRecords.clear();
      unerasedRecordHashes.clear();
    }
  }
}
