package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  void updatesOfCopyMatchMapAndLeaveSourceUnchanged(@ForAll long seed) {
    Operation creation = createOperation(0);
    Map<String, Field> model = new LinkedHashMap<>();
    creation.set().forEach(field -> model.put(field.name(), field));
    Operations expected = Operations.of(creation);
    RecordContent source = RecordContent.splitCreations(expected).get(0);
    Operations operations = Operations.encode(new Samples(seed).createOperations());
    OperationScanner scanner = operations.scan();
    for (Operation operation : operations.decode()) {
      RecordContent copy = new RecordContent(source);
      scanner.nextOperation();
      copy.applyFields(scanner);
      assertThat(RecordContent.encodeCreations(List.of(source))).isEqualTo(expected);

      operation.set().forEach(field -> model.put(field.name(), field));
      operation.unset().forEach(model::remove);
      expected = Operations.of(Operation.create("r0", model.values().toArray(Field[]::new)));
      assertThat(RecordContent.encodeCreations(List.of(copy))).isEqualTo(expected);
      assertThat(copy.getByteCount())
          .isEqualTo(RecordContent.splitCreations(expected).get(0).getByteCount());
      source = copy;
    }
  }

  private static Operation createOperation(int number) {
    return number % 2 == 0
        ? Operation.create(
            "r" + number, Field.of("note", "\"Zoë\""), Field.of("pulse", "" + number))
        : Operation.create("r" + number);
  }
}
