package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import org.jspecify.annotations.Nullable;

/** What a copy knows of one record ID: its status, its fields and its history. Not thread-safe. */
public final class RecordState {
  private static final RecordStatus[] STATUSES = RecordStatus.values();
  private static final int HAS_HISTORY_FLAG = 4;
  private static final int OVERHEAD_BYTES = 48;
  private static final int STAMP_BYTES = 16;

  final String id;
  RecordStatus status = RecordStatus.MISSING;

  /** Null unless the record is live and its values are decoded. */
  @Nullable RecordContent content;

  /** Null in a mirror, and until the first write after an import. */
  @Nullable RecordHistory history;

  RecordState(String id) {
    this.id = id;
  }

  public @Nullable RecordContent getContent() {
    return content;
  }

  /** Returns the history, or an empty one. */
  public RecordHistory getHistory() {
    return history == null ? new RecordHistory() : history;
  }

  /** Reads what {@link #writeHistory} wrote. */
  static RecordState readHistory(CompactReader reader) {
    RecordState record = new RecordState(reader.input.readString());
    int header = reader.input.readByte();
    record.status = STATUSES[header & ~HAS_HISTORY_FLAG];
    record.history = (header & HAS_HISTORY_FLAG) == 0 ? null : RecordHistory.read(reader);
    return record;
  }

  /** Writes everything but the content. */
  void writeHistory(CompactWriter writer) {
    writer
        .output
        .writeString(id)
        .writeByte(status.ordinal() | (history == null ? 0 : HAS_HISTORY_FLAG));
    if (history != null) {
      history.write(writer);
    }
  }

  RecordHistory getOrCreateHistory() {
    history = history == null ? new RecordHistory() : history;
    return history;
  }

  int getByteCount() {
    return content == null ? 0 : content.getByteCount();
  }

  int getStampCount() {
    return history == null ? 0 : history.getFieldStampCount();
  }

  /** Returns the share of a page that the record takes. */
  int estimateBytes() {
    return OVERHEAD_BYTES + getByteCount() + STAMP_BYTES * getStampCount();
  }

  void purge() {
    status = RecordStatus.PURGED;
    content = null;
    history = null;
  }

  /**
   * Applies the operation of {@code entry} at which {@code scanner} stands, exactly as a client
   * does. Unless {@code hashes} is null, also records it in the history.
   */
  void applyOperation(JournalEntry entry, OperationScanner scanner, @Nullable Hashes hashes) {
    boolean wasLive = status == RecordStatus.LIVE;
    status = status.apply(scanner.getKind());
    if (status != RecordStatus.LIVE) {
      content = null;
    } else if (!wasLive) {
      content = new RecordContent(id);
    }
    if (hashes != null) {
      applyAndStampFields(entry, scanner, hashes, wasLive);
    }
    if (content != null) {
      while (scanner.nextField()) {
        content.applyField(scanner);
      }
      content.compactFields();
    }
  }

  private void applyAndStampFields(
      JournalEntry entry, OperationScanner scanner, Hashes hashes, boolean wasLive) {
    RecordHistory stamps = getOrCreateHistory();
    Operations operations = entry.operations();
    boolean hasCurrentRules = entry.timeMillis() != 0;
    boolean coversSetFields =
        hasCurrentRules && stamps.stampOperation(entry, scanner.getKind(), wasLive);
    long recordHash = HashedOperations.hashRecord(hashes, operations, scanner);
    while (scanner.nextField()) {
      boolean wasSet = content != null && content.applyField(scanner);
      if (!coversSetFields || scanner.isUnset()) {
        long fieldHash = HashedOperations.hashField(hashes, recordHash, operations, scanner);
        stamps.putFieldStamp(
            fieldHash,
            stamps.getFieldStamp(fieldHash, wasSet).applyEntry(entry),
            HashedOperations.hashValue(hashes, operations, scanner));
      }
    }
    if (hasCurrentRules) {
      stamps.limitFieldStamps();
    }
  }
}
