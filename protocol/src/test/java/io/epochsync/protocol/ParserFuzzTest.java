package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Feeds mutations of valid input to each parser. {@code -Dfuzz.seeds=N} sets the number of inputs.
 */
final class ParserFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seeds", 20_000);
  private static final long[] BOUNDARY_VALUES = {
    0, 1, 127, 128, 65_536, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE, -1
  };

  @ParameterizedTest
  @EnumSource
  void acceptsOrRefusesMutatedInput(FuzzTarget target) {
    int acceptedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      byte[] input = target.createValidInput(new Samples(seed));
      SplittableRandom random = new SplittableRandom(~seed);
      for (int remaining = random.nextInt(1, 4); remaining > 0 && input.length > 0; remaining--) {
        input = mutateBytes(input, random);
      }
      try {
        acceptedCount += target.parse(input) ? 1 : 0;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(target + " failed with seed " + seed + ": " + e, e);
      }
    }
    assertThat(acceptedCount)
        .as("inputs that reach the end of the parser")
        .isBetween(SEED_COUNT / 1000 + 1, SEED_COUNT * 9 / 10);
  }

  private static byte[] mutateBytes(byte[] input, SplittableRandom random) {
    int index = random.nextInt(random.nextBoolean() ? input.length : Math.min(input.length, 32));
    ByteWriter output = new ByteWriter().writeRaw(input, 0, index);
    switch (random.nextInt(6)) {
      case 0 -> output.writeByte(input[index] ^ (1 << random.nextInt(8)));
      case 1 -> output.writeByte(random.nextInt(256));
      case 2 -> output.writeVarint(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
      case 3 -> output.writeRaw(input, index, random.nextInt(input.length - index));
      case 4 -> output.writeByte(input[index] + (random.nextBoolean() ? 1 : -1));
      default -> {
        return output.toByteArray();
      }
    }
    return output.writeRaw(input, index + 1, input.length - index - 1).toByteArray();
  }
}
