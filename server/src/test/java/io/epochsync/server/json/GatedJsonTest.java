package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatedJsonTest {
  @Test
  void textDoesNotDependOnChunkSizes() throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      frames.add(new Frame(Frame.Type.CHANGES, 0, ChangeBlock.encode(List.of())));
      Operations records =
          Operations.of(
              Operation.create(
                  "chart",
                  Field.of("readings", IntStream.range(index, 5000).boxed().toList().toString())));
      frames.add(FrameCodec.encodeState(new Event.State("p" + index, 1, true, true, 1, records)));
    }
    frames.add(FrameCodec.encodePageEnd("cursor", false));
    GatedResponse page =
        new GatedResponse.Frames(frames.stream().map(PageFrame::of).toList(), true);
    byte[] expected = encodeText(page, () -> Integer.MAX_VALUE);
    assertThat(new JsonMapper().readTree(expected).get("events")).hasSize(30);
    Random random = new Random(1);
    assertThat(encodeText(page, () -> 1 + random.nextInt(1 << random.nextInt(17))))
        .isEqualTo(expected);
  }

  private static byte[] encodeText(GatedResponse page, IntSupplier chunkBytes) {
    GatedJson json = new GatedJson(page, new EventCache(1 << 20));
    ByteWriter text = new ByteWriter();
    while (!json.isComplete()) {
      if (!json.hasEncodedText()) {
        json.encodePart();
      }
      for (ByteBuffer buffer : json.takeChunk(chunkBytes.getAsInt())) {
        text.writeRaw(buffer.array(), buffer.position(), buffer.remaining());
      }
    }
    return text.toByteArray();
  }
}
