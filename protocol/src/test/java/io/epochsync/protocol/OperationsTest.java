package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OperationsTest {
  /** The count takes a second byte from 128 on, and a third from 16,384 on. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 127, 128, 16_384})
  void splittingAndConcatenatingMatchEncoding(int operationCount) {
    List<Operation> operations =
        IntStream.range(0, operationCount).mapToObj(OperationsTest::createOperation).toList();
    Operations whole = Operations.encode(operations);
    List<Operations> parts = operations.stream().map(Operations::of).toList();

    assertThat(whole.split()).isEqualTo(parts);
    assertThat(whole.split().stream().map(part -> part.decode().get(0)).toList())
        .isEqualTo(operations);
    assertThat(Operations.concatenate(parts)).isEqualTo(whole);
    assertThat(Operations.concatenate(parts).decode()).isEqualTo(operations);
  }

  @Test
  void splittingRefusesBytesAfterTheLastOperation() {
    Operations malformed = Operations.of(createOperation(0), createOperation(1));
    malformed.bytes[0] = 1;
    assertThatThrownBy(malformed::split).isInstanceOf(MalformedDataException.class);
  }

  private static Operation createOperation(int number) {
    String record = "r" + number;
    return switch (number % 4) {
      case 0 -> Operation.create(record, Field.of("name", "\"Zoë\""), Field.of("n", "" + number));
      case 1 ->
          new Operation(
              Operation.Kind.UPDATE, record, List.of(Field.of("note", "\"\"")), List.of("a", "b"));
      case 2 -> Operation.delete(record);
      default -> Operation.create(record);
    };
  }
}
