package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ByteWriterTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 40_000})
  void exactEncodingNeverHasALargerBufferThanItsResult(int partCount) {
    int[] maxCapacity = {0};
    Consumer<ByteWriter> encoder =
        writer -> {
          for (int index = 0; index < partCount; index++) {
            writer.writeBytes(new byte[1_000]).writeVarint(-1L >>> index);
            maxCapacity[0] = Math.max(maxCapacity[0], writer.getArray().length);
          }
        };

    byte[] encoded = ByteWriter.encodeExactly(encoder);

    assertThat(maxCapacity[0]).isLessThanOrEqualTo(Math.max(encoded.length, 16 << 10));
    assertThat(ByteWriter.measureEncoding(encoder)).isEqualTo(encoded.length);
    ByteWriter expected = new ByteWriter();
    encoder.accept(expected);
    assertThat(Arrays.equals(encoded, expected.toByteArray())).isTrue();
  }
}
