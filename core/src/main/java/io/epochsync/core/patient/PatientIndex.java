package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * What decides a typical write without the patient's {@link PatientImage}, from which it is
 * derived.
 *
 * <p>Records and fields are identified by seeded hashes of at least 62 bits, and authors by 52.
 * Keys, values and sizes are conservative: a possible match or excess is decided against the image.
 * So is a write from before the history that the index still has. The three tables share one array,
 * so that a write misses the CPU cache less often.
 */
public final class PatientIndex {
  private static final RecordStatus[] STATUSES = RecordStatus.values();
  private static final long STATUS_MASK = 3;
  private static final int STAMP_WIDTH = 3;
  private static final long VALUE_MASK = 0xFFF;

  /** The writes that any index takes before it grows again. */
  private static final int MIN_SPARE_ENTRIES = 6;

  /** An index with fewer keys and stamps than this is not trimmed. */
  private static final int MIN_ENTRIES_TO_TRIM = 32;

  private static final long MAX_KEY_SECONDS = 0xFFFFFFFFL;

  private long[] words;
  private int recordCapacity;
  private int keyCapacity;
  private int stampCapacity;
  private int recordCount;
  private int keyCount;
  private int stampCount;
  private long patientBytesBound;
  private long recordBytesBound;
  private long keyHorizonMillis;

  /** Stamps up to this version can be missing or outdated. */
  private long trimmedVersion;

  /** Keys with timestamps up to this second can be missing. */
  private long trimmedKeySeconds = -1;

  PatientIndex(PatientImage image, Hashes hashes) {
    HomeLedger ledger = image.getLedger();
    List<FieldStamp> stamps = ledger.listFieldStamps();
    Set<String> keys = ledger.getKeyTable().getKeys();
    keyHorizonMillis = ledger.getKeyTable().getHorizonMillis();
    allocateTables(
        image.getRecords().getRecordIds().size() + ledger.removedRecords.size(),
        keys.size() + MIN_SPARE_ENTRIES,
        stamps.size() + MIN_SPARE_ENTRIES);
    keys.forEach(key -> addKey(hashes.hashText(key), IdempotencyKeys.getTimestamp(key)));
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
    return 80 + 8L * words.length;
  }

  /** Loads the entries of {@code write} into the CPU cache. The caller must consume the result. */
  long prefetchEntries(HashedEntry write) {
    HashedOperations operations = write.operations();
    long sum = getKeys().prefetch(write.keyHash());
    if (operations.getEndPosition() > 0 && operations.getFieldCount(0) > 0) {
      sum +=
          getRecords().prefetch(operations.getRecordHash(0))
              + getStamps().prefetch(operations.getFieldHash(0, 0));
    }
    return sum;
  }

  /** Returns false if the patient has never seen the key. */
  boolean mayContainKey(long keyHash, long keyMillis) {
    long word = encodeKey(keyHash, keyMillis);
    return (word & MAX_KEY_SECONDS) <= trimmedKeySeconds
        || words[getKeys().findEntry(word, -1)] != 0;
  }

  /** Returns whether the stamps show every change after {@code version}. */
  public boolean hasStampsAfter(long version) {
    return version >= trimmedVersion;
  }

  /** Drops about the oldest quarter of the stamps and keys. Returns false if too few remain. */
  boolean trimHistory() {
    int previousCount = keyCount + stampCount;
    if (previousCount < MIN_ENTRIES_TO_TRIM) {
      return false;
    }
    IntToLongFunction getVersion = index -> words[index + 2] >>> 32;
    IntToLongFunction getSeconds = index -> words[index] & MAX_KEY_SECONDS;
    trimmedVersion = Math.max(trimmedVersion, getStamps().estimateLowerQuartile(getVersion));
    // A key without a timestamp can be repeated at any time.
    long keySeconds = getKeys().estimateLowerQuartile(getSeconds);
    trimmedKeySeconds =
        Math.max(trimmedKeySeconds, keySeconds == MAX_KEY_SECONDS ? -1 : keySeconds);
    stampCount -= getStamps().clearEntries(getVersion, trimmedVersion);
    keyCount -= getKeys().clearEntries(getSeconds, trimmedKeySeconds);
    if (keyCount + stampCount == previousCount) {
      return false;
    }
    resizeTables(recordCount + 1, keyCount + MIN_SPARE_ENTRIES, stampCount + MIN_SPARE_ENTRIES);
    return true;
  }

  /** Returns 31 bits of the hash, a set bit and the timestamp in seconds. */
  private static long encodeKey(long keyHash, long keyMillis) {
    return (keyHash & ~MAX_KEY_SECONDS) | (1L << 32) | Math.min(keyMillis / 1000, MAX_KEY_SECONDS);
  }

  private void addKey(long keyHash, long keyMillis) {
    HashTable keys = getKeys();
    long word = encodeKey(keyHash, keyMillis);
    int index = keys.findEntry(word, -1);
    if (words[index] == 0) {
      words[index] = word;
      if (keys.isFull(++keyCount)) {
        growTables();
      }
    }
  }

  public RecordStatus getStatus(long recordHash) {
    return STATUSES[(int) (words[getRecords().findEntry(recordHash, ~STATUS_MASK)] & STATUS_MASK)];
  }

  /** Returns the last version in which another device than the author changed the field, or 0. */
  public long getForeignVersion(long fieldHash, long authorHash) {
    return readForeignVersion(findStamp(fieldHash), authorHash);
  }

  /** Returns false if the stamped field certainly has another value than {@code valueHash}. */
  public boolean mayHaveValue(long fieldHash, long valueHash) {
    return valueHash == HashedOperations.UNSET_HASH
        || ((words[findStamp(fieldHash) + 1] ^ valueHash) & VALUE_MASK) == 0;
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

  /** Applies {@code entry}, which has {@code hashes}. */
  void applyEntry(JournalEntry entry, HashedEntry hashes) {
    switch (entry.kind()) {
      case APPLIED -> {
        addKey(hashes.keyHash(), hashes.keyMillis());
        keyHorizonMillis =
            Math.max(
                keyHorizonMillis,
                IdempotencyKeys.computeHorizon(hashes.keyMillis(), entry.timeMillis()));
        applyOperations(entry, hashes.operations());
      }
      case HELD -> addKey(hashes.keyHash(), hashes.keyMillis());
      case RELEASED -> applyOperations(entry, hashes.operations());
      case RECORD_PURGED -> setStatus(hashes.keyHash(), RecordStatus.PURGED);
      case MIRRORED, DISCARDED -> {}
    }
  }

  private void applyOperations(JournalEntry entry, HashedOperations operations) {
    patientBytesBound += entry.operations().getByteCount();
    recordBytesBound += entry.operations().getByteCount();
    for (int position = 0;
        position < operations.getEndPosition();
        position = operations.getNextPosition(position)) {
      if (operations.getKind(position) != Operation.Kind.UPDATE) {
        long recordHash = operations.getRecordHash(position);
        RecordStatus previous = getStatus(recordHash);
        RecordStatus status = previous.apply(operations.getKind(position));
        if (previous == RecordStatus.DELETED
            && status == RecordStatus.LIVE
            && entry.timeMillis() != 0) {
          // The stamps of the deleted record's fields no longer count.
          trimmedVersion = entry.version();
        }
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
  }

  /** Returns the hashes of record IDs, with the status in the low two bits. */
  private HashTable getRecords() {
    return new HashTable(words, 0, recordCapacity, 1);
  }

  private HashTable getKeys() {
    return new HashTable(words, recordCapacity, keyCapacity, 1);
  }

  /**
   * An entry is the field hash, the author and value hashes in one word, and the version and other
   * version in one word.
   */
  private HashTable getStamps() {
    return new HashTable(words, recordCapacity + keyCapacity, stampCapacity, STAMP_WIDTH);
  }

  private void allocateTables(int expectedRecords, int expectedKeys, int expectedStamps) {
    recordCapacity = HashTable.selectCapacity(expectedRecords);
    keyCapacity = HashTable.selectCapacity(expectedKeys);
    stampCapacity = HashTable.selectCapacity(expectedStamps);
    words = new long[recordCapacity + keyCapacity + stampCapacity * STAMP_WIDTH];
  }

  private void growTables() {
    // Every table grows in proportion to all of them, so copying takes amortized constant time.
    int spareCount = (recordCount + keyCount + stampCount) / 32;
    resizeTables(
        recordCount * 9 / 8 + spareCount,
        keyCount * 5 / 4 + spareCount + MIN_SPARE_ENTRIES,
        stampCount * 9 / 8 + spareCount + MIN_SPARE_ENTRIES);
  }

  private void resizeTables(int expectedRecords, int expectedKeys, int expectedStamps) {
    HashTable records = getRecords();
    HashTable keys = getKeys();
    HashTable stamps = getStamps();
    allocateTables(expectedRecords, expectedKeys, expectedStamps);
    records.copyEntries(getRecords());
    keys.copyEntries(getKeys());
    stamps.copyEntries(getStamps());
  }

  /** Sets any status but {@code MISSING}. */
  private void setStatus(long recordHash, RecordStatus status) {
    HashTable records = getRecords();
    int index = records.findEntry(recordHash, ~STATUS_MASK);
    boolean isNew = words[index] == 0;
    words[index] = (recordHash & ~STATUS_MASK) | status.ordinal();
    if (isNew && records.isFull(++recordCount)) {
      growTables();
    }
  }

  /** Completes the stamps of the fields that {@code records} create. */
  private void addValueHashes(HashedOperations records) {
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
    return FieldStamp.getForeignVersion(
        authorHash & ~VALUE_MASK,
        words[index + 1] & ~VALUE_MASK,
        words[index + 2] >>> 32,
        words[index + 2] & 0xFFFFFFFFL);
  }

  private void putStamp(
      int index, long fieldHash, long authorAndValue, long version, long otherVersion) {
    boolean isNew = words[index] == 0;
    words[index] = fieldHash | 1;
    words[index + 1] = authorAndValue;
    words[index + 2] = version << 32 | otherVersion;
    if (isNew && getStamps().isFull(++stampCount)) {
      growTables();
    }
  }
}
