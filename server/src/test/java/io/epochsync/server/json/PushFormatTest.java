package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.partition.WriteStatus;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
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

  @Test
  void unknownStatusHasMayHaveExpiredOnlyIfItIsTrue() {
    byte[] body =
        Push.encodeStatuses(
            List.of("a", "b"),
            List.of(
                new WriteStatus(null, List.of("r"), true),
                new WriteStatus(null, List.of(), false)));

    assertThat(new String(body, StandardCharsets.UTF_8).replace('"', '\''))
        .isEqualTo(
            "{'results':[{'key':'a','status':'unknown','mayHaveExpired':true,'purgedRecords':['r']},"
                + "{'key':'b','status':'unknown'}]}");
  }

  @Test
  void conflictsBeyondTheLimitNameOnlyTheirRecords() {
    List<MutationResult.Conflict> conflicts =
        IntStream.range(0, 30_000)
            .mapToObj(index -> new MutationResult.Conflict("chart", "f" + index))
            .toList();
    String mutation = "{'key':'k%d','patient':'p','operations':[{'op':'delete','record':'r'}]}";
    Push push =
        PushFormat.JSON.parse(
            ("{'mutations':[" + mutation.formatted(1) + "," + mutation.formatted(2) + "]}")
                .replace('\'', '"')
                .getBytes(StandardCharsets.UTF_8));
    MutationResult result = MutationResult.applied(1, false, conflicts);

    String response =
        new String(
            PushFormat.JSON.encodeResults(push, List.of(result, result)), StandardCharsets.UTF_8);

    assertThat(response.split("\"field\"", -1).length - 1).isEqualTo(conflicts.size());
    assertThat(response).endsWith("\"conflicts\":[{\"record\":\"chart\"}]}]}");
  }

  @ParameterizedTest
  @EnumSource
  void malformedBodyHasNoTeam(PushFormat format) {
    assertThat(format.guessFirstTeam(new byte[] {1, 100})).isNull();
  }
}
