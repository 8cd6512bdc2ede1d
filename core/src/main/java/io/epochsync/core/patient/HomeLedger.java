package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What only a patient's home keeps: tombstones, purge markers, stamps, key outcomes and held
 * writes. Its encoding is the same on every replica, because it travels in outbox messages.
 */
public final class HomeLedger {
  private static final RecordCodec<Content> CODEC = RecordCodec.of(Content.class);
  private static final RecordCodec<Extension> EXTENSION_CODEC = RecordCodec.of(Extension.class);
  private static final long NOT_EXTENDED = Long.MAX_VALUE;

  final Map<String, RecordStatus> removedRecords = new TreeMap<>();
  private final Map<Long, RecordHistory> histories = new TreeMap<>();
  private final KeyTable keys = new KeyTable();
  private final Map<String, HeldMutation> heldMutations = new TreeMap<>();
  private final Map<String, Long> heldBaseVersions = new HashMap<>();

  /** The patient version before the first write above feature level 1. */
  private long extensionVersion = NOT_EXTENDED;

  /** Purged records that keys and held writes still name. One pass erases all before a read. */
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

  /** Follows the content once the patient has a write above feature level 1. */
  private record Extension(
      long version,
      KeyTable.Expiry keyExpiry,
      List<RecordHistory.Row> records,
      List<Long> heldBaseVersions) {}

  public @Nullable HeldMutation findHeldMutation(String key) {
    return getHeldMutations().get(key);
  }

  /**
   * Returns the version after which changes conflict with the release of {@code key}. Feature level
   * 1 did not store it, so every change conflicts with a write that was held then.
   */
  public long getHeldBaseVersion(String key) {
    return heldBaseVersions.getOrDefault(key, 0L);
  }

  public List<HeldWrite> listHeldWrites() {
    return getHeldMutations().values().stream().map(HeldMutation::write).toList();
  }

  /** Returns the hashes of the records that current and former held writes name. */
  public Set<Long> collectHeldRecordHashes(Hashes hashes) {
    Set<Long> recordHashes = new HashSet<>();
    for (String key : getKeyTable().getKeys()) {
      KeyOutcome outcome = keys.findOutcome(key, 0);
      if (outcome != null && outcome.wasHeld()) {
        recordHashes.addAll(outcome.recordHashes());
      }
    }
    // The purge of one record erases all record hashes of an outcome.
    for (HeldMutation held : getHeldMutations().values()) {
      for (OperationScanner scanner = held.operations.scan(); scanner.nextOperation(); ) {
        recordHashes.add(HashedOperations.hashRecord(hashes, held.operations, scanner));
      }
    }
    return recordHashes;
  }

  public KeyTable getKeyTable() {
    erasePurgedRecords();
    return keys;
  }

  /** See {@link KeyTable#findOutcome}. A held write that purges have emptied is {@code PURGED}. */
  public @Nullable KeyOutcome findOutcome(String key, long initialHorizonMillis) {
    KeyOutcome outcome = getKeyTable().findOutcome(key, initialHorizonMillis);
    return outcome != null
            && outcome.refusal() != null
            && outcome.refusal().getStatus() == MutationResult.Status.HELD
            && !heldMutations.containsKey(key)
        ? outcome.resolve(MutationResult.Reason.PURGED, outcome.version())
        : outcome;
  }

  /** Returns an empty history for a record that was never written. */
  RecordHistory getHistory(long recordHash) {
    RecordHistory history = histories.get(recordHash);
    return history == null ? new RecordHistory(recordHash) : history;
  }

  /** Returns a version that no delete without a recorded version follows. */
  long getUnstampedVersionBound(long patientVersion) {
    return Math.min(extensionVersion, patientVersion);
  }

  List<FieldStamp> listFieldStamps() {
    List<FieldStamp> stamps = new ArrayList<>();
    histories.values().forEach(history -> stamps.addAll(history.getFieldStamps()));
    return stamps;
  }

  List<String> listPurgedRecords() {
    return removedRecords.keySet().stream()
        .filter(record -> removedRecords.get(record) == RecordStatus.PURGED)
        .toList();
  }

  void read(ByteReader reader) {
    Content content = CODEC.read(reader);
    Extension extension = reader.hasRemaining() ? EXTENSION_CODEC.read(reader) : null;
    content.removedRecords.forEach(removed -> removedRecords.put(removed.record, removed.status));
    content.stamps.forEach(stamp -> getOrCreateHistory(stamp.recordHash()).addFieldStamp(stamp));
    content.heldMutations.forEach(held -> heldMutations.put(held.write.key(), held));
    keys.load(content.outcomes, extension == null ? null : extension.keyExpiry);
    if (extension != null) {
      extensionVersion = extension.version;
      extension.records.forEach(row -> getOrCreateHistory(row.recordHash()).load(row));
      Iterator<Long> baseVersions = extension.heldBaseVersions.iterator();
      heldMutations.keySet().forEach(key -> heldBaseVersions.put(key, baseVersions.next()));
    }
  }

  void write(ByteWriter writer, long initialHorizonMillis) {
    List<FieldStamp> stamps = listFieldStamps();
    stamps.sort(Comparator.comparingLong(FieldStamp::fieldHash));
    CODEC.write(
        new Content(
            removedRecords.entrySet().stream()
                .map(entry -> new RemovedRecord(entry.getKey(), entry.getValue()))
                .toList(),
            stamps,
            getKeyTable().compactOutcomes(initialHorizonMillis),
            List.copyOf(getHeldMutations().values())),
        writer);
    if (extensionVersion != NOT_EXTENDED) {
      EXTENSION_CODEC.write(
          new Extension(
              extensionVersion,
              keys.getExpiry(),
              histories.values().stream()
                  .map(RecordHistory::toRow)
                  .filter(Objects::nonNull)
                  .toList(),
              heldMutations.keySet().stream().map(this::getHeldBaseVersion).toList()),
          writer);
    }
  }

  /** Records {@code entry}, except for what its operations do to the records. */
  void recordEntry(JournalEntry entry, long previousVersion, Hashes hashes) {
    if (entry.timeMillis() != 0) {
      extensionVersion = Math.min(extensionVersion, previousVersion);
    }
    switch (entry.kind()) {
      case APPLIED -> getKeyTable().addKey(entry, hashes);
      case HELD -> {
        getKeyTable().addKey(entry, hashes);
        heldMutations.put(
            entry.key(),
            new HeldMutation(Objects.requireNonNull(entry.held()), entry.operations()));
        heldBaseVersions.put(entry.key(), entry.baseVersion());
      }
      case RELEASED -> resolveHeldWrite(entry, null);
      case DISCARDED -> resolveHeldWrite(entry, MutationResult.Reason.DISCARDED);
      case RECORD_PURGED -> eraseRecord(entry.key(), hashes.hashText(entry.key()));
      case MIRRORED -> {}
    }
  }

  /** Records the operations of {@code entry}, before they are applied to {@code records}. */
  void recordOperations(JournalEntry entry, RecordSet records, Hashes hashes) {
    Operations operations = entry.operations();
    Map<String, Boolean> isLive = new HashMap<>();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
      RecordHistory history = getOrCreateHistory(recordHash);
      boolean isDeletion =
          scanner.getKind() != Operation.Kind.UPDATE && updateStatus(scanner, records, isLive);
      if (entry.timeMillis() != 0) {
        history.stampRecord(entry);
        if (isDeletion) {
          history.recordDeletion(entry.version());
        }
      }
      while (scanner.nextField()) {
        history.stampField(
            HashedOperations.hashField(hashes, recordHash, operations, scanner), entry);
      }
    }
  }

  /** Records a create or a delete, and returns whether it deletes a live record. */
  private boolean updateStatus(
      OperationScanner scanner, RecordSet records, Map<String, Boolean> isLive) {
    String record = scanner.getRecord();
    boolean isCreate = scanner.getKind() == Operation.Kind.CREATE;
    boolean wasLive =
        Objects.requireNonNullElse(isLive.put(record, isCreate), records.contains(record));
    if (isCreate) {
      removedRecords.remove(record);
    } else if (wasLive) {
      removedRecords.put(record, RecordStatus.DELETED);
    }
    return wasLive && !isCreate;
  }

  private RecordHistory getOrCreateHistory(long recordHash) {
    return histories.computeIfAbsent(recordHash, RecordHistory::new);
  }

  private Map<String, HeldMutation> getHeldMutations() {
    erasePurgedRecords();
    return heldMutations;
  }

  private void resolveHeldWrite(JournalEntry entry, MutationResult.@Nullable Reason refusal) {
    heldMutations.remove(entry.key());
    heldBaseVersions.remove(entry.key());
    keys.resolveKey(entry.key(), refusal, entry.version());
  }

  private void eraseRecord(String record, long recordHash) {
    removedRecords.put(record, RecordStatus.PURGED);
    histories.remove(recordHash);
    unerasedRecordHashes.add(recordHash);
    unerasedRecords.add(record);
  }

  private void erasePurgedRecords() {
    if (!unerasedRecordHashes.isEmpty()) {
      keys.eraseHashes(unerasedRecordHashes);
      heldMutations.replaceAll(
          (key, held) ->
              new HeldMutation(held.write, held.operations.excludeRecords(unerasedRecords)));
      heldMutations.values().removeIf(held -> held.operations.isEmpty());
      unerasedRecords.clear();
      unerasedRecordHashes.clear();
    }
  }
}
