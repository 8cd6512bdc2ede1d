package io.epochsync.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteWindowsTest {
  private long nowMillis;
  private final WriteWindows windows = new WriteWindows(() -> nowMillis);

  @Test
  void windowsShrinkOnlyWhileLivePushesArrive() {
    List<Long> exclusive = getSizes();

    windows.recordLivePush();
    assertThat(getSizes())
        .zipSatisfy(exclusive, (size, limit) -> assertThat(size).isLessThan(limit));

    nowMillis += 2_000;
    assertThat(getSizes()).isEqualTo(exclusive);
  }

  @Test
  void windowGrowsOnlyIfEveryRecentCommitIsSlow() {
    long nearbyBytes = commitRepeatedly(2, 1_000);

    assertThat(commitRepeatedly(40, 25_000)).isEqualTo(nearbyBytes);
    assertThat(commitRepeatedly(40, 60_000)).isEqualTo(5 * nearbyBytes);
    assertThat(commitRepeatedly(2, 2)).isEqualTo(nearbyBytes);
  }

  @Test
  void windowStaysSmallIfTheQueueDrainsBeforeClientsTimeOut() {
    long baseBytes = commitRepeatedly(2, 2);

    assertThat(drainQueue(200 * baseBytes, 50)).isEqualTo(200 * 50);
  }

  @Test
  void windowGrowsOnlyUntilALongQueueHasDrained() {
    long baseBytes = commitRepeatedly(2, 2);

    assertThat(drainQueue(700 * baseBytes, 50)).isBetween(10_000L, 14_000L);
    assertThat(commitRepeatedly(2, 3_000)).isEqualTo(baseBytes);
  }

  @Test
  void windowIsBoundedForAQueueThatCannotDrainInTime() {
    long baseBytes = commitRepeatedly(2, 2);

    assertThat(drainQueue(60_000 * baseBytes, 5)).isGreaterThan(60_000 * 5 / 6);
  }

  /** Admits one window for each commit, and returns the wait of the last push in milliseconds. */
  private long drainQueue(long queuedBytes, long commitMillis) {
    long startMillis = nowMillis;
    for (long remainingBytes = queuedBytes; remainingBytes > 0; ) {
      nowMillis += commitMillis;
      windows.recordLivePush();
      int admittedBytes = (int) Math.min(remainingBytes, windows.getWriteWindowBytes());
      remainingBytes -= admittedBytes;
      windows.recordBulkPush(nowMillis - startMillis, admittedBytes, remainingBytes);
    }
    return nowMillis - startMillis;
  }

  private long commitRepeatedly(long commitMillis, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += commitMillis) {
      nowMillis += commitMillis;
      windows.recordCommit(nowMillis - commitMillis);
      windows.recordLivePush();
    }
    return windows.getWriteWindowBytes();
  }

  private List<Long> getSizes() {
    return List.of(
        windows.getWriteWindowBytes(), windows.getParsedWindowBytes(), windows.getPurgeWindow());
  }
}
