package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * What decides a typical write without the patient's {@link PatientImage}, from which it is
 * derived.
 *
 * <p>Records and fields are identified by seeded hashes of at least 62 bits, and authors by 52.
 * Keys, values and sizes are conservative: a possible match or excess is decided against the image.
 * So is a write from before the history that the index still has, and every write to a patient with
 * very many records. The tables share one array, so that a write misses the CPU cache less often.
 */
public final class PatientIndex {
  private static final RecordStatus[] STATUSES = RecordStatus.values();
  private static final long[] NO_KEYS = {};
  private static final long STATUS_MASK = 3;
  private static final int STAMP_WIDTH = 3;
  private static final long VALUE_MASK = 0xFFF;

  /** The writes that any index takes before it grows again. */
  private static final int MIN_SPARE_ENTRIES = 6;

  /** An index with fewer keys and stamps than this is not trimmed. */
  private static final int MIN_ENTRIES_TO_TRIM = 32;

  /** An index with fewer keys keeps its history at any age. */
  private static final int MIN_KEYS_TO_AGE = 32;

  /** An index with more entries than this empties its large tables. */
  private static final int MAX_ENTRIES = 16_384;

  /** With this many, 6% of the new keys with old timestamps are decided against the image. */
  private static final int MAX_KEY_FINGERPRINTS = MAX_ENTRIES / 4;

  private static final long MAX_KEY_SECONDS = 0xFFFFFFFFL;

  /** Few tablets are offline for longer, and the image decides their writes. */
  private static final long USEFUL_HISTORY_MILLIS = Duration.ofDays(5).toMillis();

  private LongArray words;
  private int recordCapacity;
  private int keyCapacity;
  private int stampCapacity;
  private int recordCount;
  private int purgedRecordCount;
  private int keyCount;
  private int stampCount;
  private int fingerprintCount;
  private long patientBytesBound;
  private long recordBytesBound;
  private long keyHorizonMillis;

  /** Stamps up to this version can be missing or outdated. */
  private long trimmedVersion;

  /** Keys with timestamps up to this second can be missing. */
  private long trimmedKeySeconds = -1;

  /** Keys with timestamps up to this second can have only a fingerprint. */
  private long compactedKeySeconds = -1;

  private boolean lacksUntimedKeys;
  private boolean lacksRecords;

  /** The highest version of a {@link RecordHistory#getDefaultStamp default stamp}. */
  private long defaultStampVersion;

  /** The number of the last journal entry that the index includes. */
  long entryCount;

  private PatientIndex(
      Collection<RecordState> records,
      boolean includesStamps,
      boolean isCached,
      int keyCount,
      int spareCount,
      Hashes hashes) {
    int expectedStamps = 0;
    for (RecordState record : records) {
      expectedStamps += includesStamps ? record.getStampCount() : 0;
    }
    allocateTables(
        records.size() + spareCount / 16,
        keyCount + spareCount + MIN_SPARE_ENTRIES,
        expectedStamps + spareCount / 2 + MIN_SPARE_ENTRIES,
        0,
        /* fillsChunks= */ isCached);
    for (RecordState record : records) {
      long recordHash = hashes.hashText(record.id);
      if (record.status != RecordStatus.MISSING) {
        setStatus(recordHash, record.status);
      }
      if (includesStamps && record.history != null) {
        addHistory(recordHash, record.history);
      }
    }
  }

  /**
   * Returns the index of {@code image}, with capacity for about {@code writeCount} more writes. It
   * can throw {@link OutdatedImageException}.
   */
  static PatientIndex of(PatientImage image, Hashes hashes, long writeCount) {
    int spareCount = Math.clamp(writeCount, 0, MAX_ENTRIES / 16);
    List<RecordState> records = image.getRecords().readRecords(MAX_ENTRIES);
    KeyTable keys = image.getLedger().getKeyTable();
    List<KeyOutcome> outcomes = new ArrayList<>(keys.getAppliedOutcomes());
    outcomes.addAll(keys.getHeldOutcomes());
    PatientIndex index =
        new PatientIndex(
            records == null ? List.of() : records,
            /* includesStamps= */ true,
            /* isCached= */ true,
            outcomes.size(),
            spareCount,
            hashes);
    for (KeyOutcome outcome : outcomes) {
      index.addKey(outcome.key().computeHash(hashes), outcome.key().getTimestamp());
    }
    index.entryCount = image.entryCount;
    index.lacksRecords = records == null;
    index.lacksUntimedKeys = keys.archive.hasUntimedKeys;
    index.trimmedKeySeconds = Math.floorDiv(keys.archive.newestKeyMillis, 1000);
    index.keyHorizonMillis = keys.getHorizonMillis();
    index.tightenBounds(image.getRecords());
    index.limitSize(image.getVersion());
    return index;
  }

  /** Returns an index of only the records that {@code operations} name. It can miss. */
  public static PatientIndex ofRecords(
      PatientImage image, Operations operations, boolean includesStamps, Hashes hashes) {
    Set<String> recordIds = new HashSet<>(operations.listRecords());
    image.loadRecords(recordIds);
    return new PatientIndex(
        recordIds.stream().map(image::getRecord).toList(),
        includesStamps,
        /* isCached= */ false,
        0,
        0,
        hashes);
  }

  /** Returns the size of the tables. */
  public long getMemoryBytes() {
    return (long) Long.BYTES * words.getLength();
  }

  /** Moves the tables outside the heap if they fit. Each resize returns them to the heap. */
  void moveInto(NativeMemory memory) {
    words.moveInto(memory);
  }

  boolean isOnHeap() {
    return words.isOnHeap();
  }

  /** Frees the tables, after which the index is invalid. */
  void free() {
    words.free();
  }

  /** Loads what locates the tables into the CPU cache. The caller must consume the result. */
  long prefetchLocation() {
    return words.prefetchLocation();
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
    boolean mayBeTrimmed =
        keyMillis / 1000 >= MAX_KEY_SECONDS
            ? lacksUntimedKeys || trimmedKeySeconds >= MAX_KEY_SECONDS
            : keyMillis / 1000 <= trimmedKeySeconds;
    return mayBeTrimmed
        || containsKey(keyHash, keyMillis)
        || (keyMillis / 1000 <= compactedKeySeconds && getKeyFingerprints().mayContain(keyHash));
  }

  /** Returns whether the patient has probably seen the key recently. */
  boolean containsKey(long keyHash, long keyMillis) {
    return words.get(getKeys().findEntry(encodeKey(keyHash, keyMillis), -1)) != 0;
  }

  /** Returns whether the index knows the status of every record. */
  public boolean hasAllRecords() {
    return !lacksRecords;
  }

  /** Returns whether the stamps show every change after {@code version}. */
  public boolean hasStampsAfter(long version) {
    return version >= trimmedVersion && !lacksRecords;
  }

  /**
   * Returns whether another device than the author may have changed, after {@code version}, fields
   * of the record that have no stamps.
   */
  public boolean mayLackStamps(long recordHash, long authorHash, long version) {
    return version < defaultStampVersion && getForeignVersion(recordHash, authorHash) > version;
  }

  /**
   * Trims while a quarter of the keys precede the newest by {@link #USEFUL_HISTORY_MILLIS}. The
   * size of an index then follows the patient's recent writes, so that those of all replicas fit in
   * memory.
   */
  void trimOldHistory() {
    long limitSeconds =
        (keyHorizonMillis + IdempotencyKeys.RETENTION_MILLIS - USEFUL_HISTORY_MILLIS) / 1000;
    for (boolean hasTrimmed = keyHorizonMillis > 0; hasTrimmed; ) {
      hasTrimmed =
          keyCount >= MIN_KEYS_TO_AGE
              && getKeys().estimateLowerQuartile(this::readKeySeconds) < limitSeconds
              && trimHistory();
    }
  }

  /**
   * * Drops about the oldest quarter of the stamps and keys. The keys leave fingerprints, because
   * the timestamp of a queued write can precede them all. Returns false if too few remain.
   */
  boolean trimHistory() {
    int previousCount = keyCount + stampCount;
    if (previousCount < MIN_ENTRIES_TO_TRIM) {
      return false;
    }
    IntToLongFunction getVersion = index -> words.get(index + 2) >>> 32;
    IntToLongFunction getSeconds = this::readKeySeconds;
    trimmedVersion = Math.max(trimmedVersion, getStamps().estimateLowerQuartile(getVersion));
    // A key without a timestamp can be repeated at any time.
    long keySeconds = getKeys().estimateLowerQuartile(getSeconds);
    compactedKeySeconds =
        Math.max(compactedKeySeconds, keySeconds == MAX_KEY_SECONDS ? -1 : keySeconds);
    stampCount -= getStamps().removeEntries(getVersion, trimmedVersion).length;
    long[] removedKeys = getKeys().removeEntries(getSeconds, compactedKeySeconds);
    keyCount -= removedKeys.length;
    if (keyCount + stampCount == previousCount) {
      return false;
    }
    if (fingerprintCount + removedKeys.length > MAX_KEY_FINGERPRINTS) {
      trimmedKeySeconds = Math.max(trimmedKeySeconds, compactedKeySeconds);
      fingerprintCount = 0;
      removedKeys = NO_KEYS;
    }
    resizeTables(
        recordCount + 1, keyCount + MIN_SPARE_ENTRIES, stampCount + MIN_SPARE_ENTRIES, removedKeys);
    return true;
  }

  /** Returns 31 bits of the hash, a set bit and the timestamp in seconds. */
  private static long encodeKey(long keyHash, long keyMillis) {
    return (keyHash & ~MAX_KEY_SECONDS) | (1L << 32) | Math.min(keyMillis / 1000, MAX_KEY_SECONDS);
  }

  private long readKeySeconds(int index) {
    return words.get(index) & MAX_KEY_SECONDS;
  }

  private void addKey(long keyHash, long keyMillis) {
    HashTable keys = getKeys();
    long word = encodeKey(keyHash, keyMillis);
    int index = keys.findEntry(word, -1);
    if (words.get(index) == 0) {
      words.set(index, word);
      if (keys.isFull(++keyCount)) {
        growTables();
      }
    }
  }

  public RecordStatus getStatus(long recordHash) {
    return STATUSES[
        (int) (words.get(getRecords().findEntry(recordHash, ~STATUS_MASK)) & STATUS_MASK)];
  }

  /** Returns the last version in which another device than the author changed the field, or 0. */
  public long getForeignVersion(long fieldHash, long authorHash) {
    return readForeignVersion(findStamp(fieldHash), authorHash);
  }

  /** Returns false if the stamped field certainly has another value than {@code valueHash}. */
  public boolean mayHaveValue(long fieldHash, long valueHash) {
    return valueHash == HashedOperations.UNSET_HASH
        || ((words.get(findStamp(fieldHash) + 1) ^ valueHash) & VALUE_MASK) == 0;
  }

  /** Returns whether the patient has a live or deleted record. */
  public boolean hasRecords() {
    return recordCount > purgedRecordCount || lacksRecords;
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

  /** Replaces the size bounds, which grow with every write, by those of {@code actual}. */
  public void tightenBounds(RecordSet actual) {
    patientBytesBound = actual.getBytesBound();
    recordBytesBound = actual.getLargestRecordBound();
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
      case MIRRORED, DISCARDED, RELEASE_REFUSED -> {}
    }
    entryCount++;
    limitSize(entry.version());
  }

  private void limitSize(long version) {
    if (recordCount + keyCount + stampCount <= MAX_ENTRIES) {
      return;
    }
    if (keyCount > MAX_ENTRIES / 4) {
      for (int index = recordCapacity; index < recordCapacity + keyCapacity; index++) {
        long seconds = readKeySeconds(index);
        lacksUntimedKeys |= seconds == MAX_KEY_SECONDS;
        trimmedKeySeconds = Math.max(trimmedKeySeconds, seconds % MAX_KEY_SECONDS);
      }
      keyCount -= getKeys().removeEntries(_ -> 0, 0).length;
    }
    if (stampCount > MAX_ENTRIES / 4) {
      trimmedVersion = version;
      stampCount -= getStamps().removeEntries(_ -> 0, 0).length;
    }
    if (recordCount > MAX_ENTRIES / 2) {
      lacksRecords = true;
      recordCount -= getRecords().removeEntries(_ -> 0, 0).length;
    }
    growTables();
  }

  private void applyOperations(JournalEntry entry, HashedOperations operations) {
    patientBytesBound += entry.operations().getByteCount();
    recordBytesBound += entry.operations().getByteCount();
    for (int position = 0;
        position < operations.getEndPosition() && !lacksRecords;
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
        Stamp stamp =
            new Stamp(
                entry.authorHash(), entry.version(), readForeignVersion(index, entry.authorHash()));
        putStamp(index, fieldHash, stamp, operations.getValueHash(position, fieldIndex));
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

  private FingerprintList getKeyFingerprints() {
    return new FingerprintList(words, countHashTableWords(), fingerprintCount);
  }

  private int countHashTableWords() {
    return recordCapacity + keyCapacity + stampCapacity * STAMP_WIDTH;
  }

  private void allocateTables(
      int expectedRecords,
      int expectedKeys,
      int expectedStamps,
      int expectedFingerprints,
      boolean fillsChunks) {
    recordCapacity = HashTable.selectCapacity(expectedRecords);
    keyCapacity = HashTable.selectCapacity(expectedKeys);
    stampCapacity = HashTable.selectCapacity(expectedStamps);
    int wordCount = countHashTableWords() + FingerprintList.countWords(expectedFingerprints);
    if (fillsChunks) {
      int spareWords =
          (int) NativeMemory.roundToChunks((long) Long.BYTES * wordCount) / Long.BYTES - wordCount;
      int spareStamps = spareWords / (STAMP_WIDTH + 2);
      stampCapacity += spareStamps;
      keyCapacity += spareWords - spareStamps * STAMP_WIDTH;
      wordCount += spareWords;
    }
    words = new LongArray(wordCount);
  }

  private void growTables() {
    // Every table grows in proportion to all of them, so copying takes amortized constant time.
    int spareCount = (recordCount + keyCount + stampCount) / 32;
    resizeTables(
        recordCount * 9 / 8 + spareCount,
        keyCount * 5 / 4 + spareCount + MIN_SPARE_ENTRIES,
        stampCount * 9 / 8 + spareCount + MIN_SPARE_ENTRIES,
        NO_KEYS);
  }

  /** Also adds the fingerprints of {@code removedKeys}. */
  private void resizeTables(
      int expectedRecords, int expectedKeys, int expectedStamps, long[] removedKeys) {
    // Rehashing reads every word, which is faster on the heap.
    words.moveToHeap();
    HashTable records = getRecords();
    HashTable keys = getKeys();
    HashTable stamps = getStamps();
    FingerprintList fingerprints = getKeyFingerprints();
    allocateTables(
        expectedRecords,
        expectedKeys,
        expectedStamps,
        fingerprintCount + removedKeys.length,
        /* fillsChunks= */ true);
    records.copyEntries(getRecords());
    keys.copyEntries(getKeys());
    stamps.copyEntries(getStamps());
    fingerprintCount += removedKeys.length;
    fingerprints.mergeInto(getKeyFingerprints(), removedKeys);
  }

  /** Sets any status but {@code MISSING}. */
  private void setStatus(long recordHash, RecordStatus status) {
    HashTable records = getRecords();
    int index = records.findEntry(recordHash, ~STATUS_MASK);
    boolean isNew = words.get(index) == 0;
    boolean wasPurged = (words.get(index) & STATUS_MASK) == RecordStatus.PURGED.ordinal();
    purgedRecordCount += status == RecordStatus.PURGED && !wasPurged ? 1 : 0;
    words.set(index, (recordHash & ~STATUS_MASK) | status.ordinal());
    if (isNew && records.isFull(++recordCount)) {
      growTables();
    }
  }

  /** The default stamp is stored under the hash of the record. */
  private void addHistory(long recordHash, RecordHistory history) {
    history.visitFieldStamps(this::addStamp);
    Stamp defaultStamp = history.getDefaultStamp();
    if (defaultStamp.version() != 0) {
      addStamp(recordHash, defaultStamp, 0);
      defaultStampVersion = Math.max(defaultStampVersion, defaultStamp.version());
    }
  }

  private void addStamp(long fieldHash, Stamp stamp, long valueHash) {
    putStamp(findStamp(fieldHash), fieldHash, stamp, valueHash);
  }

  private int findStamp(long fieldHash) {
    return getStamps().findEntry(fieldHash | 1, -1);
  }

  private long readForeignVersion(int index, long authorHash) {
    return Stamp.unpack(words.get(index + 1) & ~VALUE_MASK, words.get(index + 2))
        .getForeignVersion(authorHash & ~VALUE_MASK);
  }

  private void putStamp(int index, long fieldHash, Stamp stamp, long valueHash) {
    boolean isNew = words.get(index) == 0;
    words.set(index, fieldHash | 1);
    words.set(index + 1, (stamp.authorHash() & ~VALUE_MASK) | (valueHash & VALUE_MASK));
    words.set(index + 2, stamp.packVersions());
    if (isNew && getStamps().isFull(++stampCount)) {
      growTables();
    }
  }
}
