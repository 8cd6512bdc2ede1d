package io.epochsync.server.json;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON texts in this class are written with apostrophes for quotation marks. */
class PushParserTest {
  private static final String VALID_MUTATION = createMutation("1");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.00",
        "-0",
        "1E+400",
        "9223372036854775808",
        "0.1000000000000000000000001",
        "null",
        "true",
        "''",
        "'é😀\\n\\u0000\\\\'",
        "{'\\udc00':'\\ud800'}",
        "[]",
        "{'a':[1,{'b':null},'['],'':{}}"
      })
  void valueComesBackAsItWasWritten(String value) {
    JsonOutput output = new JsonOutput(16);
    EventWriter.writeOperations(
        output, parseMutations(createMutation(value)).mutations().getFirst().operations());
    assertThat(output.toByteArray())
        .isEqualTo(encodeText("[{'op':'update','record':'r','set':{'f':" + value + "}}]"));
  }

  @Test
  void shortParseStopsBeforeTheFirstExcessMutation() {
    byte[] body =
        "{\"mutations\":[{\"key\":\"a\"},{\"key\":\"b\"}]}".getBytes(StandardCharsets.UTF_8);

    assertThat(PushFormat.JSON.parseIfShort(body, 1)).isEmpty();
    assertThat(PushFormat.JSON.parseIfShort(body, 2).orElseThrow().entries()).hasSize(2);
  }

  @Test
  void equivalentTextsHaveTheSameEncoding() {
    Push push =
        parseMutations(
            "{'key':'a','patient':'p','operations':[{'op':'update','record':'r','set':{'é':'é/😀','g':[1,2]},'unset':['x','y']}]},"
                + "{ 'operations':[{'unset':['y','x'],'set':{'g':[ 1 ,\n2 ],'\\u00e9':'\\u00E9\\/\\ud83d\\ude00'},'record':'r','op':'update'}],'key':'b','patient':'p'}");
    assertThat(push.mutations().get(1).operations())
        .isEqualTo(push.mutations().get(0).operations());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'patient':'p' | 'patient':'a b' | patient must match
      'patient':'p' | 'patient':['p'] | patient must be a string
      'patient':'p' | 'patient':'p','patient':'q' | patient twice
      'patient':'p' | 'patient':'p','baseversion':{'a':[]} | unknown member 'baseversion'
      'patient':'p' | 'patient':'p','baseVersion':-1 | baseVersion must be
      'patient':'p' | 'patient':'p','baseVersion':1.5 | baseVersion must be
      'patient':'p' | 'patient':'p','baseVersion':9223372036854775808 | baseVersion must be
      'patient':'p' | 'patient':'p','onConflict':'merge' | onConflict must be
      'patient':'p' | 'patient':'p','createPatient':true | requires team
      'patient':'p' | 'patient':'p','history':0 | history must be an index
      'patient':'p' | 'patient':'p','after':{} | after must be an array
      'patient':'p' | 'patient':'p','after':[{}] | after.key must match
      'patient':'p' | 'patient':'p','after':[{'key':'a','version':0}] | after.version must be
      'patient':'p' | 'patient':'p','after':[{'key':'a','fields':['f']}] | after.fields must be an object
      'patient':'p' | 'patient':'p','after':[{'key':'a','fields':{'r':[1]}}] | each field of after.fields
      'patient':'p' | 'patient':'p','after':[{'key':'a','deletions':['a b']}] | each element of after.deletions
      'key':'k' | 'key':'' | key must match
      'update' | 'upsert' | op must be
      'update' | 'delete' | a delete must not have
      {'f':1} | [1] | set must be an object
      {'f':1} | {'':1} | field name of 0 bytes
      {'f':1} | {'f':1,'f':2} | field name twice
      {'f':1} | {'\\ud800':1} | lone surrogate
      {'f':1} | {},'unset':[1] | each element of unset
      """)
  void faultRejectsOnlyItsMutation(String original, String replacement, String expectedDetail) {
    assertOnlyFirstIsRejected(VALID_MUTATION.replace(original, replacement), expectedDetail);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{%1$s,%2$s}", "{%2$s,%1$s}"})
  void readsHistoriesBeforeOrAfterTheMutations(String template) {
    String body =
        template.formatted(
            "'histories':[{'team':'a','cursor':'x'},{'team':'b','cursor':'y'}]",
            "'mutations':["
                + VALID_MUTATION.replace(
                    "'patient':'p'",
                    "'patient':'p','history':1,'after':[{'key':'a','version':2,'fields':{'r':['f']},'deletions':['r']}]")
                + "]");

    Mutation mutation =
        PushFormat.JSON
            .parse(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
            .mutations()
            .getFirst();

    assertThat(mutation.history()).isEqualTo(new Mutation.History("b", "y"));
    assertThat(mutation.after())
        .containsExactly(
            new Dependency("a", 2, List.of(new Dependency.RecordField("r", "f")), List.of("r")));
  }

  @Test
  void enforcesTheLimitsOfAMutation() {
    assertThat(parseMutations(createMutation("[".repeat(64) + "]".repeat(64))).mutations())
        .hasSize(1);
    assertOnlyFirstIsRejected(
        createMutation("[".repeat(65) + "]".repeat(65)), "nested more than 64");
    assertOnlyFirstIsRejected(
        createMutation("[".repeat(100_000) + "]".repeat(100_000)), "nested more than 64");
    assertThat(
            parseMutations(VALID_MUTATION.replace("'f'", "'" + "é".repeat(64) + "'")).mutations())
        .hasSize(1);
    assertOnlyFirstIsRejected(
        VALID_MUTATION.replace("'f'", "'f" + "é".repeat(64) + "'"), "129 bytes");
    assertOnlyFirstIsRejected(createMutation("9".repeat(2 << 20)), "the limit of 1048576");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{}",
        "{'mutations':{}}",
        "{'mutations':[]}{}",
        "{'mutations':[],'x':1}",
        "{'mutations':[1]}",
        "{'mutations':[{'key':7}]}",
        "{'mutations':[{'key':'k','x':diagnosis}]}",
        "{'mutations':[{'key':'k','x':'diagnosis",
        "{'mutations':[{'key':'k','x':01}]}"
      })
  void refusesTheWholeBodyWithoutQuotingValues(String body) {
    assertThatThrownBy(() -> PushFormat.JSON.parse(encodeText(body)))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
        .hasMessageNotContaining("diagnosis");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c0af", "eda080", "f4908080", "e282", "80"})
  void refusesInvalidUtf8(String hex) {
    String invalid = new String(HexFormat.of().parseHex(hex), StandardCharsets.ISO_8859_1);
    byte[] body =
        ("{'mutations':[" + createMutation("'" + invalid + "'") + "]}")
            .replace('\'', '"')
            .getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> PushFormat.JSON.parse(body)).hasMessageContaining("UTF-8");
  }

  @Test
  void corruptedBodyIsRefusedOrYieldsValidJson() throws IOException {
    byte[] original =
        encodeText(
            "{'mutations':["
                + createMutation("{'a':[1.5e3,true,null,'é\\n\\u0041']}")
                + ","
                + VALID_MUTATION
                + "]}");
    JsonMapper mapper = new JsonMapper();
    Random random = new Random(1);
    int refusedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] body = original.clone();
      body[random.nextInt(body.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : body[random.nextInt(body.length)];
      try {
        Push push = PushFormat.JSON.parse(body);
        assertThat(mapper.readTree(body).get("mutations")).hasSameSizeAs(push.entries());
        for (Mutation mutation : push.mutations()) {
          JsonOutput output = new JsonOutput(16);
          EventWriter.writeOperations(output, mutation.operations());
          assertThat(mapper.readTree(body).findValues("operations"))
              .contains(mapper.readTree(output.toByteArray()));
        }
      } catch (ApiException refusal) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1000, 19_000);
  }

  private static void assertOnlyFirstIsRejected(String mutation, String expectedDetail) {
    Push push = parseMutations(mutation + "," + VALID_MUTATION);
    assertThat(requireNonNull(push.entries().getFirst().rejection()).detail())
        .contains(expectedDetail);
    assertThat(push.mutations()).isEqualTo(parseMutations(VALID_MUTATION).mutations());
  }

  private static String createMutation(String value) {
    return "{'key':'k','patient':'p','operations':[{'op':'update','record':'r','set':{'f':"
        + value
        + "}}]}";
  }

  private static Push parseMutations(String mutations) {
    return PushFormat.JSON.parse(encodeText("{'mutations':[" + mutations + "]}"));
  }

  private static byte[] encodeText(String text) {
    return JsonOutput.compileFragment(text);
  }
}
