package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.data.DataPlaneConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new idempotency keys while those of a leader's partition have their share of the heap.
 * Every replica keeps them in memory, and none may drop one early. Owned by the event loop.
 */
final class CallKeyLimit {
  /** The part of the pool that the keys of a shard may have, in the heap outside the pool. */
  private static final int POOL_DIVISOR = 3;

  private static final long MIN_SHARD_BYTES = 1 << 20;
  private static final int KEY_BYTES = 150;

  /** Less than the largest step of the ledger's clock. */
  private static final long TICK_MILLIS = 5_000;

  private final EventLoop loop;
  private final long shardKeyCount;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionReplica replica;
  private final CommandQueue commands;
  private boolean isTickScheduled;
  private boolean isClosed;

  CallKeyLimit(
      EventLoop loop,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      PartitionReplica replica,
      CommandQueue commands) {
    this.loop = loop;
    this.replicas = replicas;
    this.replica = replica;
    this.commands = commands;
    shardKeyCount =
        Math.max(MIN_SHARD_BYTES, config.memory().getTotalBytes() / POOL_DIVISOR) / KEY_BYTES;
  }

  /**
   * Returns the error for {@code command}, or null unless it adds a key that does not fit. A batch
   * has thousands of keys, so with {@code isPart} only half fit, and a single revoke still does.
   */
  @Nullable ApiException findRefusal(Command command, boolean isPart) {
    Long id =
        switch (command) {
          case Command.RecordCall call -> call.id();
          case Command.RunOnce once -> once.id();
          default -> null;
        };
    if (id == null
        || !hasKeys(isPart ? shardKeyCount / 2 : shardKeyCount)
        || getLedger().findCall(id) != null) {
      return null;
    }
    scheduleTick();
    return ApiException.createOverload(
        "partition %d stores %d idempotency keys, and the heap of its leader permits no more until some expire"
            .formatted(replica.partition, getLedger().getCallCount()),
        TICK_MILLIS);
  }

  void close() {
    isClosed = true;
  }

  /** Returns whether the partition has its share of the shard's {@code keyCount}. */
  private boolean hasKeys(long keyCount) {
    return (long) getLedger().getCallCount() * replicas.values().size() >= keyCount;
  }

  private CallLedger getLedger() {
    return replica.getState().getDirectory().getCallLedger();
  }

  /**
   * Only log entries advance the clock by which keys expire, so an idle partition needs empty ones.
   */
  private void scheduleTick() {
    if (isTickScheduled) {
      return;
    }
    isTickScheduled = true;
    loop.schedule(
        TICK_MILLIS,
        () -> {
          isTickScheduled = false;
          if (!isClosed && hasKeys(shardKeyCount / 2)) {
            var _ = commands.commit(new Command.Trim(List.of()));
            scheduleTick();
          }
        });
  }
}
