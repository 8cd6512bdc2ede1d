package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;

/**
 * What a home needs in memory to apply a mutation without reading the store: about 3 KiB for a
 * typical patient. It is derived from the {@link PatientImage}, so it can be dropped and rebuilt.
 *
 * <p>Records and fields are identified by seeded hashes of at least 62 bits, and authors by 52.
 * Keys, values and sizes are conservative: a possible match or excess is decided against the exact
 * content. The three tables share one block, so that a write misses the cache less often.
 */
public final class PatientIndex extends IndexArena.Block {
  private static final RecordStatus[] STATUSES = RecordStatus.values();
  private static final long STATUS_MASK = 3;
  private static final int STAMP_WIDTH = 3;
  private static final long VALUE_MASK = 0xFFF;

  /** The writes that any index takes before it grows again. */
  private static final int MIN_SPARE_ENTRIES = 6;

  private int recordCapacity;
  private int keyCapacity;
  private int stampCapacity;
  private int recordCount;
  private int keyCount;
  private int stampCount;
  private long patientBytesBound;
  private long recordBytesBound;
  private long keyHorizonMillis;

  public PatientIndex(PatientImage image, Hashes hashes, IndexArena arena) {
    super(arena);
    HomeLedger ledger = image.getLedger();
    List<FieldStamp> stamps = ledger.listFieldStamps();
    Set<String> keys = ledger.getKeyTable().getKeys();
    keyHorizonMillis = ledger.getKeyTable().getHorizonMillis();
    allocateTables(
        image.getRecords().getRecordIds().size() + ledger.removedRecords.size(),
        keys.size() + MIN_SPARE_ENTRIES,
        stamps.size() + MIN_SPARE_ENTRIES);
    keys.forEach(key -> addKey(hashes.hashText(key)));
    image
        .getRecords()
        .getRecordIds()
        .forEach(record -> setStatus(hashes.hashText(record), RecordStatus.LIVE));
    ledger.removedRecords.forEach((record, status) -> setStatus(hashes.hashText(record), status));
    for (FieldStamp stamp : stamps) {
      putStamp(
          findStamp(stamp.fieldHash()),
          stamp.fieldHash(),
          stamp.authorHash() & ~VALUE_MASK,
          stamp.version(),
          stamp.otherVersion());
    }
    if (!stamps.isEmpty()) {
      addValueHashes(new HashedOperations(image.getRecords().encodeAll(), hashes));
    }
    tightenBounds(image.getRecords());
  }

  public long getMemoryBytes() {
    return 80 + 8L * getLength();
  }

  /**
   * Reads the entries at which a mutation's lookups start, and returns a number without meaning.
   */
  long prefetchEntries(long keyHash, HashedOperations operations) {
    long sum = getKeys().prefetch(keyHash);
    if (operations.getEndPosition() > 0 && operations.getFieldCount(0) > 0) {
      sum +=
          getRecords().prefetch(operations.getRecordHash(0))
              + getStamps().prefetch(operations.getFieldHash(0, 0));
    }
    return sum;
  }

  /** Returns false if the patient has never seen the key. */
  public boolean mayContainKey(long keyHash) {
    return getWords()[getKeys().findEntry(keyHash | 1, -1)] != 0;
  }

  public void addKey(long keyHash) {
    HashTable keys = getKeys();
    long[] words = keys.words();
    int index = keys.findEntry(keyHash | 1, -1);
    if (words[index] == 0) {
      words[index] = keyHash | 1;
      if (keys.isFull(++keyCount)) {
        growTables();
      }
    }
  }

  public RecordStatus getStatus(long recordHash) {
    return STATUSES[
        (int) (getWords()[getRecords().findEntry(recordHash, ~STATUS_MASK)] & STATUS_MASK)];
  }

  /** Returns the last version in which another device than the author changed the field, or 0. */
  public long getForeignVersion(long fieldHash, long authorHash) {
    return readForeignVersion(findStamp(fieldHash), authorHash);
  }

  /** Returns false if the stamped field certainly has another value than {@code valueHash}. */
  public boolean mayHaveValue(long fieldHash, long valueHash) {
    return valueHash == HashedOperations.UNSET_HASH
        || ((getWords()[findStamp(fieldHash) + 1] ^ valueHash) & VALUE_MASK) == 0;
  }

  /** Returns whether the patient has a live, deleted or purged record. */
  public boolean hasRecords() {
    return recordCount > 0;
  }

  /** See {@link KeyTable}. */
  long getKeyHorizonMillis() {
    return keyHorizonMillis;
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

  /**
   * Applies {@code entry}, whose operations have the hashes {@code operations}. Returns false if
   * the index must be rebuilt, because a recreated record would inherit the stamps of the deleted
   * one.
   */
  public boolean applyEntry(JournalEntry entry, HashedOperations operations) {
    boolean isValid = true;
    keyHorizonMillis = Math.max(keyHorizonMillis, entry.getKeyHorizonMillis());
    patientBytesBound += entry.operations().getByteCount();
    recordBytesBound += entry.operations().getByteCount();
    for (int position = 0;
        position < operations.getEndPosition();
        position = operations.getNextPosition(position)) {
      if (operations.getKind(position) != Operation.Kind.UPDATE) {
        long recordHash = operations.getRecordHash(position);
        RecordStatus previous = getStatus(recordHash);
        RecordStatus status = previous.apply(operations.getKind(position));
        isValid &= previous != RecordStatus.DELETED || status != RecordStatus.LIVE;
        if (status != RecordStatus.MISSING) {
          setStatus(recordHash, status);
        }
      }
      for (int fieldIndex = 0; fieldIndex < operations.getFieldCount(position); fieldIndex++) {
        long fieldHash = operations.getFieldHash(position, fieldIndex);
        int index = findStamp(fieldHash);
        putStamp(
            index,
            fieldHash,
            (entry.authorHash() & ~VALUE_MASK)
                | (operations.getValueHash(position, fieldIndex) & VALUE_MASK),
            entry.version(),
            readForeignVersion(index, entry.authorHash()));
      }
    }
    return isValid;
  }

  /** Returns the hashes of record IDs, with the status in the low two bits. */
  private HashTable getRecords() {
    return new HashTable(getWords(), getStart(), recordCapacity, 1);
  }

  private HashTable getKeys() {
    return new HashTable(getWords(), getStart() + recordCapacity, keyCapacity, 1);
  }

  /**
   * An entry is the field hash, the author and value hashes in one word, and the version and other
   * version in one word.
   */
  private HashTable getStamps() {
    return new HashTable(
        getWords(), getStart() + recordCapacity + keyCapacity, stampCapacity, STAMP_WIDTH);
  }

  private void allocateTables(int expectedRecords, int expectedKeys, int expectedStamps) {
    recordCapacity = HashTable.selectCapacity(expectedRecords);
    keyCapacity = HashTable.selectCapacity(expectedKeys);
    stampCapacity = HashTable.selectCapacity(expectedStamps);
    allocateWords(recordCapacity + keyCapacity + stampCapacity * STAMP_WIDTH);
  }

  private void growTables() {
    HashTable records = getRecords();
    HashTable keys = getKeys();
    HashTable stamps = getStamps();
    // Every table gets room in proportion to all of them, so copying takes amortized constant time.
    int spareCount = (recordCount + keyCount + stampCount) / 32;
    allocateTables(
        recordCount * 9 / 8 + spareCount,
        keyCount * 4 / 3 + spareCount + MIN_SPARE_ENTRIES,
        stampCount * 5 / 4 + spareCount + MIN_SPARE_ENTRIES);
    records.copyEntries(getRecords());
    keys.copyEntries(getKeys());
    stamps.copyEntries(getStamps());
  }

  /** Sets any status but {@code MISSING}. */
  private void setStatus(long recordHash, RecordStatus status) {
    HashTable records = getRecords();
    long[] words = records.words();
    int index = records.findEntry(recordHash, ~STATUS_MASK);
    boolean isNew = words[index] == 0;
    words[index] = (recordHash & ~STATUS_MASK) | status.ordinal();
    if (isNew && records.isFull(++recordCount)) {
      growTables();
    }
  }

  /** Completes the stamps of the fields that {@code records} create. */
  private void addValueHashes(HashedOperations records) {
    long[] words = getWords();
    for (int position = 0;
        position < records.getEndPosition();
        position = records.getNextPosition(position)) {
      for (int fieldIndex = 0; fieldIndex < records.getFieldCount(position); fieldIndex++) {
        int index = findStamp(records.getFieldHash(position, fieldIndex));
        if (words[index] != 0) {
          words[index + 1] |= records.getValueHash(position, fieldIndex) & VALUE_MASK;
        }
      }
    }
  }

  private int findStamp(long fieldHash) {
    return getStamps().findEntry(fieldHash | 1, -1);
  }

  private long readForeignVersion(int index, long authorHash) {
    long[] words = getWords();
    return FieldStamp.getForeignVersion(
        authorHash & ~VALUE_MASK,
        words[index + 1] & ~VALUE_MASK,
        words[index + 2] >>> 32,
        words[index + 2] & 0xFFFFFFFFL);
  }

  private void putStamp(
      int index, long fieldHash, long authorAndValue, long version, long otherVersion) {
    long[] words = getWords();
    boolean isNew = words[index] == 0;
    words[index] = fieldHash | 1;
    words[index + 1] = authorAndValue;
    words[index + 2] = version << 32 | otherVersion;
    if (isNew && getStamps().isFull(++stampCount)) {
      growTables();
    }
  }
}
