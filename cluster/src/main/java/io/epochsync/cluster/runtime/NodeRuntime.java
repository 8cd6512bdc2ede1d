package io.epochsync.cluster.runtime;

import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.StoreProvider;
import java.util.List;
import java.util.function.Supplier;

/**
 * The threads, clocks, files and sockets of one node. Their creator closes them after {@code
 * ClusterNode.stop}.
 *
 * @param loops the loop of each shard, the main one first
 * @param disk the directory of the write-ahead log and of the cached cluster view
 * @param network listening, but not started
 * @param supportedLevels the feature levels at which the node can run
 */
public record NodeRuntime(
    List<? extends EventLoop> loops,
    Disk disk,
    Network network,
    StoreProvider stores,
    LevelRange supportedLevels,
    Supplier<CpuUsage> cpuUsage) {

  public static final String RELEASE_VERSION = "0.5.0";

  /** The feature levels at which this release runs. It also replays the entries of lower ones. */
  public static final LevelRange RELEASE_LEVELS =
      new LevelRange(FeatureLevel.ROLLING_UPGRADES, FeatureLevel.LATEST);

  public EventLoop getMainLoop() {
    return loops.getFirst();
  }
}
