package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;

/**
 * What a home needs in memory to apply a mutation without reading the store: about 3 KiB for a
 * typical patient. It is derived from the {@link PatientImage}, so it can be dropped and rebuilt.
 *
 * <p>Records and fields are identified by seeded hashes of at least 62 bits. Keys and sizes are
 * conservative: a possible match or excess is decided against the exact content.
 */
public final class PatientIndex {
  private static final RecordStatus[] STATUSES = RecordStatus.values();
  private static final long STATUS_MASK = 3;
  private static final int STAMP_WIDTH = 3;

  /** Hashes of keys. */
  private long[] keys;

  /** Hashes of record IDs, with the status in the low two bits. */
  private long[] records;

  /** The field hash, the author hash, and the version and other version as 32 bits each. */
  private long[] stamps;

  private long patientBytesBound;
  private long recordBytesBound;

  public PatientIndex(PatientImage image, Hashes hashes) {
    HomeLedger ledger = image.getLedger();
    keys = HashTable.create(ledger.getOutcomes().size() + 2, 1);
    records =
        HashTable.create(
            image.getRecords().getRecordIds().size() + ledger.removedRecords.size() + 2, 1);
    stamps = HashTable.create(ledger.getStamps().size() + 2, STAMP_WIDTH);
    ledger.getOutcomes().keySet().forEach(key -> addKey(hashes.hashText(key)));
    image
        .getRecords()
        .getRecordIds()
        .forEach(record -> setStatus(hashes.hashText(record), RecordStatus.LIVE));
    ledger.removedRecords.forEach((record, status) -> setStatus(hashes.hashText(record), status));
    for (FieldStamp stamp : ledger.getStamps()) {
      putStamp(
          findStamp(stamp.fieldHash()),
          stamp.fieldHash(),
          stamp.authorHash(),
          stamp.version(),
          stamp.otherVersion());
    }
    tightenBounds(image.getRecords());
  }

  /** Returns the hash of the record of the operation at which {@code scanner} stands. */
  public static long hashRecord(Hashes hashes, Operations operations, OperationScanner scanner) {
    return hashes.hashRange(
        operations.getBytes(), scanner.getRecordStart(), scanner.getRecordLength());
  }

  /** Returns the hash of the field at which {@code scanner} stands. */
  public static long hashField(
      Hashes hashes, long recordHash, Operations operations, OperationScanner scanner) {
    return hashes.hashPair(
        recordHash,
        hashes.hashRange(operations.getBytes(), scanner.getNameStart(), scanner.getNameLength()));
  }

  public long getMemoryBytes() {
    return 96 + 8L * (keys.length + records.length + stamps.length);
  }

  /**
   * Reads the entries at which lookups of the hashes start, and returns a number without meaning.
   */
  long prefetchEntries(long keyHash, long recordHash, long fieldHash) {
    return HashTable.prefetch(keys, 1, keyHash)
        + HashTable.prefetch(records, 1, recordHash)
        + HashTable.prefetch(stamps, STAMP_WIDTH, fieldHash);
  }

  /** Returns false if the patient has never seen the key. */
  public boolean mayContainKey(long keyHash) {
    return keys[HashTable.findEntry(keys, 1, keyHash | 1, -1)] != 0;
  }

  public void addKey(long keyHash) {
    int index = HashTable.findEntry(keys, 1, keyHash | 1, -1);
    if (keys[index] == 0) {
      keys[index] = keyHash | 1;
      if (HashTable.countInsert(keys, 1)) {
        keys = HashTable.grow(keys, 1);
      }
    }
  }

  public RecordStatus getStatus(long recordHash) {
    return STATUSES[
        (int) (records[HashTable.findEntry(records, 1, recordHash, ~STATUS_MASK)] & STATUS_MASK)];
  }

  /** Sets any status but {@code MISSING}. */
  public void setStatus(long recordHash, RecordStatus status) {
    int index = HashTable.findEntry(records, 1, recordHash, ~STATUS_MASK);
    boolean isNew = records[index] == 0;
    records[index] = (recordHash & ~STATUS_MASK) | status.ordinal();
    if (isNew && HashTable.countInsert(records, 1)) {
      records = HashTable.grow(records, 1);
    }
  }

  /** Returns the last version in which another device than the author changed the field, or 0. */
  public long getForeignVersion(long fieldHash, long authorHash) {
    return readForeignVersion(findStamp(fieldHash), authorHash);
  }

  /** Returns false if applying {@code operations} cannot exceed a size limit. */
  public boolean mayExceedLimit(Operations operations) {
    return recordBytesBound + operations.getByteCount() > Limits.MAX_RECORD_BYTES
        || patientBytesBound + operations.getByteCount() > Limits.MAX_PATIENT_BYTES;
  }

  /**
   * Replaces the size bounds, which grow with every write, by the exact sizes of {@code actual}.
   */
  public void tightenBounds(RecordSet actual) {
    patientBytesBound = actual.getByteCount();
    recordBytesBound = actual.getLargestRecordBytes();
  }

  public void applyOperations(Operations operations, long version, long authorHash, Hashes hashes) {
    patientBytesBound += operations.getByteCount();
    recordBytesBound += operations.getByteCount();
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      long recordHash = hashRecord(hashes, operations, scanner);
      if (scanner.getKind() != Operation.Kind.UPDATE) {
        RecordStatus status = getStatus(recordHash).apply(scanner.getKind());
        if (status != RecordStatus.MISSING) {
          setStatus(recordHash, status);
        }
      }
      while (scanner.nextField()) {
        long fieldHash = hashField(hashes, recordHash, operations, scanner);
        int index = findStamp(fieldHash);
        putStamp(index, fieldHash, authorHash, version, readForeignVersion(index, authorHash));
      }
    }
  }

  private int findStamp(long fieldHash) {
    return HashTable.findEntry(stamps, STAMP_WIDTH, fieldHash | 1, -1);
  }

  private long readForeignVersion(int index, long authorHash) {
    return FieldStamp.getForeignVersion(
        authorHash, stamps[index + 1], stamps[index + 2] >>> 32, stamps[index + 2] & 0xFFFFFFFFL);
  }

  private void putStamp(
      int index, long fieldHash, long authorHash, long version, long otherVersion) {
    boolean isNew = stamps[index] == 0;
    stamps[index] = fieldHash | 1;
    stamps[index + 1] = authorHash;
    stamps[index + 2] = version << 32 | otherVersion;
    if (isNew && HashTable.countInsert(stamps, STAMP_WIDTH)) {
      stamps = HashTable.grow(stamps, STAMP_WIDTH);
    }
  }
}
