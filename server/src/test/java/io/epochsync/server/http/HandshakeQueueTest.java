package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HandshakeQueueTest {
  @Test
  void startedHandshakesGoFirstAndTheOthersAlternateBetweenOldestAndNewest() {
    HandshakeQueue queue = new HandshakeQueue();
    List<String> names = new ArrayList<>();
    for (String name : List.of("1", "2", "3", "4", "started")) {
      queue.addFlight(() -> names.add(name), !name.equals("started"));
    }
    while (!queue.isEmpty()) {
      queue.takeFlight().run();
    }

    assertThat(names).containsExactly("started", "1", "4", "2", "3");
  }
}
