package io.epochsync.consensus.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClassQueuesTest {
  private static final long MILLISECOND = 1_000_000;

  private final ClassQueues queues = new ClassQueues(1, 0);
  private final Map<WorkClass, Long> usedNanos = new EnumMap<>(WorkClass.class);
  private long nowNanos;

  @Test
  void everyClassGetsItsShareWhateverTheLengthOfItsTasks() {
    for (WorkClass workClass : WorkClass.values()) {
      addEndlessTask(workClass, (1 + workClass.ordinal() % 3) * MILLISECOND / 10);
    }
    runUntil(10_000 * MILLISECOND);
    for (WorkClass workClass : WorkClass.values()) {
      assertThat(getUsedPercent(workClass)).isCloseTo(workClass.sharePercent, within(2.1));
      assertThat(getUsedPercent(workClass)).isGreaterThan(0.95 * workClass.sharePercent);
    }
  }

  @Test
  void highestWaitingClassGetsTheUnusedShares() {
    addEndlessTask(WorkClass.BULK_PUSH, MILLISECOND);
    addEndlessTask(WorkClass.RESYNC, MILLISECOND);
    runUntil(10_000 * MILLISECOND);
    assertThat(getUsedPercent(WorkClass.BULK_PUSH)).isCloseTo(95, within(0.2));
  }

  @Test
  void spareTimeIsNotChargedToTheShare() {
    addEndlessTask(WorkClass.BACKGROUND, MILLISECOND);
    runUntil(10_000 * MILLISECOND);
    usedNanos.clear();
    addEndlessTask(WorkClass.LIVE, MILLISECOND);
    runUntil(11_000 * MILLISECOND);
    assertThat(usedNanos.get(WorkClass.BACKGROUND)).isBetween(28 * MILLISECOND, 32 * MILLISECOND);
  }

  @Test
  void liveTasksOvertakeABacklogInTheirOrder() {
    addEndlessTask(WorkClass.BULK_PULL, MILLISECOND);
    runUntil(100 * MILLISECOND);
    List<Integer> order = new ArrayList<>();
    queues.addTask(WorkClass.LIVE, () -> order.add(1));
    queues.addTask(WorkClass.LIVE, () -> order.add(2));
    runUntil(101 * MILLISECOND);
    assertThat(order).containsExactly(1, 2);
  }

  private double getUsedPercent(WorkClass workClass) {
    return 100.0 * usedNanos.get(workClass) / nowNanos;
  }

  private void addEndlessTask(WorkClass workClass, long taskNanos) {
    queues.addTask(
        workClass,
        () -> {
          nowNanos += taskNanos;
          usedNanos.merge(workClass, taskNanos, Long::sum);
          addEndlessTask(workClass, taskNanos);
        });
  }

  private void runUntil(long endNanos) {
    while (nowNanos < endNanos) {
      long startNanos = nowNanos;
      ClassQueues.Selection next = queues.pollTask(startNanos);
      next.task().run();
      queues.chargeTask(next, startNanos, nowNanos - startNanos);
    }
  }
}
