package io.epochsync.server.json;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Shares the JSON text of a frame between its readers. Thread-safe.
 *
 * <p>The key is the identity of the immutable payload. A removal replaces the payloads that it
 * affects, so the cache needs no invalidation and can never add data to a page.
 */
public final class EventCache {
  /** Smaller payloads are rarely read twice, and cost little to transcode. */
  private static final int MIN_PAYLOAD_BYTES = 256;

  /** Bounds how long the text of purged data stays in memory. */
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  private final Cache<Payload, EncodedEvents> texts;

  /**
   * All events of a payload, each preceded by a comma.
   *
   * @param offsets the feed offset of each event, or 0 if it is not a change
   * @param starts the index in {@code text} of each event, and then the end of the last one
   */
  private record EncodedEvents(byte[] text, long[] offsets, int[] starts) {
    ByteBuffer sliceFrom(long fromOffset) {
      int match = fromOffset == 0 ? 0 : Arrays.binarySearch(offsets, fromOffset);
      return ByteBuffer.wrap(text)
          .limit(starts[offsets.length])
          .position(starts[match < 0 ? -match - 1 : match]);
    }
  }

  public EventCache(long capacityBytes) {
    texts =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .weakKeys()
            .expireAfterWrite(LIFETIME)
            .maximumWeight(capacityBytes)
            .weigher(
                (Payload _, EncodedEvents events) ->
                    events.text.length + events.offsets.length * (Long.BYTES + Integer.BYTES))
            .build();
  }

  public long getUsedBytes() {
    return texts.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /**
   * Returns the events of {@code frame}, each preceded by a comma. The bytes must not be modified.
   */
  ByteBuffer getEvents(PageFrame frame) {
    EncodedEvents events =
        frame.type() == Frame.Type.NOTICES || frame.payload().getLength() < MIN_PAYLOAD_BYTES
            ? encodeEvents(frame)
            : texts.get(frame.payload(), _ -> encodeEvents(frame));
    return events.sliceFrom(frame.fromOffset());
  }

  private static EncodedEvents encodeEvents(PageFrame shared) {
    Frame frame = new Frame(shared.type(), 0, shared.payload().toArray());
    List<? extends Event> events = FrameCodec.decodeEvents(frame);
    JsonOutput output = new JsonOutput(EventWriter.estimateBytes(frame));
    long[] offsets = new long[events.size()];
    int[] starts = new int[events.size() + 1];
    for (int index = 0; index < offsets.length; index++) {
      EventWriter.writeEvent(output.writeSymbol(',').writeSymbol('{'), events.get(index));
      offsets[index] = events.get(index) instanceof Event.Change change ? change.offset() : 0;
      starts[index + 1] = output.writeSymbol('}').size();
    }
    return new EncodedEvents(output.toByteArray(), offsets, starts);
  }
}
