package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.StarvationMeter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import org.junit.jupiter.api.Test;

final class IoThreadTest {
  private static final int BUDGET_BYTES = 64 << 20;

  private final IoThread thread =
      new IoThread(
          ImmediateEventExecutor.INSTANCE,
          BUDGET_BYTES,
          new ConnectionLimit(1, () -> 0),
          new StarvationMeter(() -> 0, () -> {}));

  @Test
  void slicesGrowWithTheBytesThatASocketAcceptedWithoutBlocking() {
    assertThat(thread.getSliceLimit(0)).isEqualTo(128 << 10);
    assertThat(thread.getSliceLimit(256 << 10)).isEqualTo(256 << 10);
    assertThat(thread.getSliceLimit(Long.MAX_VALUE)).isEqualTo(IoThread.MAX_SLICE_BYTES);
  }

  @Test
  void slicesGrowOnlyIntoTheFreePartOfTheEgressWindow() {
    thread.egress.recordWrite(new EmbeddedChannel(), new SocketWriter(), 824 << 10);
    assertThat(thread.getSliceLimit(Long.MAX_VALUE)).isEqualTo(200 << 10);
  }

  @Test
  void slicesShrinkWhenStalledReadersRetainHalfOfTheBudget() {
    thread.addSliceBytes(BUDGET_BYTES * 3 / 4);
    assertThat(thread.getSliceLimit(Long.MAX_VALUE)).isEqualTo(64 << 10);
    thread.addSliceBytes(BUDGET_BYTES);
    assertThat(thread.getSliceLimit(Long.MAX_VALUE)).isEqualTo(4 << 10);
  }
}
