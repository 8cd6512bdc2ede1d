package io.epochsync.server.json;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Encodes record data as JSON. A page is transcoded in parts, so that a slow reader retains only
 * one. One thread at a time may use it.
 */
public final class GatedJson {
  private static final int MAX_SMALL_PAGE_BYTES = 1 << 10;
  private static final int TARGET_PART_BYTES = 256 << 10;

  private final GatedResponse response;
  private final EventCache cache;
  private int nextFrameIndex;
  private boolean hasEvents;

  public GatedJson(GatedResponse response, EventCache cache) {
    this.cache = cache;
    this.response = response;
  }

  /** Returns whether encoding costs less than a handoff to another thread. */
  public boolean isSmall() {
    return response instanceof GatedResponse.Frames page
        && page.frames().stream().mapToLong(Frame::getByteCount).sum() <= MAX_SMALL_PAGE_BYTES;
  }

  /** Returns whether another part follows the one that was encoded last. */
  public boolean hasNextPart() {
    return response instanceof GatedResponse.Frames page && nextFrameIndex < page.frames().size();
  }

  /** Returns the buffers of the next part, which is never empty. */
  public Deque<ByteBuffer> encodeNextPart() {
    Deque<ByteBuffer> buffers = new ArrayDeque<>();
    switch (response) {
      case GatedResponse.Frames page -> encodeFrames(page.frames(), buffers);
      case GatedResponse.Patient patient ->
          buffers.add(ByteBuffer.wrap(Documents.encodePatient(patient)));
      case GatedResponse.HeldWrite heldWrite ->
          buffers.add(ByteBuffer.wrap(Documents.encodeHeldWrite(heldWrite)));
    }
    return buffers;
  }

  private void encodeFrames(List<Frame> frames, Deque<ByteBuffer> buffers) {
    if (nextFrameIndex == 0) {
      buffers.add(ByteBuffer.wrap(EventWriter.encodePageStart()));
    }
    long byteCount = 0;
    while (nextFrameIndex < frames.size() - 1 && byteCount < TARGET_PART_BYTES) {
      ByteBuffer events = cache.getEvents(frames.get(nextFrameIndex++));
      if (events.hasRemaining()) {
        // The page's first event has no comma before it.
        buffers.add(events.position(events.position() + (hasEvents ? 0 : 1)));
        byteCount += events.remaining();
        hasEvents = true;
      }
    }
    if (nextFrameIndex == frames.size() - 1) {
      buffers.add(ByteBuffer.wrap(EventWriter.encodePageEnd(frames.get(nextFrameIndex++))));
    }
  }
}
