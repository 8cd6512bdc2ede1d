package io.epochsync.cluster.data;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.data.sync.NodeBacklog;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Shard;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Creates the data plane of each shard of one node, and has what they share. Thread-safe. */
public final class DataPlanes implements DataPlane.Factory {
  /** Passes each call to the shard that owns its partition. */
  public final SyncService syncService = new SyncDispatcher(this);

  final DeviceQuota createdPatientQuota;
  final DeviceQuota heldWriteQuota;
  final NodeBacklog readerBacklog = new NodeBacklog();

  private final LongSupplier clock;
  private final DataPlaneConfig config;
  private final Map<Integer, ShardDataPlane> planesByShard = new ConcurrentHashMap<>();
  private volatile long leaderGainMillis = Long.MIN_VALUE / 2;

  /** {@code clock} returns monotonic milliseconds. */
  public DataPlanes(LongSupplier clock, DataPlaneConfig config) {
    this.clock = clock;
    this.config = config;
    createdPatientQuota = new DeviceQuota(clock, config.quotas().createdPatientCount());
    heldWriteQuota = new DeviceQuota(clock, config.quotas().heldWriteCount());
  }

  @Override
  public DataPlane createDataPlane(RaftHost host, ClusterView view) {
    Shard shard = host.getShard();
    ShardDataPlane plane =
        new ShardDataPlane(this, host, view, config.createShardConfig(shard.getCount()));
    planesByShard.put(shard.getIndex(), plane);
    return plane;
  }

  /** Returns the service that runs every call on the shard {@code shardIndex}. */
  public SyncService getShardService(int shardIndex) {
    return getPlane(shardIndex).localSyncService;
  }

  /** Returns the time since this node last became the leader of a partition. */
  public long getLeaderGainAgeMillis() {
    return clock.getAsLong() - leaderGainMillis;
  }

  void recordLeaderGain() {
    leaderGainMillis = clock.getAsLong();
  }

  ShardDataPlane getPlane(int shardIndex) {
    return requireNonNull(planesByShard.get(shardIndex), "the node has not started all shards");
  }
}
