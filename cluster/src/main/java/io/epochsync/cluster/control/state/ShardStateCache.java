package io.epochsync.cluster.control.state;

import java.util.function.LongSupplier;

/** One shard's copy of the {@link StateCache}. Owned by the shard's loop. */
public final class ShardStateCache {
  private final ClusterState state = new ClusterState();
  private final int localNode;
  private final LongSupplier diskId;
  private Runnable topologyListener = () -> {};

  ShardStateCache(int localNode, LongSupplier diskId, byte[] changes) {
    this.localNode = localNode;
    this.diskId = diskId;
    state.applyChanges(changes);
  }

  public ClusterState getState() {
    return state;
  }

  public int getLocalNode() {
    return localNode;
  }

  /** Returns whether this data directory helped to create the cluster and has groups to start. */
  public boolean canBootstrap() {
    return state.getSettings().founderDiskIds().contains(diskId.getAsLong());
  }

  /** Sets the task that runs after each change of a node or a placement. */
  public void setTopologyListener(Runnable listener) {
    topologyListener = listener;
  }

  void applyChanges(byte[] changes) {
    long oldTopologyVersion = state.getTopologyVersion();
    state.applyChanges(changes);
    if (state.getTopologyVersion() != oldTopologyVersion) {
      topologyListener.run();
    }
  }
}
