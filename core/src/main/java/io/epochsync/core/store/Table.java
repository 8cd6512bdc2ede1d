package io.epochsync.core.store;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteWriter;
import java.util.function.Consumer;

/** The kinds of row in a partition's store. The order of the constants is part of the format. */
public enum Table {
  PARTITION,
  TIMELINE,
  OUTBOX,
  OUTBOX_FRAGMENT,
  INBOX,
  PATIENT_DIRECTORY,
  USER_DIRECTORY,
  PURGE,
  TEAM,
  MEMBER,
  REMOVAL,
  FEED_TAIL,
  BLOCK_HEADER,
  BLOCK,
  PATIENT_HEADER,
  PATIENT_CONTENT,
  DEVICE,
  AUDIT_HEAD,
  AUDIT_ENTRY,
  AUDIT_INDEX,
  CALL,
  CALL_HEAD,
  MAP_BOUNDARY,
  MAP_PAGE,
  ADMISSION,
  HELD_PATIENT,
  PENDING_FENCE,
  HANDOFF,
  HANDOFF_ANNOUNCEMENT,
  HANDOFF_PROGRESS,
  REMOVAL_TAIL,
  FEED_REMOVAL,
  REMOVAL_INDEX,
  PURGE_HEAD,
  UNERASED_PURGE,
  SEGMENT,
  SEGMENT_HEAD,
  EXPORT_HEAD,
  EXPORT_BLOCK,
  EXPORT_PURGE,
  BACKUP_REPORT,
  RESTORE_END,
  DEVICE_DIRECTORY,
  REVOKED_DEVICE,
  PENDING_FOLD,
  INBOX_FRAGMENT,
  SUSPENDED_USER,
  OLD_DISKS,
  CLOCK_HEAD,
  CLOCK_GAP,
  UNCHECKED_PEERS,
  FINGERPRINT_HEAD,
  FINGERPRINT_PAGE;

  /** Returns a writer that holds the prefix of this table's keys. */
  public ByteWriter startKey() {
    ByteWriter key = new ByteWriter(32);
    return (this == SEGMENT ? key.writeByte(Store.SHORT_LIVED_PREFIX) : key).writeEnum(this);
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
