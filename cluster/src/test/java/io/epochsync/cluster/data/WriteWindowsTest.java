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
