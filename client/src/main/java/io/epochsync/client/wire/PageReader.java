package io.epochsync.client.wire;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.FrameReader;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles whole pages from one response's binary stream. Not thread-safe. */
public final class PageReader {
  /** A page exceeds its target size by at most one frame. The rest is a margin. */
  static final int MAX_PAGE_BYTES = 2 * Limits.MAX_PAGE_BYTES + Limits.MAX_FRAME_BYTES;

  private final FrameReader frameReader = new FrameReader();
  private List<Event> events = new ArrayList<>();
  private int pageByteCount;
  private long pageLeaseEndMillis = FrameCodec.NO_LEASE_END;
  private long runLeaseEndMillis = FrameCodec.NO_LEASE_END;

  /**
   * Consumes {@code input} and passes the pages that it completes to {@code consumer}. Consecutive
   * pages of a backlog that hold only data are merged, so that they share one transaction and
   * fsync.
   */
  public void readMergedPages(ByteBuffer input, Consumer<Page> consumer) {
    List<Page> run = new ArrayList<>();
    try {
      for (Page page = readPage(input); page != null; page = readPage(input)) {
        boolean hasOnlyData =
            page.events().stream()
                .allMatch(event -> event instanceof Event.Change || event instanceof Event.State);
        if (!hasOnlyData) {
          flushRun(run, consumer);
        }
        runLeaseEndMillis =
            run.isEmpty() ? pageLeaseEndMillis : Math.min(runLeaseEndMillis, pageLeaseEndMillis);
        run.add(page);
        if (!hasOnlyData || !page.hasMore()) {
          flushRun(run, consumer);
        }
      }
    } finally {
      // The pages before a malformed one are valid.
      flushRun(run, consumer);
    }
  }

  /**
   * Returns the earliest lease end of the pages that {@link #readMergedPages} is passing to its
   * consumer, counted from the request.
   */
  public long getLeaseEndMillis() {
    return runLeaseEndMillis;
  }

  /** Returns the received fraction of the incomplete page's frames that have begun. */
  public double getReceivedFraction() {
    double knownBytes = (double) pageByteCount + frameReader.getPayloadLength();
    return knownBytes == 0 ? 1 : (pageByteCount + frameReader.getReceivedLength()) / knownBytes;
  }

  private static void flushRun(List<Page> run, Consumer<Page> consumer) {
    if (!run.isEmpty()) {
      List<Event> mergedEvents = new ArrayList<>();
      run.forEach(page -> mergedEvents.addAll(page.events()));
      Page last = run.get(run.size() - 1);
      run.clear();
      consumer.accept(new Page(mergedEvents, last.cursor(), last.hasMore()));
    }
  }

  /**
   * Consumes {@code input} until a page is complete and returns it, or null if input ends first.
   */
  public @Nullable Page readPage(ByteBuffer input) {
    for (Frame frame = frameReader.readFrame(input);
        frame != null;
        frame = frameReader.readFrame(input)) {
      if (frame.type() == Frame.Type.PAGE_END) {
        Page page = FrameCodec.decodePageEnd(frame, events);
        pageLeaseEndMillis = FrameCodec.decodeLeaseEndMillis(frame);
        events = new ArrayList<>();
        pageByteCount = 0;
        return page;
      }
      pageByteCount += frame.getByteCount();
      if (pageByteCount > MAX_PAGE_BYTES) {
        throw new MalformedDataException("page exceeds " + MAX_PAGE_BYTES + " bytes");
      }
      events.addAll(FrameCodec.decodeEvents(frame));
    }
    return null;
  }
}
