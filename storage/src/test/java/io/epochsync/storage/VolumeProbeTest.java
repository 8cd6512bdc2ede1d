package io.epochsync.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VolumeProbeTest {
  private final Queue<Runnable> syncs = new ArrayDeque<>();
  private long timeSeconds;

  @Test
  void volumeIsHungUntilASyncEndsWithinTheTimeout(@TempDir Path directory) {
    VolumeProbe probe =
        new VolumeProbe(directory, () -> TimeUnit.SECONDS.toNanos(timeSeconds), syncs::add);
    timeSeconds = 6;
    assertThat(probe.isHung()).isFalse();
    timeSeconds = 18;
    assertThat(probe.isHung()).isTrue();

    syncs.remove().run();

    assertThat(probe.isHung()).as("after the slow sync").isTrue();
    timeSeconds = 19;
    assertThat(probe.isHung()).as("during the next sync").isTrue();
    syncs.remove().run();
    assertThat(probe.isHung()).as("after a fast sync").isFalse();
  }
}
