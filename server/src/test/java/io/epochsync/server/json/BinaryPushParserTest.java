package io.epochsync.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Guard;
import io.epochsync.protocol.Guards;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.PushCodec;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class BinaryPushParserTest {
  private static final Mutation VALID = createMutation(Operation.update("r", Field.of("f", "1")));

  @Test
  void keepsEveryMember() {
    Mutation.History history = new Mutation.History("south", "cursor");
    Dependency entry =
        new Dependency("a", 2, List.of(new Dependency.RecordField("r", "é")), List.of("r"));
    List<Mutation> mutations =
        List.of(
            new Mutation(
                "k1", "p", VALID.operations(), 7, "north", true, true, history, List.of(entry)),
            new Mutation(
                "k2", "p", VALID.operations(), 0, "south", false, false, history, List.of()),
            VALID);

    assertThat(parseMutations(mutations).mutations()).isEqualTo(mutations);
  }

  @Test
  void marksPatientAsUnseenIfFormHadNoCopy() {
    Mutation withoutAfter = VALID.withBaseVersion(0);
    Mutation withoutCopy = withoutAfter.withAfter(List.of());

    assertThat(
            parseMutations(List.of(withoutCopy, withoutAfter, withoutCopy.withBaseVersion(1)))
                .mutations())
        .extracting(Mutation::baseVersion)
        .containsExactly(Mutation.UNSEEN_PATIENT, 0L, 1L);
  }

  @Test
  void givesOperationsTheEncodingThatJsonGets() {
    Operation operation =
        new Operation(
            Operation.Kind.UPDATE,
            "r",
            List.of(Field.of("é", "\"\\u00E9\\/\""), Field.of("g", "[ 1 ,\n2 ]")),
            List.of("y", "x", "y"));

    assertThat(
            parseMutations(List.of(createMutation(operation))).mutations().getFirst().operations())
        .isEqualTo(
            parseJson(
                "[{'op':'update','record':'r','set':{'g':[1,2],'é':'é/'},'unset':['x','y']}]"
                    .replace('\'', '"')
                    .getBytes(StandardCharsets.UTF_8)));
  }

  @Test
  void defersTheMutationsThatFollowTooManyNames() {
    List<Dependency.RecordField> fields =
        Collections.nCopies(100_000, new Dependency.RecordField("r", "f"));
    Mutation large = VALID.withAfter(List.of(new Dependency("a", 1, fields, List.of())));

    Push push = parseMutations(List.of(large, large, VALID, large));

    assertThat(push.mutations()).hasSize(2);
    assertThat(push.entries())
        .extracting(entry -> entry.rejection() == null ? null : entry.rejection().status())
        .containsExactly(null, null, MutationResult.Status.RETRY, MutationResult.Status.RETRY);
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(
        Arguments.of(Mutation.of("", "p", VALID.operations()), "key must match"),
        Arguments.of(Mutation.of("k", "a b", VALID.operations()), "patient must match"),
        Arguments.of(Mutation.of("k", "p", Operations.EMPTY), "at least one element"),
        Arguments.of(VALID.withBaseVersion(-2), "baseVersion must be"),
        Arguments.of(VALID.withRestoreId(1), "only the server may set"),
        Arguments.of(
            VALID.withGuards(new Guards(List.of(Guard.of(Guard.Kind.DELETE, "rule", "r")), false)),
            "only the server may set"),
        Arguments.of(
            new Mutation("k", "p", VALID.operations(), 0, null, true, true), "requires team"),
        Arguments.of(
            new Mutation("k", "p", VALID.operations(), 0, "a b", true, false), "team must match"),
        Arguments.of(
            VALID.withAfter(List.of(new Dependency("a", -1, List.of(), List.of()))),
            "after.version"),
        Arguments.of(
            VALID.withPolicies(new ConflictPolicies(List.of(), List.of("a b"))), "wholeRecords"),
        Arguments.of(createMutation(Operation.delete("a b")), "record must match"),
        Arguments.of(
            createMutation(
                new Operation(Operation.Kind.DELETE, "r", List.of(Field.of("f", "1")), List.of())),
            "a delete must not have"),
        Arguments.of(createUpdate(Field.of("", "1")), "field name of 0 bytes"),
        Arguments.of(createUpdate(Field.of("f".repeat(129), "1")), "129 bytes"),
        Arguments.of(createUpdate(Field.of("f", "1"), Field.of("f", "2")), "field name twice"),
        Arguments.of(createUpdate(Field.of("f", "01")), "not valid JSON"),
        Arguments.of(createUpdate(Field.of("f", "\"a\",\"g\":\"b\"")), "not valid JSON"),
        Arguments.of(
            createUpdate(Field.of("f", "[".repeat(65) + "]".repeat(65))), "nested more than 64"),
        Arguments.of(createUpdate(Field.of("f", "9".repeat(2 << 20))), "the limit of 1048576"),
        Arguments.of(createUpdate(Field.of("f", "9".repeat(4 << 20))), "the limit of 1048576"),
        Arguments.of(
            VALID.withAfter(
                Collections.nCopies(70_000, new Dependency("a", 0, List.of(), List.of("r")))),
            "more than 131072 keys and names"),
        Arguments.of(appendUnusedByte(VALID), "unused bytes"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listFaults")
  void faultRejectsOnlyItsMutation(Mutation mutation, String expectedDetail) {
    Push push = parseMutations(List.of(mutation, VALID));
    MutationResult applied =
        MutationResult.applied(3, true, List.of(new MutationResult.Conflict("r", null)));

    List<MutationResult> results =
        PushCodec.decodeResults(
            PushFormat.BINARY.encodeResults(push, List.of(applied)), mutation.key(), 2);

    assertThat(push.mutations()).containsExactly(VALID);
    assertThat(results.getFirst().status()).isEqualTo(MutationResult.Status.REJECTED);
    assertThat(results.getFirst().detail()).contains(expectedDetail);
    assertThat(results.getLast()).isEqualTo(applied);
  }

  @Test
  void refusesTheWholeBodyIfItsMutationsCannotBeSeparated() {
    byte[] body = PushCodec.encodePush(List.of(VALID));

    assertThatThrownBy(() -> PushFormat.BINARY.parse(Arrays.copyOf(body, body.length - 1)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("not a valid binary push");
    assertThatThrownBy(() -> PushFormat.BINARY.parse(Arrays.copyOf(body, body.length + 1)))
        .hasMessageContaining("follow the last mutation");
    assertThatThrownBy(() -> parseMutations(Collections.nCopies(5001, VALID)))
        .hasMessageContaining("more than 5000");
  }

  /**
   * Covers {@link PlainOperations}, which must accept nothing that the full checks would change.
   */
  @Test
  void corruptedBodyYieldsOnlyWhatJsonYields() {
    byte[] original =
        PushCodec.encodePush(
            List.of(
                createUpdate(Field.of("a", "10"), Field.of("b", "\"text\"")),
                createMutation(Operation.delete("r")),
                createUpdate(Field.of("é", "{\"a\":[1.5e3,\"é\\n\"]}"))));
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      byte[] body = original.clone();
      for (int count = random.nextInt(2); count >= 0; count--) {
        body[random.nextInt(body.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : body[random.nextInt(body.length)];
      }
      Push push;
      try {
        push = PushFormat.BINARY.parse(body);
      } catch (ApiException refusal) {
        continue;
      }
      rejectedCount += push.entries().size() - push.mutations().size();
      for (Mutation mutation : push.mutations()) {
        JsonOutput output = new JsonOutput(16);
        EventWriter.writeOperations(output, mutation.operations());
        assertThat(parseJson(output.toByteArray())).isEqualTo(mutation.operations());
      }
    }
    assertThat(rejectedCount).isGreaterThan(10_000);
  }

  private static Mutation appendUnusedByte(Mutation mutation) {
    Operations operations = mutation.operations();
    ByteWriter writer =
        new ByteWriter()
            .writeVarint(operations.getStructureLength())
            .writeBytes(Arrays.copyOf(operations.getBytes(), operations.getByteCount() + 1));
    return mutation.withOperations(Operations.read(new ByteReader(writer.toByteArray())));
  }

  private static Operations parseJson(byte[] operations) {
    byte[] body =
        new ByteWriter()
            .writeRaw(
                JsonOutput.compileFragment("{'mutations':[{'key':'k','patient':'p','operations':"))
            .writeRaw(operations)
            .writeRaw(JsonOutput.compileFragment("}]}"))
            .toByteArray();
    return PushFormat.JSON.parse(body).mutations().getFirst().operations();
  }

  private static Mutation createUpdate(Field... fields) {
    return createMutation(Operation.update("r", fields));
  }

  private static Mutation createMutation(Operation operation) {
    return Mutation.of("k", "p", Operations.of(operation));
  }

  private static Push parseMutations(List<Mutation> mutations) {
    return PushFormat.BINARY.parse(PushCodec.encodePush(mutations));
  }
}
