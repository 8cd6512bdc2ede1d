package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A patient in the format of feature level 1: a format version, whether it is compressed, the
 * patient version, and the sections of the records and the ledger. The handoffs of that level carry
 * the uncompressed form, which must be the same on every replica.
 */
public record LegacyImage(long version, Operations records, Ledger ledger) {
  private static final int FORMAT_VERSION = 1;
  private static final RecordCodec<Ledger> CODEC = RecordCodec.of(Ledger.class);
  private static final Ledger EMPTY_LEDGER = new Ledger(List.of(), List.of(), List.of(), List.of());

  record Ledger(
      List<RemovedRecord> removedRecords,
      List<FieldStamp> stamps,
      List<Outcome> outcomes,
      List<StoredHold> heldMutations) {}

  record RemovedRecord(String record, RecordStatus status) {}

  record FieldStamp(
      long fieldHash, long recordHash, long authorHash, long version, long otherVersion) {}

  record Outcome(
      String key,
      MutationResult.@Nullable Reason refusal,
      long version,
      long contentHash,
      List<Long> recordHashes,
      byte[] conflicts,
      boolean wasHeld) {
    static Outcome of(KeyOutcome outcome) {
      return new Outcome(
          outcome.key().toString(),
          outcome.refusal(),
          outcome.version(),
          outcome.contentHash(),
          Arrays.stream(outcome.recordHashes()).boxed().toList(),
          outcome.conflicts(),
          outcome.wasHeld());
    }

    KeyOutcome toKeyOutcome() {
      long[] hashes = recordHashes.stream().mapToLong(Long::longValue).toArray();
      return new KeyOutcome(
          PackedKey.of(key), refusal, version, contentHash, hashes, conflicts, wasHeld, 0, 0);
    }
  }

  record StoredHold(HeldWrite write, Operations operations) {}

  /** Returns the image of a patient that an assignment creates. */
  public static byte[] encodeEmptyPatient() {
    return new LegacyImage(0, Operations.EMPTY, EMPTY_LEDGER).encode();
  }

  static boolean hasFormat(byte[] image) {
    return image[0] == FORMAT_VERSION;
  }

  static boolean isUncompressed(byte[] image) {
    return hasFormat(image) && image[1] == 0;
  }

  static LegacyImage decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("patient image", FORMAT_VERSION);
    boolean isCompressed = reader.readBoolean();
    return new LegacyImage(
        reader.readVarint(),
        Operations.read(readSection(reader, isCompressed)),
        CODEC.read(readSection(reader, isCompressed)));
  }

  /** Returns what another team receives of {@code image}, whose pages must all be loaded. */
  static byte[] encodeTransfer(
      PatientImage image, PatientImage.Scope scope, long keyHorizonMillis, Hashes hashes) {
    Ledger ledger =
        scope.hasLedger() ? collectLedger(image, keyHorizonMillis, hashes) : EMPTY_LEDGER;
    return new LegacyImage(image.getVersion(), image.getRecords().encodeAll(), ledger).encode();
  }

  List<HeldWrite> listHeldWrites() {
    return ledger.heldMutations.stream().map(StoredHold::write).toList();
  }

  List<String> listPurgedRecords() {
    return ledger.removedRecords.stream()
        .filter(removed -> removed.status == RecordStatus.PURGED)
        .map(RemovedRecord::record)
        .toList();
  }

  /** Fills the empty {@code recordSet} and {@code homeLedger}. */
  void copyTo(RecordSet recordSet, HomeLedger homeLedger, PatientImage.Scope scope, Hashes hashes) {
    RecordRange range = new RecordRange();
    range.addCreations(records);
    recordSet.setUnpaged(range);
    if (scope.hasLedger()) {
      ledger.removedRecords.forEach(
          removed -> range.getOrCreateRecord(removed.record).status = removed.status);
      copyStamps(range, hashes);
      ledger.outcomes.forEach(
          outcome -> homeLedger.getKeyTable().addOutcome(outcome.toKeyOutcome()));
      ledger.heldMutations.forEach(
          held ->
              homeLedger.addHeldMutation(
                  new HeldMutation(held.write, held.operations, 0, List.of())));
    }
  }

  private void copyStamps(RecordRange range, Hashes hashes) {
    Map<Long, RecordState> recordsByHash = new HashMap<>();
    range.records.forEach((id, record) -> recordsByHash.put(hashes.hashText(id), record));
    Map<Long, Long> valueHashes = new HashMap<>();
    ledger.stamps.forEach(stamp -> valueHashes.put(stamp.fieldHash, HashedOperations.UNSET_HASH));
    for (OperationScanner scanner = records.scan(); scanner.nextOperation(); ) {
      long recordHash = HashedOperations.hashRecord(hashes, records, scanner);
      while (scanner.nextField()) {
        valueHashes.replace(
            HashedOperations.hashField(hashes, recordHash, records, scanner),
            HashedOperations.hashValue(hashes, records, scanner));
      }
    }
    for (FieldStamp stamp : ledger.stamps) {
      Objects.requireNonNull(recordsByHash.get(stamp.recordHash), "a stamp has an unknown record")
          .getOrCreateHistory()
          .putFieldStamp(
              stamp.fieldHash,
              new Stamp(stamp.authorHash, stamp.version, stamp.otherVersion),
              Objects.requireNonNull(valueHashes.get(stamp.fieldHash)));
    }
  }

  private static Ledger collectLedger(PatientImage image, long keyHorizonMillis, Hashes hashes) {
    List<RemovedRecord> removedRecords = new ArrayList<>();
    List<FieldStamp> stamps = new ArrayList<>();
    for (RecordState record :
        Objects.requireNonNull(image.getRecords().readRecords(Integer.MAX_VALUE))) {
      if (record.status == RecordStatus.DELETED || record.status == RecordStatus.PURGED) {
        removedRecords.add(new RemovedRecord(record.id, record.status));
      }
      if (record.history != null) {
        long recordHash = hashes.hashText(record.id);
        record.history.visitFieldStamps(
            (fieldHash, stamp, _) ->
                stamps.add(
                    new FieldStamp(
                        fieldHash,
                        recordHash,
                        stamp.authorHash(),
                        stamp.version(),
                        stamp.otherVersion())));
      }
    }
    stamps.sort(Comparator.comparingLong(FieldStamp::fieldHash));
    return new Ledger(
        removedRecords,
        stamps,
        collectOutcomes(image.getLedger().getKeyTable(), keyHorizonMillis),
        image.readAllHeldMutations().stream()
            .map(held -> new StoredHold(held.write(), held.operations()))
            .toList());
  }

  private static List<Outcome> collectOutcomes(KeyTable keys, long keyHorizonMillis) {
    Map<String, Outcome> outcomes = new TreeMap<>();
    Stream.of(
            keys.archive.streamOutcomes(),
            keys.getAppliedOutcomes().stream(),
            keys.getHeldOutcomes().stream())
        .flatMap(Function.identity())
        .filter(outcome -> outcome.wasHeld() || outcome.key().getTimestamp() >= keyHorizonMillis)
        .map(Outcome::of)
        .forEach(outcome -> outcomes.put(outcome.key, outcome));
    return List.copyOf(outcomes.values());
  }

  private byte[] encode() {
    ByteWriter output =
        new ByteWriter(records.getByteCount() + 64)
            .writeByte(FORMAT_VERSION)
            .writeBoolean(false)
            .writeVarint(version);
    records.write(output);
    CODEC.write(ledger, output);
    return output.toByteArray();
  }

  private static ByteReader readSection(ByteReader reader, boolean isCompressed) {
    return isCompressed
        ? new ByteReader(Compression.readSection(reader, Integer.MAX_VALUE))
        : reader;
  }
}
