package io.epochsync.protocol;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Builds one block from changes in ascending order of offset. Its buffers take several megabytes
 * for a span, so all threads share a pool of idle instances. Not thread-safe.
 */
final class BlockWriter {
  private static final Deque<BlockWriter> IDLE_WRITERS = new ConcurrentLinkedDeque<>();
  private static final ScratchArray SOURCE_COLUMNS = new ScratchArray();
  private static final ScratchArray PAYLOAD = new ScratchArray();
  private static final int MAX_RETAINED_BYTES = 16 << 20;

  final BlockContent content = new BlockContent();

  private final BlockContent source = new BlockContent();
  private final ColumnWriter columns = new ColumnWriter();

  /** The share of the {@link ScratchBudget} that this writer has while it is idle. */
  private long reservedBytes;

  private BlockWriter() {}

  /** Returns a writer with no changes. One that is not finished or released is garbage. */
  static BlockWriter acquireWriter() {
    BlockWriter writer = IDLE_WRITERS.pollFirst();
    if (writer == null) {
      return new BlockWriter();
    }
    ScratchBudget.PROCESS.release(writer.reservedBytes);
    writer.content.clear();
    return writer;
  }

  /** Adds what {@code filter} keeps of {@code change}, and returns whether that differs. */
  boolean addFilteredChange(Event.Change change, ChangeBlock.Filter filter) {
    Event.Change filtered = filter.filterChange(change);
    if (filtered != null) {
      content.addChange(filtered);
    }
    return !change.equals(filtered);
  }

  /**
   * Adds what {@code filter} keeps of the changes of {@code payload} in a range of offsets. Returns
   * false only if they encode to {@code payload} again.
   */
  boolean addBlock(byte[] payload, long fromOffset, long toOffset, ChangeBlock.Filter filter) {
    if (LegacyBlockReader.canRead(payload)) {
      for (Event.Change change :
          ChangeBlock.filterChanges(ChangeBlock.decode(payload, fromOffset), filter)) {
        if (change.offset() < toOffset) {
          content.addChange(change);
        }
      }
      return true;
    }
    ChangeRows rows = ChangeRows.findRows(payload);
    if (rows != null) {
      rows.addTo(this, fromOffset, toOffset, filter);
      return true;
    }
    BlockReader.readBlock(payload, SOURCE_COLUMNS::acquireArray, source);
    content.importSymbols(source);
    BlockCursor cursor = new BlockCursor(source);
    boolean[] isAffected = new boolean[source.patients.table.getIdLimit()];
    for (int id = 1; id < isAffected.length && filter.affectsAnyPatient(); id++) {
      isAffected[id] = filter.affectsPatient(cursor.decodePatient(id));
    }
    cursor.skipTo(source.findChange(fromOffset));
    int endChange = source.findChange(toOffset);
    boolean isModified = endChange - cursor.change < source.changeCount;
    int[] patients = source.patients.ids.values;
    for (int index = cursor.change; index < endChange; index++) {
      if (isAffected[patients[index]]) {
        content.addRange(cursor, index);
        if (filter.dropsAffectedChanges()) {
          cursor.skipTo(index + 1);
          isModified = true;
        } else {
          isModified |= addFilteredChange(cursor.readChange(), filter);
        }
      }
    }
    content.addRange(cursor, endChange);
    return isModified;
  }

  /** Returns the payload, and releases this writer. */
  byte[] finishBlock() {
    if (content.changeCount > ChangeBlock.MAX_CHANGE_COUNT) {
      throw new IllegalArgumentException(
          "block has "
              + content.changeCount
              + " changes, expected at most "
              + ChangeBlock.MAX_CHANGE_COUNT);
    }
    columns.clear();
    ByteWriter gaps = columns.startColumn();
    content.operationCounts.writeVarints(columns.startColumn());
    content.headers.writeVarints(columns.startColumn());
    content.tags.writeVarints(columns.startColumn());
    writeScalars(gaps, columns.startColumn(), columns.startColumn());
    applyPredictions();
    content.patients.writeColumns(columns);
    content.users.writeColumns(columns);
    content.records.writeColumns(columns);
    content.fields.writeColumns(columns);
    content.values.writeColumns(columns);
    ByteWriter payload = PAYLOAD.acquireWriter(columns.getMaxRawBytes());
    columns.writeSection(
        payload.writeByte(ChangeBlock.FORMAT_VERSION).writeVarint(content.changeCount));
    releaseWriter();
    return payload.toByteArray();
  }

  /** Ends the caller's use of this writer, and keeps it for reuse if its buffers fit the budget. */
  void releaseWriter() {
    reservedBytes =
        content.countRetainedBytes() + source.countRetainedBytes() + columns.countRetainedBytes();
    if (reservedBytes <= MAX_RETAINED_BYTES && ScratchBudget.PROCESS.tryReserve(reservedBytes)) {
      IDLE_WRITERS.addFirst(this);
    }
  }

  private void writeScalars(ByteWriter gaps, ByteWriter commitTimes, ByteWriter firstVersions) {
    long[] nextVersions = new long[content.patients.table.getIdLimit()];
    boolean[] hasVersion = new boolean[nextVersions.length];
    int[] patients = content.patients.ids.values;
    long nextOffset = 0;
    long previousCommitMillis = 0;
    for (int index = 0; index < content.changeCount; index++) {
      int patient = patients[index];
      long version = content.versions[index];
      if (!hasVersion[patient]) {
        hasVersion[patient] = true;
        nextVersions[patient] = version;
        firstVersions.writeVarint(version);
      }
      gaps.writeVarint(content.offsets[index] - nextOffset)
          .writeSignedVarint(version - nextVersions[patient]);
      commitTimes.writeSignedVarint(content.commitTimes[index] - previousCommitMillis);
      nextVersions[patient] = version + 1;
      nextOffset = content.offsets[index] + 1;
      previousCommitMillis = content.commitTimes[index];
    }
  }

  /** Marks each user and record that equals the previous one of the same patient. */
  private void applyPredictions() {
    int[] lastUsers = new int[content.patients.table.getIdLimit()];
    int[] lastRecords = new int[lastUsers.length];
    int[] patients = content.patients.ids.values;
    int[] users = content.users.ids.values;
    int[] records = content.records.ids.values;
    int[] operationCounts = content.operationCounts.values;
    int previousUser = SymbolSequence.PREDICTED;
    for (int index = 0, operation = 0; index < content.changeCount; index++) {
      int patient = patients[index];
      int user = users[index];
      // A run of one user compresses better if it is not interrupted.
      if (user != previousUser) {
        users[index] = maskPrediction(user, lastUsers[patient]);
      }
      lastUsers[patient] = user;
      previousUser = user;
      for (int end = operation + operationCounts[index]; operation < end; operation++) {
        int record = records[operation];
        records[operation] = maskPrediction(record, lastRecords[patient]);
        lastRecords[patient] = record;
      }
    }
  }

  private static int maskPrediction(int id, int predictedId) {
    return id & (-(id ^ predictedId) >> 31);
  }
}
