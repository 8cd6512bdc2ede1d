package io.epochsync.server.json;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.Frame;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON text of record data, which is encoded in parts and taken in smaller chunks.
 *
 * <p>Between two chunks the part is only weakly reachable, so a stalled reader retains no text.
 * Encoding is deterministic, so a part that was collected is encoded again. One thread at a time
 * may use this object.
 */
public final class GatedJson {
  private static final int MAX_SMALL_PAGE_BYTES = 1 << 10;
  private static final int TARGET_PART_BYTES = 256 << 10;

  private final GatedResponse response;
  private final EventCache cache;
  private Position partStart = new Position(0, false);
  private int takenBytes;
  private WeakReference<@Nullable Part> currentPart = new WeakReference<>(null);
  private boolean isComplete;

  /** A frame of a page, and whether any event precedes it. */
  private record Position(int frameIndex, boolean followsEvent) {}

  /** The text of a part that has not been taken. */
  public static final class Part {
    private final Deque<ByteBuffer> buffers = new ArrayDeque<>();
    private @Nullable Position nextStart;

    private Deque<ByteBuffer> takeBytes(int maxBytes) {
      Deque<ByteBuffer> taken = new ArrayDeque<>();
      int remainingBytes = maxBytes;
      while (remainingBytes > 0 && !buffers.isEmpty()) {
        ByteBuffer first = buffers.remove();
        if (first.remaining() > remainingBytes) {
          int splitIndex = first.position() + remainingBytes;
          buffers.addFirst(first.duplicate().position(splitIndex));
          first.limit(splitIndex);
        }
        remainingBytes -= first.remaining();
        taken.add(first);
      }
      return taken;
    }
  }

  public GatedJson(GatedResponse response, EventCache cache) {
    this.response = response;
    this.cache = cache;
  }

  /** Returns whether encoding costs less than a handoff to another thread. */
  public boolean isSmall() {
    return response instanceof GatedResponse.Frames page
        && page.frames().stream().mapToLong(Frame::getByteCount).sum() <= MAX_SMALL_PAGE_BYTES;
  }

  /** Returns whether the last chunk has been taken. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the part of the next chunk, or null if that needs {@link #encodePart}. */
  public @Nullable Part findPart() {
    return currentPart.get();
  }

  /** Encodes the part of the next chunk. */
  public Part encodePart() {
    Part part = new Part();
    switch (response) {
      case GatedResponse.Frames page -> encodeFrames(page.frames(), part);
      case GatedResponse.Patient patient ->
          part.buffers.add(ByteBuffer.wrap(Documents.encodePatient(patient)));
      case GatedResponse.HeldWrite heldWrite ->
          part.buffers.add(ByteBuffer.wrap(HeldDocuments.encodeWrite(heldWrite)));
    }
    part.takeBytes(takenBytes);
    currentPart = new WeakReference<>(part);
    return part;
  }

  /** Returns the next 1 to {@code maxBytes} bytes of the text. They must not be modified. */
  public Deque<ByteBuffer> takeChunk(Part part, int maxBytes) {
    Deque<ByteBuffer> chunk = part.takeBytes(maxBytes);
    if (!part.buffers.isEmpty()) {
      takenBytes += maxBytes;
    } else if (part.nextStart == null) {
      isComplete = true;
    } else {
      partStart = part.nextStart;
      takenBytes = 0;
      currentPart.clear();
    }
    return chunk;
  }

  private void encodeFrames(List<Frame> frames, Part part) {
    int index = partStart.frameIndex;
    boolean followsEvent = partStart.followsEvent;
    if (index == 0) {
      part.buffers.add(ByteBuffer.wrap(EventWriter.encodePageStart()));
    }
    for (long byteCount = 0; index < frames.size() - 1 && byteCount < TARGET_PART_BYTES; index++) {
      ByteBuffer events = cache.getEvents(frames.get(index));
      if (events.hasRemaining()) {
        // The page's first event has no comma before it.
        part.buffers.add(events.position(events.position() + (followsEvent ? 0 : 1)));
        byteCount += events.remaining();
        followsEvent = true;
      }
    }
    if (index == frames.size() - 1) {
      part.buffers.add(ByteBuffer.wrap(EventWriter.encodePageEnd(frames.get(index))));
    } else {
      part.nextStart = new Position(index, followsEvent);
    }
  }
}
