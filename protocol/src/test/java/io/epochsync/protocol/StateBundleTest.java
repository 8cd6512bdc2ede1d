package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StateBundleTest {
  @Test
  void updatedBundleIsByteForByteTheEncodingOfItsStates() {
    for (int seed = 0; seed < 300; seed++) {
      Samples samples = new Samples(seed);
      Random random = new Random(seed);
      List<Event.State> stored = createStates(samples, "stored", 1 + random.nextInt(20));
      List<Event.State> added = createStates(samples, "added", random.nextInt(3));
      List<Event.State> expected = new ArrayList<>(stored);
      expected.removeIf(state -> random.nextInt(3) == 0);
      Set<String> keptPatients = new HashSet<>();
      expected.forEach(state -> keptPatients.add(state.patient()));
      expected.addAll(added);

      byte[] updated = StateBundle.update(StateBundle.encode(stored), keptPatients, added);

      assertThat(updated).as("seed %d", seed).isEqualTo(StateBundle.encode(expected));
      assertThat(StateBundle.decode(updated)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static List<Event.State> createStates(Samples samples, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                Event.State.ofWhole(
                    prefix + index, index, Operations.encode(samples.createOperations())))
        .toList();
  }
}
