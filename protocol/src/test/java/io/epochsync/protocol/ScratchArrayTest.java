package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ScratchArrayTest {
  private final ScratchBudget budget = new ScratchBudget(1 << 20);

  @Test
  void largeArraysAreRetainedOnlyWithinTheBudget() {
    assertThat(isRetained(new ScratchArray(budget), 400_000)).isTrue();
    assertThat(isRetained(new ScratchArray(budget), 400_000)).isFalse();
    assertThat(isRetained(new ScratchArray(budget), 100_000)).isTrue();
  }

  @Test
  void shareOfAnEndedThreadIsReused() throws InterruptedException {
    ScratchArray scratch = new ScratchArray(budget);
    assertThat(isRetained(new ScratchArray(budget), 100_000)).isTrue();
    Thread thread = new Thread(() -> scratch.acquireArray(400_000));
    thread.start();
    thread.join();

    assertThat(isRetained(scratch, 400_000)).isTrue();
    assertThat(isRetained(new ScratchArray(budget), 400_000)).isFalse();
  }

  @Test
  void smallArraysNeedNoBudget() {
    assertThat(isRetained(new ScratchArray(new ScratchBudget(0)), 32 << 10)).isTrue();
  }

  private static boolean isRetained(ScratchArray scratch, int length) {
    byte[] first = scratch.acquireArray(length);
    return first == scratch.acquireArray(length);
  }
}
