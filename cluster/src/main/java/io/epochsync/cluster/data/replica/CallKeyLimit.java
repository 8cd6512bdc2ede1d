package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.api.AdminCall.KeyShare;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new idempotency keys while those of a leader's partition have their share of the heap,
 * and new calls on a target that has too many results. No replica may drop either early. Owned by
 * the event loop.
 */
final class CallKeyLimit {
  private static final long MIN_SHARD_BYTES = 1 << 20;
  private static final int KEY_BYTES = 150;

  /** Less than the largest step of the ledger's clock. */
  private static final long TICK_MILLIS = 5_000;

  private final EventLoop loop;
  private final long shardKeyCount;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionReplica replica;
  private final Consumer<Command> commit;

  /** The time on the ledger's clock at which the results of all full targets have expired. */
  private long targetExpiryMillis = -1;

  private boolean isTickScheduled;
  private boolean isClosed;

  CallKeyLimit(
      EventLoop loop,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas,
      PartitionReplica replica,
      Consumer<Command> commit) {
    this.loop = loop;
    this.replicas = replicas;
    this.replica = replica;
    this.commit = commit;
    shardKeyCount =
        Math.max(MIN_SHARD_BYTES, config.memory().getGrantedBytes(MemoryGrant.KEYS)) / KEY_BYTES;
  }

  /** Returns the error for {@code command}, or null unless it adds a key above {@code share}. */
  @Nullable ApiException findRefusal(Command command, KeyShare share) {
    Long id =
        switch (command) {
          case Command.RecordCall call -> call.id();
          case Command.RunOnce once -> once.id();
          default -> null;
        };
    if (id == null || !hasKeys(share) || getLedger().findCall(id) != null) {
      return null;
    }
    scheduleTick();
    return ApiException.createOverload(
        "partition %d stores %d idempotency keys, and the heap of its leader permits no more until some expire"
            .formatted(replica.partition, getLedger().getCallCount()),
        TICK_MILLIS);
  }

  /**
   * Returns the error for {@code submit}, or null if its result fits. Its target must be loaded.
   */
  @Nullable ApiException findTargetRefusal(Command.Submit submit) {
    Directory directory = replica.getState().getDirectory();
    scheduleExpiry();
    Long expiryMillis = directory.findSpaceMillis(submit.target(), submit.request());
    if (expiryMillis == null) {
      return null;
    }
    targetExpiryMillis = Math.max(targetExpiryMillis, expiryMillis + 1);
    scheduleTick();
    return ApiException.createOverload(
        "%s stores the results of %d recent calls or more, and accepts this one only when some have expired"
            .formatted(submit.target().id(), CallLedger.MAX_TARGET_OPERATIONS),
        TICK_MILLIS);
  }

  /** Lets the results of a large target expire on an idle partition too, before any refusal. */
  void scheduleExpiry() {
    if (getLedger().hasLargeTarget()) {
      scheduleTick();
    }
  }

  void close() {
    isClosed = true;
  }

  /** Returns whether the partition has its part of the shard's keys for {@code share}. */
  private boolean hasKeys(KeyShare share) {
    return (long) getLedger().getCallCount() * replicas.values().size()
        >= share.getLimit(shardKeyCount);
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
          if (!isClosed
              && (hasKeys(KeyShare.PART)
                  || getLedger().hasLargeTarget()
                  || getLedger().getClockMillis() < targetExpiryMillis)) {
            commit.accept(new Command.Trim(List.of()));
            scheduleTick();
          }
        });
  }
}
