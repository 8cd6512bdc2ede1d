package io.epochsync.consensus.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One FIFO queue of tasks for each {@link WorkClass}, and the rule that selects the next: the
 * highest class that has used less than its guaranteed share, or else the highest class. Any thread
 * may add tasks. The other methods need one thread or a lock.
 */
public final class ClassQueues {
  private static final WorkClass[] CLASSES = WorkClass.values();

  /** A class saves its unused share for this long, which covers the wait for a running task. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A task is charged at most this, so that a pause of the process excludes no class for long. */
  private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final List<Queue<Runnable>> queues = new ArrayList<>();
  private final double coreCount;

  /** For each class, when its share will have paid for its tasks. */
  private final long[] dueNanos = new long[CLASSES.length];

  /** {@code isGuaranteed} is whether {@code task} counts against the share of its class. */
  public record Selection(Runnable task, WorkClass workClass, boolean isGuaranteed) {}

  /** The shares are those of {@code coreCount} cores, from {@code nowNanos} on. */
  public ClassQueues(double coreCount, long nowNanos) {
    this.coreCount = coreCount;
    Arrays.fill(dueNanos, nowNanos);
    while (queues.size() < CLASSES.length) {
      queues.add(new ConcurrentLinkedQueue<>());
    }
  }

  public void addTask(WorkClass workClass, Runnable task) {
    queues.get(workClass.ordinal()).add(task);
  }

  public boolean hasTasks(WorkClass workClass) {
    return !queues.get(workClass.ordinal()).isEmpty();
  }

  /** Returns whether a task of {@code lowestClass} or a higher one waits. */
  public boolean hasTasksDownTo(WorkClass lowestClass) {
    for (int index = 0; index <= lowestClass.ordinal(); index++) {
      if (!queues.get(index).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return !hasTasksDownTo(WorkClass.BACKGROUND);
  }

  public void clear() {
    queues.forEach(Queue::clear);
  }

  /** Removes the next task, or returns null if there is none. */
  public @Nullable Selection pollTask(long nowNanos) {
    return pollTask(nowNanos, _ -> true, _ -> true);
  }

  /**
   * Removes the next task of a class that {@code mayUseShare} or {@code mayUseSpareTime}, or
   * returns null.
   */
  public @Nullable Selection pollTask(
      long nowNanos, Predicate<WorkClass> mayUseShare, Predicate<WorkClass> mayUseSpareTime) {
    WorkClass highest = null;
    for (WorkClass workClass : CLASSES) {
      if (hasTasks(workClass)) {
        if (nowNanos - dueNanos[workClass.ordinal()] >= 0 && mayUseShare.test(workClass)) {
          return takeTask(workClass, true);
        }
        if (highest == null && mayUseSpareTime.test(workClass)) {
          highest = workClass;
        }
      }
    }
    return highest == null ? null : takeTask(highest, false);
  }

  /** Records that {@code selection} has started at {@code startNanos} and taken {@code nanos}. */
  public void chargeTask(Selection selection, long startNanos, long nanos) {
    if (selection.isGuaranteed) {
      int index = selection.workClass.ordinal();
      dueNanos[index] =
          startNanos
              + Math.max(dueNanos[index] - startNanos, -MAX_CREDIT_NANOS)
              + (long)
                  (Math.min(nanos, MAX_CHARGE_NANOS)
                      * 100
                      / (selection.workClass.sharePercent * coreCount));
    }
  }

  private Selection takeTask(WorkClass workClass, boolean isGuaranteed) {
    return new Selection(queues.get(workClass.ordinal()).remove(), workClass, isGuaranteed);
  }
}
