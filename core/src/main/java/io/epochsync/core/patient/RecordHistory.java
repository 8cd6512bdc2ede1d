package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.Operation;

/** Who last changed one record and each of its fields, and who last deleted it. Not thread-safe. */
public final class RecordHistory {
  /** Beyond this number, every field counts as changed by the record's last writes. */
  static final int MAX_FIELD_STAMPS = 16_384;

  private static final int STAMP_WIDTH = 4;
  private static final HashTable NO_STAMPS = HashTable.allocate(0, STAMP_WIDTH);

  /** An entry is the field hash, the author hash, the packed versions and the value hash. */
  private HashTable fieldStamps = NO_STAMPS;

  private int fieldStampCount;

  /** Covers every operation above feature level 1, even one that changes nothing. */
  private Stamp recordStamp = Stamp.NONE;

  /** The stamp of the set fields that have none of their own: that of the record's creation. */
  private Stamp defaultStamp = Stamp.NONE;

  /** Whether {@link #defaultStamp} has replaced field stamps, and so also covers unset fields. */
  private boolean isCollapsed;

  private long deletionVersion;

  /** Receives a field's stamp, and the low 16 bits of the hash of its value. */
  interface StampVisitor {
    void visitStamp(long fieldHash, Stamp stamp, long valueHash);
  }

  static RecordHistory read(CompactReader reader) {
    ByteReader input = reader.input;
    RecordHistory history = new RecordHistory();
    history.recordStamp = Stamp.read(reader);
    history.defaultStamp = Stamp.read(reader);
    history.isCollapsed = input.readBoolean();
    history.deletionVersion = input.readVarint();
    int count = input.readCount();
    history.fieldStamps = count == 0 ? NO_STAMPS : HashTable.allocate(count + 1, STAMP_WIDTH);
    for (; count > 0; count--) {
      history.putFieldStamp(
          input.readLong(), Stamp.read(reader), input.readByte() << 8 | input.readByte());
    }
    return history;
  }

  void write(CompactWriter writer) {
    recordStamp.write(writer);
    defaultStamp.write(writer);
    writer
        .output
        .writeBoolean(isCollapsed)
        .writeVarint(deletionVersion)
        .writeVarint(fieldStampCount);
    visitFieldStamps(
        (fieldHash, stamp, valueHash) -> {
          writer.output.writeLong(fieldHash);
          stamp.write(writer);
          writer.output.writeByte((int) valueHash >> 8).writeByte((int) valueHash);
        });
  }

  int getFieldStampCount() {
    return fieldStampCount;
  }

  public Stamp getDefaultStamp() {
    return defaultStamp;
  }

  void visitFieldStamps(StampVisitor visitor) {
    LongArray words = fieldStamps.words();
    for (int index = 0; index < words.getLength(); index += STAMP_WIDTH) {
      if (words.get(index) != 0) {
        visitor.visitStamp(words.get(index), readStamp(index), words.get(index + 3));
      }
    }
  }

  /** Returns the stamp of a field, which the record currently has if {@code isSet}. */
  public Stamp getFieldStamp(long fieldHash, boolean isSet) {
    int index = fieldStamps.findEntry(fieldHash, -1);
    if (fieldStamps.words().get(index) != 0) {
      return readStamp(index);
    }
    return isSet || isCollapsed ? defaultStamp : Stamp.NONE;
  }

  /** Returns the last version in which a writer other than {@code authorHash} wrote the record. */
  public long getRecordVersion(long authorHash) {
    long version = recordStamp.getForeignVersion(authorHash);
    if (version == 0) {
      // Feature level 1 stamped only fields.
      for (int index = 0; index < fieldStamps.words().getLength(); index += STAMP_WIDTH) {
        version = Math.max(version, readStamp(index).getForeignVersion(authorHash));
      }
    }
    return version;
  }

  /** Returns the version of the last delete of the live record, or 0 if none is recorded. */
  public long getDeletionVersion() {
    return deletionVersion;
  }

  boolean isLastWriter(long authorHash) {
    return recordStamp.version() != 0 && recordStamp.authorHash() == authorHash;
  }

  /**
   * Records an operation of {@code entry}, which is above feature level 1. Returns whether that
   * also covers the fields that it sets.
   */
  boolean stampOperation(JournalEntry entry, Operation.Kind kind, boolean wasLive) {
    recordStamp = recordStamp.applyEntry(entry);
    if (kind == Operation.Kind.DELETE && wasLive) {
      // The fields of a deleted record have no value that a later write could replace.
      deletionVersion = entry.version();
      replaceFieldStamps(Stamp.NONE, false);
    } else if (kind == Operation.Kind.CREATE && !wasLive && fieldStampCount == 0) {
      replaceFieldStamps(Stamp.NONE.applyEntry(entry), false);
      return true;
    }
    return false;
  }

  /** Enforces {@link #MAX_FIELD_STAMPS} after an operation above feature level 1. */
  void limitFieldStamps() {
    if (fieldStampCount > MAX_FIELD_STAMPS) {
      long author = recordStamp.authorHash();
      replaceFieldStamps(new Stamp(author, recordStamp.version(), getRecordVersion(author)), true);
    }
  }

  void putFieldStamp(long fieldHash, Stamp stamp, long valueHash) {
    if (fieldStamps.equals(NO_STAMPS)) {
      fieldStamps = HashTable.allocate(1, STAMP_WIDTH);
    }
    LongArray words = fieldStamps.words();
    int index = fieldStamps.findEntry(fieldHash, -1);
    fieldStampCount += words.get(index) == 0 ? 1 : 0;
    words.set(index, fieldHash);
    words.set(index + 1, stamp.authorHash());
    words.set(index + 2, stamp.packVersions());
    words.set(index + 3, valueHash);
    fieldStamps = fieldStamps.growIfFull(fieldStampCount);
  }

  private Stamp readStamp(int index) {
    return Stamp.unpack(fieldStamps.words().get(index + 1), fieldStamps.words().get(index + 2));
  }

  private void replaceFieldStamps(Stamp stamp, boolean coversUnsetFields) {
    defaultStamp = stamp;
    isCollapsed = coversUnsetFields;
    fieldStamps = NO_STAMPS;
    fieldStampCount = 0;
  }
}
