package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EgressQueueTest {
  private final Set<String> fullDestinations = new HashSet<>(Set.of("clinic"));
  private final EgressQueue<String> queue = new EgressQueue<>(fullDestinations::contains);
  private final List<Integer> writtenNumbers = new ArrayList<>();

  @Test
  void fullDestinationDelaysNoOtherAndThenContinuesInOrder() {
    IntStream.range(0, 20).forEach(number -> addWrite("clinic", number));
    addWrite("home", 20);
    runWrites();
    assertThat(writtenNumbers).containsExactly(20);
    assertThat(queue.isEmpty()).isFalse();

    writtenNumbers.clear();
    addWrite("clinic", 21);
    fullDestinations.clear();
    runWrites();
    assertThat(writtenNumbers).hasSize(21).isSorted();
    assertThat(queue.isEmpty()).isTrue();
  }

  private void addWrite(String destination, int number) {
    queue.addWrite(() -> writtenNumbers.add(number), destination, number);
  }

  private void runWrites() {
    for (Runnable write = queue.pollWrite(); write != null; write = queue.pollWrite()) {
      write.run();
    }
  }
}
