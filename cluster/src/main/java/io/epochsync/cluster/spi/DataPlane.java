package io.epochsync.cluster.spi;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.cluster.api.ExportService;
import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.cluster.api.ReportService;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.runtime.BulkActivity;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.cluster.runtime.RuleViolation;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything on one shard that serves teams and patients. The control plane tells it which
 * partitions it holds. All methods run on the shard's loop unless they say otherwise. Its services
 * serve all partitions.
 */
public interface DataPlane {
  /**
   * Creates the data plane of each shard of a node that has joined a cluster, on that shard's loop.
   */
  interface Factory {
    DataPlane createDataPlane(RaftHost host, ClusterView view);
  }

  /** The replica of one partition on this node. */
  interface Replica {
    ReplicatedStateMachine getStateMachine();

    /** Starts to serve, with the Raft group that drives {@link #getStateMachine}. */
    void start(RaftGroup group);

    /** Returns a count of served work that never decreases, for load balancing. */
    long getLoadCounter();

    /** Describes a difference from a peer that no majority has decided yet, or returns null. */
    default @Nullable String findDigestMismatch() {
      return null;
    }

    /** Aborts the replica's pages. Completes when nothing uses its store any more. */
    CompletableFuture<Void> close();
  }

  /**
   * Loads a partition from {@code store} in the background. The future fails with {@link
   * CorruptStoreException} if the store is damaged, and with {@link MalformedDataException} if its
   * format is unknown.
   *
   * @param failureHandler called at most once, if the replica cannot continue. Only a {@link
   *     CorruptStoreException} permits deleting its data.
   */
  CompletableFuture<Replica> openReplica(
      int partition, Store store, Consumer<RuntimeException> failureHandler);

  /** Any thread may call this method. */
  SyncService getSyncService();

  /** Any thread may call this method. */
  AdminService getAdminService();

  /** Any thread may call this method. */
  ReportService getReportService();

  /** Any thread may call this method. */
  HeldWriteService getHeldWriteService();

  /** Any thread may call this method. */
  ExportService getExportService();

  /** Any thread may call this method. */
  AttachmentService getAttachmentService();

  default BulkActivity getBulkActivity() {
    return BulkActivity.NONE;
  }

  /** Returns the bulk pushes that wait for their admission. */
  default int countWaitingPushes() {
    return 0;
  }

  /** Records that catch-ups or imports wait on many nodes. */
  default void recordClusterBacklog() {}

  /** Returns whether all work that no request waits for should be postponed. */
  default boolean isInStorm() {
    return false;
  }

  /** Returns the milliseconds of some of the live pushes that ended since the previous call. */
  default List<Long> takeRequestLatencies() {
    return List.of();
  }

  /** Returns whether new data is refused once a partition has no majority without this node. */
  default boolean hasDiskShortage() {
    return false;
  }

  default NodeCapacity measureCapacity() {
    return new NodeCapacity(Long.MAX_VALUE, 0);
  }

  /** Takes the changes of other nodes' capacities. Each answer to a heartbeat calls this method. */
  default void updateCapacities(List<NodeCapacity.Report> changes) {}

  /**
   * Tells the leader that this node has closed its replica, so that no fence waits for its lease.
   */
  default CompletableFuture<?> releaseLease(int partition) {
    return CompletableFuture.allOf();
  }

  default boolean leadsPartition(int partition) {
    return false;
  }

  /** Returns the number of pulls that this shard has passed to a follower. */
  default long getMovedReaderCount() {
    return 0;
  }

  /** Returns how far the newest backup is behind, or 0 if this node knows of none. */
  default long getBackupLagMillis() {
    return 0;
  }

  default Map<RuleViolation, Long> getViolationCounts() {
    return Map.of();
  }

  default Map<SchedulingDecision, Long> getDecisionCounts() {
    return Map.of();
  }

  default List<QueueStatistics> collectQueueStatistics() {
    return List.of();
  }

  /** Returns the age of the oldest purge in this shard's directories that is not erased, or 0. */
  long getOldestUnerasedPurgeAgeMillis();
}
