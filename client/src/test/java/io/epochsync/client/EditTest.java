package io.epochsync.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EditTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "secret",
        " 1",
        "1 2",
        "\"secret",
        "1,\"secret\":2",
        "\"a\",\"secret\":\"b\"",
        "{\"secret\"}",
        "\"secret\\x\"",
        "\"secret\n\""
      })
  void refusesInvalidJsonWithoutQuotingIt(String json) {
    assertThatThrownBy(() -> Edit.of("p1", Operation.update("chart", Field.of("note", json))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("field \"note\" of record chart")
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  @Test
  void refusesFieldThatIsSetTwice() {
    Operation operation = Operation.create("chart", Field.of("pulse", "1"), Field.of("pulse", "2"));
    assertThatThrownBy(() -> Edit.of("p1", operation)).hasMessageContaining("is set twice");
  }

  @Test
  void refusesInputPastLimits() {
    Edit.of(
        "p1",
        Operation.create("chart", Field.of("n".repeat(128), "[".repeat(64) + "]".repeat(64))));
    assertThatThrownBy(
            () ->
                Edit.of(
                    "p1",
                    Operation.create("chart", Field.of("note", "[".repeat(65) + "]".repeat(65)))))
        .hasMessageContaining("64 deep");
    assertThatThrownBy(
            () -> Edit.of("p1", Operation.create("chart", Field.of("é".repeat(65), "1"))))
        .hasMessageContaining("130 bytes");
    assertThatThrownBy(() -> Edit.of("p/1", Operation.delete("chart")))
        .hasMessageContaining("patient \"p/1\"");
    try (OfflineClient client = new OfflineClient(new MemoryStorage(), new ManualScheduler())) {
      Edit edit =
          Edit.of(
              "p1", Operation.create("chart", Edit.createTextField("note", "x".repeat(1 << 20))));
      assertThatThrownBy(() -> client.queue.enqueue(edit)).hasMessageContaining("at most 1048576");
    }
  }

  @Test
  void textStaysTextInPushBody() throws IOException {
    String text = "\"},{\\ \n\0 é🩺";
    Edit edit =
        Edit.of(
            "p1",
            new Operation(
                Operation.Kind.UPDATE,
                "chart",
                List.of(Edit.createTextField(text, text)),
                List.of(text + "2", "alert")));
    JsonNode push =
        FixtureParser.JSON.readTree(
            PushJson.formatPush(
                PushCodec.encodePush(
                    List.of(Mutation.of("k1", "p1", Operations.encode(edit.operations()))))));
    assertThat(push.at("/mutations/0/operations/0/set").get(text).asText()).isEqualTo(text);
    assertThat(push.at("/mutations/0/operations/0/unset").valueStream().map(JsonNode::asText))
        .containsExactly(text + "2", "alert");
  }
}
