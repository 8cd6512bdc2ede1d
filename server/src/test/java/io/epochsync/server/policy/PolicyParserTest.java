package io.epochsync.server.policy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.server.config.ConfigException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class PolicyParserTest {
  private static final String POLICY =
      """
      version: 7
      mode: enforce # or report
      rules:
        - recordPrefix: visit-
          roles: {create: [nurse, aide], update: [nurse], delete: []}
          fields: {pulse: {type: integer}, größe: false, fell: {enum: [yes, no]}}
          lockedWhen: {field: status, equals: signed}
      """;
  private static final String DOCUMENT =
      ("{'version':7,'mode':'enforce','tokenRoles':[],'rules':[{'recordPrefix':'visit-',"
              + "'roles':{'create':['nurse','aide'],'update':['nurse'],'delete':[]},"
              + "'fields':{'pulse':{'type':'integer'},'größe':false,'fell':{'enum':['yes','no']}},"
              + "'lockedWhen':{'field':'status','equals':'signed'},'name':'visit-'}]}")
          .replace('\'', '"');

  static Stream<byte[]> listEquivalentFiles() {
    String json = DOCUMENT.replace("\"tokenRoles\":[],", "");
    return Stream.of(
        POLICY.getBytes(UTF_8),
        POLICY.strip().getBytes(UTF_8),
        ("\uFEFF" + POLICY.replace("\n", "\r\n")).getBytes(UTF_8),
        POLICY.replace("\n", "\r").getBytes(UTF_8),
        ("\uFEFF" + POLICY).getBytes(UTF_16LE),
        ("\uFEFF" + POLICY).getBytes(UTF_16BE),
        ("---\n" + POLICY.replace("\n", "  \n\n") + "...\n").getBytes(UTF_8),
        POLICY.replace("mode: enforce", "").getBytes(UTF_8),
        POLICY
            .replace("[nurse, aide]", "[&n nurse, aide]")
            .replace("[nurse]", "[*n]")
            .getBytes(UTF_8),
        json.getBytes(UTF_8));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsTheSamePolicyFromEachSpelling(byte[] bytes) {
    assertThat(PolicyParser.parse("p.yaml", bytes).encodeDocument(Set.of()))
        .asString(UTF_8)
        .isEqualTo(DOCUMENT);
  }

  static Stream<Arguments> listErrors() {
    return Stream.of(
        Arguments.of(POLICY, "", ":1: the file is empty"),
        Arguments.of(POLICY, "- a", ":1: the file is [\"a\"], expected a mapping"),
        Arguments.of("version: 7", "", ":2: version is missing"),
        Arguments.of("7", "7.1", ":1: version is 7.1, expected an integer"),
        Arguments.of("7", "007", ":1: version is 007, expected a number as JSON writes it"),
        Arguments.of("7", "!!int seven", ":1: version has the tag"),
        Arguments.of("enforce", "Enforce", ":2: mode is \"Enforce\", expected enforce or report"),
        Arguments.of("    roles", "\troles", ":5: invalid YAML: found character '\\t(TAB)'"),
        Arguments.of("version: 7", "version:\t7", ":1: invalid YAML: found character '\\t(TAB)'"),
        Arguments.of("delete: []}", "delete: []", ":6: invalid YAML"),
        Arguments.of(
            "signed}\n",
            "signed}\n---\nversion: 8",
            ":8: invalid YAML: but found another document"),
        Arguments.of(
            "    lockedWhen",
            "    roles: {}\n    lockedWhen",
            ":7: rules[0].roles repeats the key of line 5"),
        Arguments.of(
            "    lockedWhen", "    <<: {}\n    lockedWhen", ":7: rules[0] has a merge key"),
        Arguments.of("lockedWhen", "lockWhen", ":7: rules[0].lockWhen is an unknown key"),
        Arguments.of(
            "visit-", "visit-*", ":4: rules[0].recordPrefix is \"visit-*\", expected text"),
        Arguments.of(
            "signed",
            "\u201Csigned\u201D",
            ":7: \u201Csigned\u201D has a LEFT DOUBLE QUOTATION MARK"),
        Arguments.of("pulse", "pulse\u00A0", ":6: pulse\u00A0 has a NO-BREAK SPACE"),
        Arguments.of("mode: ", "mode:\u00A0", "; line 2 has a NO-BREAK SPACE"),
        Arguments.of(
            "signed}\n",
            "signed}\n  - recordPrefix: visit-",
            ":8: rules[1].recordPrefix is \"visit-\", as in line 4"),
        Arguments.of(
            "signed}\n",
            "signed}\n  - {recordPrefix: v, name: visit-}",
            ":8: rules[1].name is \"visit-\", as in line 4"),
        Arguments.of(
            "delete: []", "delete: ", ":5: rules[0].roles.delete is empty, expected a list"),
        Arguments.of("[nurse]", "nurse", ":5: rules[0].roles.update is \"nurse\", expected a list"),
        Arguments.of("[nurse]", "['*']", "leave out the action to permit it to everyone"),
        Arguments.of("[nurse]", "['nurse ']", ":5: rules[0].roles.update[0] is"),
        Arguments.of(
            "{type: integer}",
            "integer",
            ":6: rules[0].fields.pulse is \"integer\", expected a schema"),
        Arguments.of(
            "integer",
            "int",
            ":6: rules[0].fields.pulse.type is \"int\": does not have a value in the enumeration"),
        Arguments.of(
            "type: integer",
            "maximum: ten",
            ":6: rules[0].fields.pulse.maximum is \"ten\": string found, number expected"),
        Arguments.of(
            "type: integer",
            "maximun: 1",
            ":6: rules[0].fields.pulse.maximun is not a supported keyword"),
        Arguments.of("type: integer", "$ref: '#'", ":6: rules[0].fields.pulse.$ref is refused"),
        Arguments.of(
            "type: integer",
            "anyOf: [{items: {pattern: a}}]",
            "pulse.anyOf[0].items.pattern is refused"),
        Arguments.of("type: integer", "format: regex", "format is \"regex\", expected one of"),
        Arguments.of("{type: integer}", "&a {items: *a}", "is nested more than 32 deep"),
        Arguments.of(
            "equals: signed", "equals: [signed]", ":7: rules[0].lockedWhen.equals is [\"signed\"]"),
        Arguments.of("signed", "sig\0ned", ":7: the character U+0000 is not allowed"),
        Arguments.of(
            "signed}\n",
            "signed}\n" + formatLines(256, "  - recordPrefix: r%1$d"),
            ":263: rules[256] exceeds the limit of 256 rules"),
        Arguments.of(
            "rules:",
            "a0: &a0 [x]\n" + formatLines(25, "a%2$d: &a%2$d [*a%1$d, *a%1$d]") + "rules:",
            "expands the file beyond"));
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void namesTheLineAndTheCause(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () ->
                PolicyParser.parse("p.yaml", POLICY.replace(original, replacement).getBytes(UTF_8)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("p.yaml:")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesTheLineThatIsNotUtf8() {
    assertThatThrownBy(() -> PolicyParser.parse("p.yaml", POLICY.getBytes(ISO_8859_1)))
        .hasMessage("p.yaml:6: the text is not valid UTF-8; save the file as UTF-8");
  }

  @Test
  void listsAllErrorsByLine() {
    String text = POLICY.replace("equals", "is").replace("type", "typ").replace("7", "0");

    assertThatThrownBy(() -> PolicyParser.parse("p.yaml", text.getBytes(UTF_8)))
        .satisfies(
            error ->
                assertThat(error.getMessage().lines().map(line -> line.split(" ")[0]))
                    .containsExactly("p.yaml:1:", "p.yaml:6:", "p.yaml:7:", "p.yaml:7:"));
  }

  private static String formatLines(int count, String format) {
    return IntStream.range(0, count)
        .mapToObj(index -> format.formatted(index, index + 1) + "\n")
        .collect(Collectors.joining());
  }
}
