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
import org.jspecify.annotations.Nullable;

/** Assembles whole pages from one response's binary stream. Not thread-safe. */
public final class PageReader {
  /** A page exceeds its target size by at most one frame. The rest is a margin. */
  static final int MAX_PAGE_BYTES = 2 * Limits.MAX_PAGE_BYTES + Limits.MAX_FRAME_BYTES;

  private final FrameReader frameReader = new FrameReader();
  private List<Event> events = new ArrayList<>();
  private int pageByteCount;

  /**
   * Consumes {@code input} until a page is complete and returns it, or null if input ends first.
   */
  public @Nullable Page readPage(ByteBuffer input) {
    for (Frame frame = frameReader.readFrame(input);
        frame != null;
        frame = frameReader.readFrame(input)) {
      if (frame.type() == Frame.Type.PAGE_END) {
        Page page = FrameCodec.decodePageEnd(frame, events);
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
