package io.epochsync.cluster.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteCostTest {
  @ParameterizedTest
  @CsvSource({
    "8, 2, 3, 20, false",
    "1, 1, 300, 20, false",
    "1, 1, 1, 50000, false",
    "11, 1, 0, 1, true",
    "1, 100, 0, 1, true",
    "1, 1, 400, 1, true",
    "1, 1, 1, 70000, true"
  })
  void anyDimensionMakesAPushBulk(
      int mutationCount, int operationCount, int fieldCount, int valueBytes, boolean isBulk) {
    Field[] fields =
        IntStream.range(0, fieldCount)
            .mapToObj(index -> new Field("f" + index, "1".repeat(valueBytes).getBytes(UTF_8)))
            .toArray(Field[]::new);
    Operations operations =
        Operations.encode(Collections.nCopies(operationCount, Operation.create("chart", fields)));

    WriteCost cost =
        WriteCost.of(Collections.nCopies(mutationCount, Mutation.of("key", "p1", operations)));

    assertThat(cost.isBulk()).isEqualTo(isBulk);
    assertThat(cost.getWeight()).isGreaterThan((long) mutationCount * operations.getByteCount());
  }
}
