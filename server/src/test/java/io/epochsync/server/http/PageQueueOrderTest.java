package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageQueueOrderTest {
  private static final long NOW_NANOS = 100;

  @Test
  void pollPrecedesCatchUpsWhichPrecedeAnOlderResync() {
    long poll = selectQueueNanos(true, false, 30_000, 90);
    long olderCatchUp = selectQueueNanos(false, false, 30_000, 20);
    long newerCatchUp = selectQueueNanos(true, false, 500_000, 30);
    long resync = selectQueueNanos(false, true, 500_000, 10);

    assertThat(List.of(poll, olderCatchUp, newerCatchUp, resync))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private static long selectQueueNanos(
      boolean isLast, boolean isResync, long byteCount, long startNanos) {
    return GatedChannel.selectQueueNanos(
        new GatedResponse.Frames(List.of(), isLast, isResync), byteCount, startNanos, NOW_NANOS);
  }
}
