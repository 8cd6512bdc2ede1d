package io.epochsync.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ListsTest {
  private final AtomicLong comparisonCount = new AtomicLong();

  private record CountingKey(int value, AtomicLong comparisonCount) {
    @Override
    public boolean equals(Object other) {
      comparisonCount.incrementAndGet();
      return other instanceof CountingKey key && key.value == value;
    }

    @Override
    public int hashCode() {
      return value;
    }
  }

  @Test
  void subtractKeepsOrderAndDuplicates() {
    assertThat(Lists.subtract(List.of(3, 1, 2, 3, 2), List.of(2, 4))).containsExactly(3, 1, 3);
  }

  /** Each membership call subtracts lists of all teams of its user, on the state thread. */
  @Test
  void subtractComparesEachElementOnce() {
    List<CountingKey> difference = Lists.subtract(createKeys(2001), createKeys(2000));

    assertThat(comparisonCount.get()).isLessThanOrEqualTo(2001);
    assertThat(difference).extracting(CountingKey::value).containsExactly(2000);
  }

  private List<CountingKey> createKeys(int count) {
    return IntStream.range(0, count)
        .mapToObj(value -> new CountingKey(value, comparisonCount))
        .toList();
  }
}
