package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordContentTest {
  /** The count takes a second byte from 128 on, and a third from 16,384 on. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 127, 128, 16_384})
  void creationsRoundTrip(int recordCount) {
    List<Operation> operations =
        IntStream.range(0, recordCount).mapToObj(RecordContentTest::createOperation).toList();
    Operations creations = Operations.encode(operations);
    List<RecordContent> contents = RecordContent.splitCreations(creations);

    assertThat(contents.stream().map(RecordContent::getRecord).toList())
        .isEqualTo(operations.stream().map(Operation::record).toList());
    assertThat(RecordContent.encodeCreations(contents)).isEqualTo(creations);
    assertThat(RecordContent.encodeCreations(contents).decode()).isEqualTo(operations);
  }

  @Test
  void splittingRefusesBytesAfterTheLastOperation() {
    Operations malformed = Operations.of(createOperation(0), createOperation(1));
    malformed.bytes[0] = 1;
    assertThatThrownBy(() -> RecordContent.splitCreations(malformed))
        .isInstanceOf(MalformedDataException.class);
  }

  @Property(seed = "1")
  void updatesMatchAnInsertionOrderedMap(@ForAll long seed) {
    Operation creation = createOperation(0);
    Map<String, Field> model = new LinkedHashMap<>();
    creation.set().forEach(field -> model.put(field.name(), field));
    Operations expected = Operations.of(creation);
    RecordContent content = RecordContent.splitCreations(expected).get(0);
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 12; step++) {
      List<Field> set =
          random
              .ints(20, 0, 100)
              .mapToObj(name -> Field.of("f" + name, "" + random.nextInt(1000)))
              .toList();
      List<String> unset = random.ints(5, 0, 100).mapToObj(name -> "f" + name).toList();
      OperationScanner scanner =
          Operations.of(new Operation(Operation.Kind.UPDATE, "r0", set, unset)).scan();
      for (scanner.nextOperation(); scanner.nextField(); ) {
        content.applyField(scanner);
        assertThat(content.hasValue(scanner)).isTrue();
      }
      content.compactFields();

      set.forEach(field -> model.put(field.name(), field));
      unset.forEach(model::remove);
      expected = Operations.of(Operation.create("r0", model.values().toArray(Field[]::new)));
      assertThat(RecordContent.encodeCreations(List.of(content))).isEqualTo(expected);
      assertThat(content.getByteCount())
          .isEqualTo(RecordContent.splitCreations(expected).get(0).getByteCount());
    }
  }

  private static Operation createOperation(int number) {
    return number % 2 == 0
        ? Operation.create(
            "r" + number, Field.of("note", "\"Zoë\""), Field.of("pulse", "" + number))
        : Operation.create("r" + number);
  }
}
