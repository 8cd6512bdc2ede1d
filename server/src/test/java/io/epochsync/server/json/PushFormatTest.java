package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PushFormatTest {
  @Test
  void guessesTheFirstTeamInBothFormats() {
    byte[] json =
        "{\"mutations\": [{\"key\": \"k\", \"team\" : \"north\"}, {\"team\": \"south\"}]}"
            .getBytes(StandardCharsets.UTF_8);
    Mutation mutation =
        new Mutation(
            "k",
            "p",
            Operations.of(Operation.delete("r")),
            Mutation.NO_BASE_VERSION,
            "north",
            false,
            false);

    assertThat(PushFormat.JSON.guessFirstTeam(json)).isEqualTo("north");
    assertThat(PushFormat.BINARY.guessFirstTeam(PushCodec.encodePush(List.of(mutation))))
        .isEqualTo("north");
  }

  @ParameterizedTest
  @EnumSource
  void malformedBodyHasNoTeam(PushFormat format) {
    assertThat(format.guessFirstTeam(new byte[] {1, 100})).isNull();
  }
}
