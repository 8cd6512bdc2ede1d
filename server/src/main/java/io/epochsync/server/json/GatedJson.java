package io.epochsync.server.json;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Operations;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON text of record data, which is encoded in parts and taken in smaller chunks.
 *
 * <p>A part is kept until its last chunk is taken; the send gate has reserved its memory. One
 * thread at a time may use this object.
 */
public final class GatedJson {
  private static final int MAX_SMALL_PAGE_BYTES = 1 << 10;
  private static final int TARGET_PART_BYTES = 256 << 10;

  private final GatedResponse response;
  private final EventCache cache;

  /** The text that is encoded and not taken. */
  private final Deque<ByteBuffer> buffers = new ArrayDeque<>();

  private @Nullable Iterator<byte[]> reviewParts;
  private int nextFrameIndex;
  private int nextChunkIndex;
  private boolean hasEncodedEvent;
  private boolean hasEncodedEnd;

  public GatedJson(GatedResponse response, EventCache cache) {
    this.response = response;
    this.cache = cache;
  }

  /** Returns whether encoding costs less than a handoff to another thread. */
  public boolean isSmall() {
    return response instanceof GatedResponse.Frames page
        && page.frames().stream().mapToLong(PageFrame::getByteCount).sum() <= MAX_SMALL_PAGE_BYTES;
  }

  /** Returns whether the last chunk has been taken. */
  public boolean isComplete() {
    return hasEncodedEnd && buffers.isEmpty();
  }

  /** Returns whether the next chunk is available without {@link #encodePart}. */
  public boolean hasEncodedText() {
    return !buffers.isEmpty();
  }

  /** Encodes the next part. */
  public void encodePart() {
    switch (response) {
      case GatedResponse.Frames page -> encodeFrames(page.frames());
      case GatedResponse.Document document -> addEnd(document.body());
      case GatedResponse.Patient patient -> encodeRecords(patient);
      case GatedResponse.HeldWrite heldWrite -> encodeReview(heldWrite);
    }
  }

  /** Returns the next 1 to {@code maxBytes} bytes of the text. They must not be modified. */
  public Deque<ByteBuffer> takeChunk(int maxBytes) {
    Deque<ByteBuffer> chunk = new ArrayDeque<>();
    int remainingBytes = maxBytes;
    while (remainingBytes > 0 && !buffers.isEmpty()) {
      ByteBuffer first = buffers.remove();
      if (first.remaining() > remainingBytes) {
        int splitIndex = first.position() + remainingBytes;
        buffers.addFirst(first.duplicate().position(splitIndex));
        first.limit(splitIndex);
      }
      remainingBytes -= first.remaining();
      chunk.add(first);
    }
    return chunk;
  }

  private void encodeFrames(List<PageFrame> frames) {
    if (nextFrameIndex == 0) {
      buffers.add(ByteBuffer.wrap(EventWriter.encodePageStart()));
    }
    long byteCount = 0;
    while (nextFrameIndex < frames.size() - 1 && byteCount < TARGET_PART_BYTES) {
      ByteBuffer events = cache.getEvents(frames.get(nextFrameIndex++));
      if (events.hasRemaining()) {
        // The page's first event has no comma before it.
        buffers.add(events.position(events.position() + (hasEncodedEvent ? 0 : 1)));
        byteCount += events.remaining();
        hasEncodedEvent = true;
      }
    }
    if (nextFrameIndex == frames.size() - 1) {
      addEnd(EventWriter.encodePageEnd(frames.getLast().toFrame()));
    }
  }

  private void encodeRecords(GatedResponse.Patient patient) {
    buffers.add(
        ByteBuffer.wrap(
            nextChunkIndex == 0 ? Documents.encodePatientStart(patient) : new byte[] {','}));
    Operations records = patient.records().get(nextChunkIndex++);
    JsonOutput output = new JsonOutput(records.getByteCount() * 5 / 4 + 64);
    EventWriter.writeRecordElements(output, records);
    if (nextChunkIndex == patient.records().size()) {
      addEnd(output.writeSymbol(']').writeSymbol('}').toByteArray());
    } else {
      buffers.add(ByteBuffer.wrap(output.toByteArray()));
    }
  }

  private void encodeReview(GatedResponse.HeldWrite heldWrite) {
    reviewParts = reviewParts == null ? HeldDocuments.encodeWrite(heldWrite) : reviewParts;
    ByteWriter text = new ByteWriter();
    while (text.size() < TARGET_PART_BYTES && reviewParts.hasNext()) {
      text.writeRaw(reviewParts.next());
    }
    buffers.add(ByteBuffer.wrap(text.getArray(), 0, text.size()));
    hasEncodedEnd = !reviewParts.hasNext();
  }

  private void addEnd(byte[] text) {
    buffers.add(ByteBuffer.wrap(text));
    hasEncodedEnd = true;
  }
}
