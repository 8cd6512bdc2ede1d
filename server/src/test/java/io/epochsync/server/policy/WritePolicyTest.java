package io.epochsync.server.policy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import io.epochsync.server.json.Push;
import io.epochsync.server.json.PushFormat;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WritePolicyTest {
  private static final WritePolicy POLICY =
      parseRules(
          """
          - {recordPrefix: "", roles: {delete: [nurse]}}
          - {recordPrefix: visit-, name: visits, roles: {create: [nurse, aide], update: [nurse]}}
          - {recordPrefix: visit-draft-}
          - {recordPrefix: order-, lockedWhen: {field: status, equals: "si\\u0067\\tné"}}
          """);

  @Test
  void longestPrefixAloneApplies() {
    assertThat(
            listGuards(
                POLICY,
                Set.of(),
                Operation.delete("chart"),
                Operation.delete("visit-1"),
                Operation.create("visit-draft-1")))
        .containsExactly(Guard.of(Guard.Kind.DELETE, "*", "chart"));
  }

  @Test
  void createAndUpdateGetTheSameGuards() {
    for (Operation operation : List.of(Operation.create("visit-1"), Operation.update("visit-1"))) {
      assertThat(listGuards(POLICY, Set.of("clerk", "nurse"), operation)).isEmpty();
      assertThat(listGuards(POLICY, Set.of("aide"), operation, operation))
          .containsExactly(Guard.of(Guard.Kind.UPDATE, "visits", "visit-1"));
      assertThat(listGuards(POLICY, Set.of(), operation))
          .map(Guard::kind)
          .containsExactly(Guard.Kind.CREATE, Guard.Kind.UPDATE);
    }
  }

  @Test
  void lockHasTheTextWithWhichAPushStoresItsValue() {
    Mutation signature =
        Mutation.of(
            "k",
            "p",
            Operations.of(
                Operation.update("order-1", Field.of("status", "\"sig\\u0009n\\u00e9\""))));
    Mutation parsed =
        PushFormat.BINARY.parse(PushCodec.encodePush(List.of(signature))).mutations().getFirst();

    assertThat(listGuards(POLICY, Set.of(), Operation.delete("order-1")))
        .containsExactly(
            new Guard(
                Guard.Kind.LOCK,
                "order-",
                "order-1",
                "status",
                parsed.operations().decode().getFirst().set().getFirst().getJsonText()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {type: integer, maximum: 300}     | 300                      | true
          {type: integer, maximum: 300}     | 3.0e2                    | true
          {type: integer, maximum: 300}     | 301                      | false
          {type: integer, maximum: 300}     | 18446744073709551617     | false
          {type: integer, maximum: 300}     | 1.5                      | false
          {type: integer, maximum: 300}     | "60"                     | false
          {type: integer, maximum: 300}     | null                     | false
          {type: number, minimum: 0.5}      | -1                       | false
          {type: number, maximum: 20}       | 1e999                    | false
          {type: number, multipleOf: 0.1}   | 0.3                      | true
          {type: number, multipleOf: 0.1}   | 1e999                    | false
          {enum: [1, 2.5]}                  | 1.0                      | true
          {enum: [1, 2.5]}                  | -1e999                   | false
          {const: 1}                        | 1                        | true
          {const: {a: [1]}}                 | {"a":[1]}                | true
          {uniqueItems: true}               | [{"a":1},{"a":1.0}]      | false
          {enum: [yes, no]}                 | "no"                     | true
          {enum: [yes, no]}                 | false                    | false
          {maxLength: 2}                    | "é😀"                    | true
          {maxLength: 2}                    | "a\\n"                   | true
          {maxLength: 2}                    | "abc"                    | false
          {format: date}                    | "2027-02-28"             | true
          {format: date}                    | "2027-02-30"             | false
          {format: date-time}               | "2027-02-28T06:00:00Z"   | true
          {format: date-time}               | "yesterday"              | false
          {properties: {a: {type: string}}} | {"a":"x"}                | true
          {properties: {a: {type: string}}} | {"a":1,"a":"x"}          | false
          {x-label: Pulse}                  | []                       | true
          false                             | 1                        | false
          """)
  void schemaCoversEachSetValue(String schema, String json, boolean isValid) {
    WritePolicy policy = parseRules("- {recordPrefix: r, fields: {f: " + schema + "}}");

    assertThat(
            listGuards(
                policy, Set.of(), Operation.update("r1", Field.of("e", json), Field.of("f", json))))
        .isEqualTo(
            isValid ? List.of() : List.of(new Guard(Guard.Kind.FIELD, "r", "r1", "f", null)));
  }

  @Test
  void forbiddenFieldCanBeUnset() {
    WritePolicy policy = parseRules("- {recordPrefix: r, fields: {f: false}}");

    assertThat(
            listGuards(
                policy,
                Set.of(),
                new Operation(Operation.Kind.UPDATE, "r", List.of(), List.of("f"))))
        .isEmpty();
  }

  @Test
  void oneFailedGuardReplacesOverAThousand() {
    assertThat(listGuards(POLICY, Set.of(), createOrders(1000))).hasSize(1000);
    assertThat(listGuards(POLICY, Set.of(), createOrders(1001)))
        .containsExactly(Guard.of(Guard.Kind.LIMIT, "order-", "order-1000"));
  }

  @Test
  void mutationsBeyondTheGuardsOfOnePushAreSentAgain() {
    Mutation large = Mutation.of("k", "p", Operations.of(createOrders(1000)));
    Push parsed = PushFormat.BINARY.parse(PushCodec.encodePush(Collections.nCopies(140, large)));

    Push guarded = parsed.mapMutations(mutation -> POLICY.attachGuards(mutation, Set.of()));

    assertThat(guarded.mutations())
        .hasSize(132)
        .allMatch(mutation -> mutation.guards().elements().size() == 1000);
    assertThat(guarded.entries().subList(132, 140))
        .allMatch(entry -> entry.rejection().status() == MutationResult.Status.RETRY);
  }

  private static Operation[] createOrders(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Operation.create("order-" + index))
        .toArray(Operation[]::new);
  }

  private static WritePolicy parseRules(String rules) {
    return PolicyParser.parse("p.yaml", ("version: 1\nrules:\n" + rules).getBytes(UTF_8));
  }

  private static List<Guard> listGuards(
      WritePolicy policy, Set<String> roles, Operation... operations) {
    return policy
        .attachGuards(Mutation.of("k", "p", Operations.of(operations)), roles)
        .guards()
        .elements();
  }
}
