package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonTokenizerTest {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();
  private static final byte[] SAMPLE =
      JsonOutput.compileFragment(
          " {'a':[0,-12.50e+3,1E-2,true,false,null,{},[]],\r\n\t'é':{'b' : '\\'\\\\\\/\\b\\f\\n\\r\\t\\u00e9\\uD83D\\ude00\\udc00','c':['ࠀ€퟿😀\uDBFF\uDFFF','']}} ");

  @Test
  void agreesWithJacksonOnCorruptedTexts() throws IOException {
    Random random = new Random(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 200_000; iteration++) {
      byte[] text =
          corruptText(random.nextBoolean() ? SAMPLE : corruptText(SAMPLE, random), random);
      JsonNode expected = parseWithJackson(text);
      assertThat(parseWithTokenizer(text))
          .as(() -> "text " + HexFormat.of().formatHex(text))
          .isEqualTo(expected);
      validCount += expected == null ? 0 : 1;
    }
    assertThat(validCount).isBetween(10_000, 190_000);
  }

  /** Inserts, replaces or deletes one byte. */
  private static byte[] corruptText(byte[] text, Random random) {
    int index = random.nextInt(text.length);
    ByteWriter writer = new ByteWriter().writeRaw(text, 0, index);
    if (random.nextInt(4) > 0) {
      writer.writeByte(random.nextBoolean() ? random.nextInt() : text[random.nextInt(text.length)]);
    }
    int resumeIndex = index + random.nextInt(2);
    return writer.writeRaw(text, resumeIndex, text.length - resumeIndex).toByteArray();
  }

  private static @Nullable JsonNode parseWithJackson(byte[] text) {
    try {
      return MAPPER.readTree(
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString());
    } catch (IOException error) {
      return null;
    }
  }

  private static @Nullable JsonNode parseWithTokenizer(byte[] text) throws IOException {
    try {
      byte[] canonicalText =
          JsonInput.readDocument(ByteBuffer.wrap(text), "text", input -> input.readValue("text"));
      return MAPPER.readTree(canonicalText);
    } catch (ApiException error) {
      return null;
    }
  }
}
