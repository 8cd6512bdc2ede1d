package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.RecordContent;
import io.epochsync.protocol.ScratchArray;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded records of a {@link RecordPage}, in ID order. The encoding is their histories, and
 * then a compressed section that creates the live ones. Readers get that section as it is stored,
 * so it must hold nothing else, and have the encoding of a {@code STATE} frame. Not thread-safe.
 */
final class RecordRange {
  private static final ScratchArray SECTION = new ScratchArray();
  private static final ScratchArray OUTPUT = new ScratchArray();

  final NavigableMap<String, RecordState> records = new TreeMap<>();

  /** The size of the live records. */
  long byteCount;

  /** The largest size that any record has had in this range. */
  int largestRecordBytes;

  /** Consecutive writes mostly change the same record. */
  private @Nullable RecordState lastRecord;

  static RecordRange decode(ByteReader input, PatientImage.Scope scope) {
    RecordRange range = new RecordRange();
    int historyBytes = input.readCount();
    ByteReader histories = new ByteReader(input.getArray(), input.skip(historyBytes), historyBytes);
    for (CompactReader reader = new CompactReader(histories);
        scope.hasLedger() && histories.hasRemaining(); ) {
      RecordState record = RecordState.readHistory(reader);
      range.records.put(record.id, record);
    }
    if (scope.hasValues()) {
      range.addCreations(
          Operations.read(
              Compression.readSection(input, Integer.MAX_VALUE, SECTION::acquireArray)));
    }
    return range;
  }

  /** Moves {@code input}, an encoded range, to its section. */
  static ByteReader skipHistories(ByteReader input) {
    input.skip(input.readCount());
    return input;
  }

  static byte[] encode(Collection<RecordState> records) {
    Operations creations = encodeCreations(records);
    int capacity = creations.getByteCount() + 1024;
    ByteWriter section = SECTION.acquireWriter(64 * records.size());
    CompactWriter histories = new CompactWriter(section);
    records.forEach(record -> record.writeHistory(histories));
    ByteWriter output =
        OUTPUT.acquireWriter(capacity).writeVarint(section.size()).writeRaw(section);
    Compression.writeSection(creations, output);
    return output.toByteArray();
  }

  /** Returns a {@code CREATE} operation for each live one of {@code records}. */
  static Operations encodeCreations(Collection<RecordState> records) {
    List<RecordContent> contents = new ArrayList<>(records.size());
    for (RecordState record : records) {
      if (record.content != null) {
        contents.add(record.content);
      }
    }
    return RecordContent.encodeCreations(contents);
  }

  RecordState getOrCreateRecord(String id) {
    if (lastRecord == null || !lastRecord.id.equals(id)) {
      lastRecord = records.computeIfAbsent(id, RecordState::new);
    }
    return lastRecord;
  }

  /** Adds the content of {@code creations}, which names each record and field once. */
  void addCreations(Operations creations) {
    for (RecordContent content : RecordContent.splitCreations(creations)) {
      RecordState record = getOrCreateRecord(content.getRecord());
      record.status = RecordStatus.LIVE;
      record.content = content;
      addBytes(record);
    }
  }

  /** Applies {@code entry}. With null {@code hashes}, it leaves no history and no tombstone. */
  void applyEntry(JournalEntry entry, @Nullable Hashes hashes) {
    if (entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      RecordState record = startChange(entry.key());
      record.purge();
      finishChange(record, hashes != null);
    }
    for (OperationScanner scanner = entry.operations().scan(); scanner.nextOperation(); ) {
      RecordState record = startChange(scanner.getRecord());
      record.applyOperation(entry, scanner, hashes);
      finishChange(record, hashes != null);
    }
  }

  private RecordState startChange(String id) {
    RecordState record = getOrCreateRecord(id);
    byteCount -= record.getByteCount();
    return record;
  }

  private void finishChange(RecordState record, boolean keepsTombstone) {
    addBytes(record);
    if (record.content == null && !keepsTombstone) {
      records.remove(record.id);
      lastRecord = null;
    }
  }

  private void addBytes(RecordState record) {
    byteCount += record.getByteCount();
    largestRecordBytes = Math.max(largestRecordBytes, record.getByteCount());
  }
}
