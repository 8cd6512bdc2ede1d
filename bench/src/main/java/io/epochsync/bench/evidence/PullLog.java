package io.epochsync.bench.evidence;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Page;

/**
 * Everything that one tablet requested and received for one team, in about 10 bytes a page plus 3 a
 * frame. One thread appends at a time.
 */
public final class PullLog {
  /** The cursor slice of a tablet that starts without a cursor. */
  public static final int NO_CURSOR = -1;

  /** Receives a log's entries in order. Times are in microseconds. */
  public interface Visitor {
    void visitRequest(long sentMicros);

    void visitFrame(int frameId, long fromOffset);

    void visitPageEnd(long receivedMicros, boolean hasCursor, boolean hasMore);

    /** The request was answered with status 403. */
    void visitForbidden(long receivedMicros);
  }

  /** A finished log. Frame IDs refer to the catalog of the process that recorded it. */
  public record Recorded(int tablet, int cursorSlice, byte[] entries) {
    public void replayEntries(Visitor visitor) {
      ByteReader reader = new ByteReader(entries);
      long time = 0;
      while (reader.hasRemaining()) {
        long header = reader.readVarint();
        long value = header >>> TAG_BITS;
        int tag = (int) header & (1 << TAG_BITS) - 1;
        switch (tag) {
          case FRAME -> visitor.visitFrame((int) value, 0);
          case FRAME_WITH_OFFSET -> visitor.visitFrame((int) value, reader.readVarint());
          case REQUEST -> visitor.visitRequest(time += value);
          case FORBIDDEN -> visitor.visitForbidden(time += value);
          default ->
              visitor.visitPageEnd(time += value, (tag & HAS_CURSOR) != 0, (tag & HAS_MORE) != 0);
        }
      }
    }
  }

  private static final int TAG_BITS = 3;
  private static final int FRAME = 0;
  private static final int FRAME_WITH_OFFSET = 1;
  private static final int REQUEST = 2;
  private static final int FORBIDDEN = 3;
  private static final int PAGE_END = 4;
  private static final int HAS_CURSOR = 1;
  private static final int HAS_MORE = 2;

  private final FrameCatalog catalog;
  private final int tablet;
  private final int team;
  private final int cursorSlice;
  private final ByteWriter entries = new ByteWriter();
  private long previousMicros;

  PullLog(FrameCatalog catalog, int tablet, int team, int cursorSlice) {
    this.catalog = catalog;
    this.tablet = tablet;
    this.team = team;
    this.cursorSlice = cursorSlice;
  }

  public void recordRequest(long sentMicros) {
    writeTimedEntry(REQUEST, sentMicros);
  }

  public void recordForbidden(long receivedMicros) {
    writeTimedEntry(FORBIDDEN, receivedMicros);
  }

  /** Records a frame other than {@code PAGE_END}. */
  public void recordFrame(Frame frame) {
    long header = (long) catalog.registerFrame(team, frame) << TAG_BITS;
    if (frame.fromOffset() == 0) {
      entries.writeVarint(header | FRAME);
    } else {
      entries.writeVarint(header | FRAME_WITH_OFFSET).writeVarint(frame.fromOffset());
    }
  }

  public void recordPageEnd(long receivedMicros, Page end) {
    writeTimedEntry(
        PAGE_END | (end.cursor() == null ? 0 : HAS_CURSOR) | (end.hasMore() ? HAS_MORE : 0),
        receivedMicros);
  }

  Recorded toRecorded() {
    return new Recorded(tablet, cursorSlice, entries.toByteArray());
  }

  private void writeTimedEntry(int tag, long micros) {
    entries.writeVarint((micros - previousMicros) << TAG_BITS | tag);
    previousMicros = micros;
  }
}
