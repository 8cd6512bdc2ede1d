package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.WorkClass;
import io.epochsync.core.model.PartitionTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits a shard's bulk writes under one {@link BulkLimit}. Unparsed pushes and the commands of its
 * leaders wait in one queue, by the arrival of their requests, so a push is parsed just before its
 * commands can start. Nothing counts while it waits for another node's queue or for a mirror.
 *
 * <p>A slow command stops counting for the shard, so that its partition blocks no other. It counts
 * for its partition until it ends, so a slow partition gets no more work. Owned by the event loop.
 */
public final class BulkWriteScheduler {
  private static final long ADJUSTMENT_INTERVAL_MILLIS = 100;

  /** A command is slow if it takes this long, and several times as long as the mean. */
  private static final long MIN_HOLD_MILLIS = 500;

  private static final int HOLD_FACTOR = 4;
  private static final int MEAN_COMMAND_COUNT = 32;
  private static final long RECENT_MILLIS = 1_000;

  /** The JSON of ordinary mutations is about this much larger than the weight of their command. */
  private static final int BODY_BYTES_PER_WEIGHT = 3;

  private final EventLoop loop;
  private final long maxQueuedBytes;
  private final BulkLimit limit = new BulkLimit();
  private final AdmissionQueue shardQueue;
  private final PartitionTable<AdmissionQueue> partitionQueues = new PartitionTable<>();
  private final Map<String, Long> firstArrivalMillisByTeam = new HashMap<>();
  private double meanCommandMillis;
  private long unparsedBytes;
  private int unparsedPushCount;
  private long lastBacklogMillis = Long.MIN_VALUE / 2;

  BulkWriteScheduler(EventLoop loop, long maxQueuedBytes) {
    this.loop = loop;
    this.maxQueuedBytes = maxQueuedBytes;
    shardQueue =
        new AdmissionQueue(
            loop,
            WorkClass.BULK_PUSH,
            "writes",
            limit::getBytes,
            maxQueuedBytes,
            this::getHoldMillis);
    loop.schedule(ADJUSTMENT_INTERVAL_MILLIS, this::adjustLimit);
  }

  /**
   * Starts {@code parse} for a push whose request has {@code bodyBytes}, and passes it the deadline
   * by which it was queued. The waiting pushes of one {@code team} start together. Their tablets
   * then pull together, so no push invalidates a block or state between its readers.
   */
  public <T> CompletableFuture<T> submitParse(
      @Nullable String team,
      int bodyBytes,
      RequestDeadline deadline,
      Function<RequestDeadline, CompletableFuture<T>> parse) {
    // In a lasting overload, overtaking would starve the teams with few tablets.
    long arrivalMillis =
        team == null || shardQueue.getWaitMillis() > BulkLimit.TARGET_WAIT_MILLIS
            ? deadline.arrivalMillis()
            : firstArrivalMillisByTeam.computeIfAbsent(team, _ -> deadline.arrivalMillis());
    RequestDeadline queued =
        new RequestDeadline(arrivalMillis, deadline.expiryMillis(), deadline.isAbandoned());
    unparsedBytes += bodyBytes;
    unparsedPushCount++;
    return shardQueue
        .submit(Math.ceilDiv(bodyBytes, BODY_BYTES_PER_WEIGHT), queued, () -> parse.apply(queued))
        .whenComplete(
            (_, _) -> {
              unparsedBytes -= bodyBytes;
              unparsedPushCount--;
              firstArrivalMillisByTeam.remove(team, arrivalMillis);
            });
  }

  /** Starts {@code commit} for a command of {@code partition}, which this node leads. */
  public <T> CompletableFuture<T> submitCommand(
      int partition, long weight, RequestDeadline deadline, Supplier<CompletableFuture<T>> commit) {
    return partitionQueues
        .computeIfAbsent(partition, this::createPartitionQueue)
        .submit(
            weight, deadline, () -> shardQueue.submit(weight, deadline, () -> runCommand(commit)));
  }

  /** Records a live push that was answered {@code delayMillis} after its arrival. */
  public void recordLivePush(long delayMillis) {
    limit.recordLivePush(loop.getMonotonicMillis(), delayMillis);
  }

  public int getUnparsedPushCount() {
    return unparsedPushCount;
  }

  public boolean isPaused() {
    return shardQueue.isPaused();
  }

  public void setPaused(boolean isPaused) {
    shardQueue.setPaused(isPaused);
  }

  boolean hasLivePushes() {
    return limit.hasLivePushes();
  }

  boolean wasRecentlyBusy() {
    return shardQueue.wasRecentlyBusy();
  }

  /** Returns whether more than a few pushes have recently waited to be parsed. */
  boolean hasPushBacklog() {
    return unparsedBytes > BulkLimit.MAX_BYTES
        || loop.getMonotonicMillis() - lastBacklogMillis < RECENT_MILLIS;
  }

  /** Includes what waits for a single partition. */
  QueueStatistics collectStatistics() {
    QueueStatistics node = shardQueue.collectStatistics();
    List<QueueStatistics> partitions =
        partitionQueues.values().stream().map(AdmissionQueue::collectStatistics).toList();
    return new QueueStatistics(
        node.name(),
        node.window(),
        node.runningWeight(),
        node.queuedWeight() + partitions.stream().mapToLong(QueueStatistics::queuedWeight).sum(),
        partitions.stream()
            .mapToLong(QueueStatistics::waitMillis)
            .reduce(node.waitMillis(), Math::max),
        node.delayedCount() + partitions.stream().mapToLong(QueueStatistics::delayedCount).sum(),
        node.refusedCount() + partitions.stream().mapToLong(QueueStatistics::refusedCount).sum());
  }

  private <T> CompletableFuture<T> runCommand(Supplier<CompletableFuture<T>> commit) {
    long startMillis = loop.getMonotonicMillis();
    return commit
        .get()
        .thenApply(
            result -> {
              meanCommandMillis +=
                  (loop.getMonotonicMillis() - startMillis - meanCommandMillis)
                      / MEAN_COMMAND_COUNT;
              return result;
            });
  }

  /** If every command is slow, admitting more would only make them slower. */
  private long getHoldMillis() {
    return Math.max(MIN_HOLD_MILLIS, (long) (HOLD_FACTOR * meanCommandMillis));
  }

  private AdmissionQueue createPartitionQueue(int partition) {
    return new AdmissionQueue(
        loop,
        WorkClass.BULK_PUSH,
        "writes to partition " + partition,
        limit::getBytes,
        maxQueuedBytes,
        () -> AdmissionQueue.NO_HOLD_LIMIT);
  }

  private void adjustLimit() {
    long nowMillis = loop.getMonotonicMillis();
    if (unparsedBytes > BulkLimit.MAX_BYTES) {
      lastBacklogMillis = nowMillis;
    }
    long waitMillis = shardQueue.getWaitMillis();
    long drainMillis = shardQueue.estimateDrainMillis();
    for (AdmissionQueue queue : partitionQueues.values()) {
      waitMillis = Math.max(waitMillis, queue.getWaitMillis());
      drainMillis = Math.max(drainMillis, queue.estimateDrainMillis());
      queue.scheduleDrain();
    }
    // A larger limit would only start a burst when the pause ends.
    limit.adjustLimit(nowMillis, waitMillis, isPaused() ? 0 : drainMillis);
    shardQueue.scheduleDrain();
    loop.schedule(ADJUSTMENT_INTERVAL_MILLIS, this::adjustLimit);
  }
}
