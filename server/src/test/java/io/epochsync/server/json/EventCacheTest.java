package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventCacheTest {
  @Test
  void readersOfOneBlockEachGetTheChangesFromTheirOffset() throws IOException {
    Random random = new Random(1);
    // The odd offsets are missing, as after a removal.
    List<Event.Change> changes =
        LongStream.range(0, 100)
            .mapToObj(
                index ->
                    new Event.Change(
                        "p",
                        index,
                        "nurse",
                        1_799_999_990_007L + 333 * index,
                        Operations.of(Operation.update("r", Field.of("f", "" + random.nextLong()))),
                        2 * index))
            .toList();
    Payload payload = Payload.wrap(ChangeBlock.encode(changes)).copyInto(new NativeMemory(1 << 20));
    EventCache cache = new EventCache(1 << 20);
    byte[] sharedText = cache.getEvents(new PageFrame(Frame.Type.CHANGES, 150, payload)).array();
    for (long fromOffset : new long[] {0, 1, 2, 77, 198, 199, 500}) {
      ByteBuffer text = cache.getEvents(new PageFrame(Frame.Type.CHANGES, fromOffset, payload));
      assertThat(text.array()).isSameAs(sharedText);
      JsonNode events =
          new JsonMapper().readTree("[null" + StandardCharsets.UTF_8.decode(text) + "]");
      assertThat(events.findValuesAsText("committedAt"))
          .isEqualTo(
              changes.stream()
                  .filter(change -> change.offset() >= fromOffset)
                  .map(change -> Documents.formatTime(change.committedAtMillis()))
                  .toList());
    }
  }
}
