package io.epochsync.core.patient;

import io.epochsync.core.store.AppendLog;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The recent journal entries and feed changes of one team, in one {@link AppendLog} of {@link
 * SegmentRecord}s. A checkpoint stores only the new records.
 *
 * <p>A <em>flush</em> moves the entries to their patients' rows, and writes those patients' roster
 * pages. Until then these pages stay in memory, and a restart derives what their rows lack from the
 * records. A record is dropped once it is flushed and the feed's tail no longer has it. Owned by
 * the state thread.
 */
public final class TeamSegment {
  /** Bounds the chain of a patient, and the duration of a flush. */
  private static final int MAX_UNFLUSHED_BYTES = 8 << 20;

  /** Records that are not changes can make a short tail retain this much. */
  private static final int MAX_TAIL_BYTES = 1 << 20;

  final String team;
  private final TeamSegments owner;
  private final AppendLog log;
  private @Nullable FeedTail tail;
  private List<PatientCopy> bufferingCopies = new ArrayList<>();
  private long flushedPosition;

  /** The memory that loads or folds of long chains need. */
  private long decodedBytes;

  private long chargedBytes;
  private boolean isDirty;
  private boolean isFlushDue;

  /** The open block of the team's feed, whose changes are records of the segment. */
  public interface FeedTail {
    /** Adds the change at {@code position}, unless a sealed block has {@code offset}. */
    void addChange(long offset, long position, int rowBytes, long committedAtMillis);

    /** Returns the position of the first change, or {@link Long#MAX_VALUE} if there is none. */
    long getFirstPosition();

    /** Returns the memory that the tail needs besides its records. */
    long getIndexBytes();

    /** Makes the next checkpoint store the changes as a block. */
    void sealTail();
  }

  TeamSegment(TeamSegments owner, String team) {
    this.owner = owner;
    this.team = team;
    log = new AppendLog(position -> Table.SEGMENT.createKey(team, position));
  }

  public void setTail(FeedTail feedTail) {
    tail = feedTail;
  }

  public AppendLog.View getRecords() {
    return log.getView();
  }

  /** Makes the next checkpoint drop every record that the segment has now. */
  public void sealSegment() {
    getTail().sealTail();
    requestFlush();
  }

  /** Appends a change of a released store's tail, which its patient's rows already have. */
  public void appendMigratedChange(Event.Change change) {
    appendChange(
        0,
        PatientContent.NO_ID,
        JournalEntry.ofMirrored(change.version(), change.operations()),
        change);
    markDirty();
    updateCharge();
  }

  long getMemoryBytes() {
    return chargedBytes;
  }

  /**
   * Makes the next checkpoint flush the segment, and seal a large tail. A short tail can retain a
   * large slab of flushed records, so it is sealed too if there is nothing to flush.
   */
  void releaseMemory() {
    if (!hasUnflushedRecords() || countTailBytes() + getTail().getIndexBytes() > chargedBytes / 4) {
      getTail().sealTail();
    }
    requestFlush();
  }

  void requestFlush() {
    isFlushDue = true;
    markDirty();
  }

  boolean hasUnflushedRecords() {
    return flushedPosition < log.getEndPosition();
  }

  /**
   * Appends {@code entry} of {@code copy}, together with {@code change} if it has one. Returns its
   * position.
   */
  long appendEntry(PatientCopy copy, JournalEntry entry, Event.@Nullable Change change) {
    long position = log.getEndPosition();
    long link = copy.content.computeLink(position);
    if (change == null) {
      ByteWriter record = owner.acquireScratch();
      SegmentRecord.writeEntry(link, copy.content.getId(), entry, copy.getPatient(), record);
      appendScratch(record);
    } else {
      appendChange(link, copy.content.getId(), entry, change);
    }
    linkEntry(copy, entry, position);
    markDirty();
    updateCharge();
    return position;
  }

  /**
   * Appends {@code change} of {@code copy}, which takes the feed's {@code offset}. Returns its
   * position.
   */
  long appendChange(PatientCopy copy, EncodedChange change, long offset) {
    ByteWriter record = owner.acquireScratch();
    long link = copy.content.computeLink(log.getEndPosition());
    int rowBytes = SegmentRecord.writeChange(link, copy.content.getId(), change, offset, record);
    long position = appendScratch(record);
    getTail().addChange(offset, position, rowBytes, change.committedAtMillis);
    listCopy(copy);
    chargeEntry(copy.content.linkEntry(change, position), position);
    markDirty();
    updateCharge();
    return position;
  }

  void restoreFlushedPosition(long position) {
    flushedPosition = position;
    log.restoreEndPosition(position);
  }

  /** Restores the next stored row. {@code copies} returns the team's copy of a patient, or null. */
  void restoreRow(long rowPosition, byte[] row, Function<String, @Nullable PatientCopy> copies) {
    log.restoreRow(
        rowPosition,
        row,
        (reader, position) -> {
          SegmentRecord.readLink(reader);
          SegmentRecord record = SegmentRecord.read(reader);
          PatientCopy copy =
              position < flushedPosition || record.contentId() == PatientContent.NO_ID
                  ? null
                  : copies.apply(record.patient());
          // Otherwise the content has been deleted, or a handoff has stored its entries.
          if (copy != null && copy.content.getId() == record.contentId()) {
            copy.restoreEntry(record);
            linkEntry(copy, record.entry(), position);
          }
          if (record.offset() != SegmentRecord.NO_OFFSET) {
            getTail()
                .addChange(
                    record.offset(), position, record.rowBytes(), record.committedAtMillis());
          }
        });
    updateCharge();
  }

  /** Marks the copies that the next checkpoint must flush, before it captures their pages. */
  void prepareCheckpoint() {
    if (isFlushDue) {
      bufferingCopies.forEach(PatientCopy::requestFlush);
      bufferingCopies = new ArrayList<>();
      if (countTailBytes() > MAX_TAIL_BYTES) {
        getTail().sealTail();
      }
    }
  }

  /** Call it after {@code checkpoint} has captured the copies and the feed. */
  void captureRows(Checkpoint checkpoint) {
    if (isFlushDue && hasUnflushedRecords()) {
      flushedPosition = log.getEndPosition();
      decodedBytes = 0;
      checkpoint.putRow(
          Table.SEGMENT_HEAD.createKey(team),
          TeamSegments.HEAD_CODEC,
          new TeamSegments.Head(team, flushedPosition));
    }
    isDirty = false;
    isFlushDue = false;
    log.captureRows(checkpoint, Math.min(flushedPosition, getTail().getFirstPosition()));
    updateCharge();
  }

  private void appendChange(long link, long contentId, JournalEntry entry, Event.Change change) {
    ByteWriter record = owner.acquireScratch();
    int rowBytes = SegmentRecord.writeChange(link, contentId, entry, change, record);
    getTail()
        .addChange(change.offset(), appendScratch(record), rowBytes, change.committedAtMillis());
  }

  /** Appends and releases the scratch writer {@code record}, and returns its position. */
  private long appendScratch(ByteWriter record) {
    long position = log.appendRecord(record);
    owner.releaseScratch();
    return position;
  }

  private void linkEntry(PatientCopy copy, JournalEntry entry, long position) {
    listCopy(copy);
    chargeEntry(copy.content.linkEntry(entry, position), position);
  }

  private void listCopy(PatientCopy copy) {
    if (!copy.content.hasBufferedEntries()) {
      bufferingCopies.add(copy);
      copy.markDeferred();
    }
  }

  private void chargeEntry(long entryDecodedBytes, long position) {
    decodedBytes += entryDecodedBytes;
    if (decodedBytes > 0 || position - flushedPosition > MAX_UNFLUSHED_BYTES) {
      requestFlush();
    }
  }

  private long countTailBytes() {
    return Math.max(0, log.getEndPosition() - getTail().getFirstPosition());
  }

  private void markDirty() {
    if (!isDirty) {
      isDirty = true;
      owner.addDirtySegment(this);
    }
  }

  private void updateCharge() {
    long byteCount = log.getMemoryBytes() + getTail().getIndexBytes() + decodedBytes;
    if (byteCount != chargedBytes) {
      owner.addMemoryBytes(byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
  }

  private FeedTail getTail() {
    return Objects.requireNonNull(tail);
  }
}
