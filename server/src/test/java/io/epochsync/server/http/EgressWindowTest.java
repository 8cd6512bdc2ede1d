package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class EgressWindowTest {
  @Test
  void runsStartedOutputsAndThenTheOldestResponse() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    EgressWindow window = new EgressWindow(ImmediateEventExecutor.INSTANCE, tasks::add);
    EmbeddedChannel channel = new EmbeddedChannel();
    List<String> names = new ArrayList<>();
    window.submit(channel, () -> names.add("newer"), 20);
    window.submit(channel, () -> names.add("older"), 10);
    window.submit(channel, () -> names.add("started"), EgressWindow.STARTED);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(names).containsExactly("started", "older", "newer");
  }
}
