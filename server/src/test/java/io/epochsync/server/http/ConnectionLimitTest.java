package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.StarvationMeter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
  private final ConnectionLimit limit = new ConnectionLimit(160, () -> 0);

  @Test
  void acceptsDespiteQueuedHandshakesUntilTheNodeIsFull() {
    limit.addOpenConnections(150);
    limit.addQueuedHandshakes(150);
    assertThat(limit.mayAccept()).isTrue();

    limit.addOpenConnections(1);
    assertThat(limit.mayAccept()).isFalse();
  }

  @Test
  void fullNodeStopsAcceptingUntilItsQueuedHandshakesHaveRun() {
    EmbeddedChannel worker = new EmbeddedChannel();
    IoThread thread =
        new IoThread(worker.eventLoop(), 1 << 20, limit, new StarvationMeter(() -> 0, () -> {}));
    EmbeddedChannel listener = new EmbeddedChannel(new AcceptLimiter(limit, () -> {}));
    limit.addOpenConnections(155);
    IntStream.range(0, 20).forEach(_ -> thread.queueHandshakeFlight(() -> {}, true));
    listener.writeInbound("first connection");
    assertThat(listener.config().isAutoRead()).isTrue();

    thread.queueHandshakeFlight(() -> {}, true);
    listener.writeInbound("second connection");
    assertThat(listener.config().isAutoRead()).isFalse();

    worker.runPendingTasks();
    listener.advanceTimeBy(1, TimeUnit.SECONDS);
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isTrue();
  }
}
