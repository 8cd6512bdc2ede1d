package io.epochsync.core.patient;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Who last changed one record and each of its fields, and who last deleted it. Not thread-safe. */
final class RecordHistory {
  private final long recordHash;
  private final Map<Long, FieldStamp> fieldStamps = new HashMap<>();

  /** Covers every operation on the record, even one that changes nothing. */
  private @Nullable FieldStamp recordStamp;

  private long deletionVersion;

  /** The stored form without the field stamps. */
  record Row(
      long recordHash, long authorHash, long version, long otherVersion, long deletionVersion) {}

  RecordHistory(long recordHash) {
    this.recordHash = recordHash;
  }

  Collection<FieldStamp> getFieldStamps() {
    return fieldStamps.values();
  }

  /** Returns the last version in which a writer other than {@code authorHash} wrote the field. */
  long getFieldVersion(long fieldHash, long authorHash) {
    return FieldStamp.getForeignVersion(fieldStamps.get(fieldHash), authorHash);
  }

  /** Returns the last version in which a writer other than {@code authorHash} wrote the record. */
  long getRecordVersion(long authorHash) {
    long version = FieldStamp.getForeignVersion(recordStamp, authorHash);
    // Feature level 1 stamped only fields.
    for (FieldStamp stamp : fieldStamps.values()) {
      version = Math.max(version, FieldStamp.getForeignVersion(stamp, authorHash));
    }
    return version;
  }

  /** Returns the version of the last delete of the live record, or 0 if none is recorded. */
  long getDeletionVersion() {
    return deletionVersion;
  }

  boolean isLastWriter(long authorHash) {
    return recordStamp != null && recordStamp.authorHash() == authorHash;
  }

  void stampField(long fieldHash, JournalEntry entry) {
    fieldStamps.compute(
        fieldHash,
        (_, last) ->
            FieldStamp.advance(last, fieldHash, recordHash, entry.authorHash(), entry.version()));
  }

  void stampRecord(JournalEntry entry) {
    recordStamp =
        FieldStamp.advance(recordStamp, 0, recordHash, entry.authorHash(), entry.version());
  }

  /** The fields of a deleted record have no value that a later write could replace. */
  void recordDeletion(long version) {
    deletionVersion = version;
    fieldStamps.clear();
  }

  void addFieldStamp(FieldStamp stamp) {
    fieldStamps.put(stamp.fieldHash(), stamp);
  }

  void load(Row row) {
    recordStamp = new FieldStamp(0, recordHash, row.authorHash, row.version, row.otherVersion);
    deletionVersion = row.deletionVersion;
  }

  /** Returns null if the record was written only at feature level 1. */
  @Nullable Row toRow() {
    return recordStamp == null
        ? null
        : new Row(
            recordHash,
            recordStamp.authorHash(),
            recordStamp.version(),
            recordStamp.otherVersion(),
            deletionVersion);
  }
}
