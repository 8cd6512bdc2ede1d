package io.epochsync.core.store;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Tag;
import java.util.function.Consumer;

/** The kinds of row in a partition's store. The order of the constants is part of the format. */
public enum Table {
  @Tag(0)
  PARTITION,
  @Tag(1)
  TIMELINE,
  @Tag(2)
  OUTBOX,
  @Tag(3)
  OUTBOX_FRAGMENT,
  @Tag(4)
  INBOX,
  @Tag(5)
  PATIENT_DIRECTORY,
  @Tag(6)
  USER_DIRECTORY,
  @Tag(7)
  PURGE,
  @Tag(8)
  TEAM,
  @Tag(9)
  MEMBER,
  @Tag(10)
  REMOVAL,
  @Tag(11)
  FEED_TAIL,
  @Tag(12)
  BLOCK_HEADER,
  @Tag(13)
  BLOCK,
  @Tag(14)
  PATIENT_HEADER,
  @Tag(15)
  PATIENT_CONTENT,
  @Tag(16)
  DEVICE,
  @Tag(17)
  AUDIT_HEAD,
  @Tag(18)
  AUDIT_ENTRY,
  @Tag(19)
  AUDIT_INDEX,
  @Tag(20)
  CALL,
  @Tag(21)
  CALL_HEAD,
  @Tag(22)
  MAP_BOUNDARY,
  @Tag(23)
  MAP_PAGE,
  @Tag(24)
  ADMISSION,
  @Tag(25)
  HELD_PATIENT,
  @Tag(26)
  PENDING_FENCE,
  @Tag(27)
  HANDOFF,
  @Tag(28)
  HANDOFF_ANNOUNCEMENT,
  @Tag(29)
  HANDOFF_PROGRESS,
  @Tag(30)
  REMOVAL_TAIL,
  @Tag(31)
  FEED_REMOVAL,
  @Tag(32)
  REMOVAL_INDEX,
  @Tag(33)
  PURGE_HEAD,
  @Tag(34)
  UNERASED_PURGE,
  @Tag(35)
  SEGMENT,
  @Tag(36)
  SEGMENT_HEAD,
  @Tag(37)
  EXPORT_HEAD,
  @Tag(38)
  EXPORT_BLOCK,
  @Tag(39)
  EXPORT_PURGE,
  @Tag(40)
  BACKUP_REPORT,
  @Tag(41)
  RESTORE_END,
  @Tag(42)
  DEVICE_DIRECTORY,
  @Tag(43)
  REVOKED_DEVICE,
  @Tag(44)
  PENDING_FOLD,
  @Tag(45)
  INBOX_FRAGMENT,
  @Tag(46)
  SUSPENDED_USER,
  @Tag(47)
  OLD_DISKS,
  @Tag(48)
  CLOCK_HEAD,
  @Tag(49)
  CLOCK_GAP,
  @Tag(50)
  UNCHECKED_PEERS,
  @Tag(51)
  FINGERPRINT_HEAD,
  @Tag(52)
  FINGERPRINT_PAGE,
  @Tag(53)
  STATE_BUNDLE,
  @Tag(54)
  PARTIAL_REVIEW;

  /** Returns a writer that holds the prefix of this table's keys. */
  public ByteWriter startKey() {
    ByteWriter key = new ByteWriter(32);
    boolean isShortLived = this == SEGMENT || this == STATE_BUNDLE;
    return (isShortLived ? key.writeByte(Store.SHORT_LIVED_PREFIX) : key).writeEnum(this);
  }

  public byte[] getPrefix() {
    return startKey().toByteArray();
  }

  public byte[] createKey(long id) {
    return startKey().writeLong(id).toByteArray();
  }

  public byte[] createKey(long id, long position) {
    return startKey().writeLong(id).writeLong(position).toByteArray();
  }

  public byte[] createKey(String id) {
    return startKey().writeString(id).toByteArray();
  }

  public byte[] createKey(String id, long position) {
    return startKey().writeString(id).writeLong(position).toByteArray();
  }

  /** Visits the single rows of store format 1, which the next checkpoint then deletes. */
  public <T> void migrateRows(
      Store store, RecordCodec<T> codec, ChangeTracker changes, Consumer<T> consumer) {
    store.scanPrefix(
        getPrefix(),
        (key, value) -> {
          changes.getNextCheckpoint().deleteRow(key);
          changes.addBufferedBytes(key.length + value.length);
          consumer.accept(codec.decode(value));
        });
  }

  /** Visits this table's rows in key order. */
  public <T> void loadRows(Store store, RecordCodec<T> codec, Consumer<T> consumer) {
    store.scanPrefix(getPrefix(), (key, value) -> consumer.accept(codec.decode(value)));
  }
}
