package io.epochsync.cluster.runtime;

/**
 * The condition of one admission queue, for metrics. Weights are in the queue's own unit.
 *
 * @param waitMillis the age of the first waiting task, or 0
 * @param delayedCount the tasks that had to wait since the node started
 * @param refusedCount the tasks that were refused or canceled since the node started
 */
public record QueueStatistics(
    String name,
    long window,
    long runningWeight,
    long queuedWeight,
    long waitMillis,
    long delayedCount,
    long refusedCount) {
  QueueStatistics combineWith(QueueStatistics other) {
    return new QueueStatistics(
        name,
        window + other.window,
        runningWeight + other.runningWeight,
        queuedWeight + other.queuedWeight,
        Math.max(waitMillis, other.waitMillis),
        delayedCount + other.delayedCount,
        refusedCount + other.refusedCount);
  }
}
