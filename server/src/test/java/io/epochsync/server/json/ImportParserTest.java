package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import org.junit.jupiter.api.Test;

class ImportParserTest {
  @Test
  void acceptsSavedFilesAndNamesTheLineOfEachError() {
    ImportParser.Import result =
        ImportParser.parse(
            JsonOutput.compileFragment(
                "\uFEFF"
                    + String.join(
                        "\r\n",
                        "{'patient':'p1','teams':['north'],'records':[{'record':'chart','fields':{'pulse':1.50}}]}",
                        " ",
                        "{'patient':'p2','teams':[",
                        "{'patient':'p3'}",
                        "{'patient':'p4','teams':[],'records':[{'record':'a'},{'record':'a'}]}",
                        "{'patient':'p5','teams':[]}")));
    assertThat(result.lines()).containsExactly(1, 6);
    assertThat(result.patients().getFirst().records())
        .isEqualTo(Operations.of(Operation.create("chart", Field.of("pulse", "1.50"))));
    assertThat(result.errors()).extracting(ImportParser.LineError::line).containsExactly(3, 4, 5);
    assertThat(result.errors().get(1).detail()).isEqualTo("teams is required");
  }

  @Test
  void refusesABodyOfInvalidLines() {
    byte[] body = JsonOutput.compileFragment("1\n".repeat(ImportParser.MAX_ERROR_COUNT + 1));
    assertThatThrownBy(() -> ImportParser.parse(body))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("line 1: line must be an object");
  }
}
