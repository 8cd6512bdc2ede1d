package io.epochsync.cluster.control.state;

import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.log.LogInspection;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.runtime.StateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link ClusterState}, and the file that keeps it across restarts. The copy
 * holds only committed records, but can be arbitrarily old. Runs on the event loop.
 */
public final class StateCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateCache.class);

  /** The disk ID of a data directory that must not take part in creating a cluster. */
  public static final long NO_DISK_ID = 0;

  private final ClusterState state = new ClusterState();
  private final DetectedLosses losses = new DetectedLosses();
  private final List<Runnable> topologyListeners = new ArrayList<>();
  private final List<Consumer<byte[]>> changeListeners = new ArrayList<>();
  private final EventLoop loop;
  private final StateFile file;
  private final ErasureRecord erasureRecord;
  private final ClusterIdFile clusterIdFile;
  private final int localNode;
  private final LevelRange supportedLevels;
  private volatile long diskId = NO_DISK_ID;
  private @Nullable String restoreName;
  private long durableVersion;
  private boolean hasHadReplica;

  private StateCache(NodeRuntime runtime, int localNode) {
    loop = runtime.getMainLoop();
    supportedLevels = runtime.supportedLevels();
    this.localNode = localNode;
    file = new StateFile(loop, runtime.disk(), CacheContent.FILE_NAME);
    clusterIdFile = new ClusterIdFile(loop, runtime.disk());
    erasureRecord = new ErasureRecord(loop, runtime.disk());
  }

  /**
   * Reads the file, or creates it. A file of another node, or with an unsupported feature level,
   * halts the event loop.
   */
  public static void load(
      NodeRuntime runtime, ClusterNodeConfig config, Consumer<StateCache> continuation) {
    int localNode = config.nodeId();
    StateCache cache = new StateCache(runtime, localNode);
    cache.restoreName = config.restoreName();
    cache.file.readContent(
        content -> {
          if (content.bytes().length > 0) {
            CacheContent stored = CacheContent.decode(content.bytes());
            cache.restoreContent(stored);
            if (stored.isFromEarlierRelease()) {
              cache.saveAndContinue(continuation);
            } else {
              continuation.accept(cache);
            }
          } else if (content.damage() != null) {
            LOGGER.error(
                "Node {} fetches the cluster state from its seeds: {}",
                localNode,
                content.damage());
            continuation.accept(cache);
          } else {
            cache.createFile(runtime, continuation);
          }
        });
  }

  public static String describeOtherOwner(int localNode, int ownerNode) {
    return "nodeId is " + localNode + ", but the data directory belongs to node " + ownerNode;
  }

  /** Returns the live copy. Change it only through {@link #applyChanges}. */
  public ClusterState getState() {
    return state;
  }

  /** Any thread may call this method. */
  public DetectedLosses getLosses() {
    return losses;
  }

  public LevelRange getSupportedLevels() {
    return supportedLevels;
  }

  public int getLocalNode() {
    return localNode;
  }

  /**
   * Returns the random ID of a new data directory, or {@link #NO_DISK_ID}. Any thread may call this
   * method.
   */
  public long getDiskId() {
    return diskId;
  }

  public ErasureRecord getErasureRecord() {
    return erasureRecord;
  }

  public ClusterIdFile getClusterIdFile() {
    return clusterIdFile;
  }

  /** See {@link CacheContent#selectRestoreName}. */
  public @Nullable String getRestoreName() {
    return restoreName;
  }

  public long getDurableVersion() {
    return durableVersion;
  }

  /** Ends {@link ShardStateCache#canBootstrap} permanently. */
  public void finishBootstrap() {
    diskId = NO_DISK_ID;
    saveFile();
  }

  /** Runs {@code listener} as a new task after each change of a node or a placement. */
  public void addTopologyListener(Runnable listener) {
    topologyListeners.add(listener);
  }

  /**
   * Applies the output of {@link ClusterState#encodeChanges}, and saves it in the background.
   *
   * @throws IllegalStateException if this node does not support the committed feature level
   */
  public void applyChanges(byte[] changes) {
    long oldTopologyVersion = state.getTopologyVersion();
    long oldVersion = state.getVersion();
    if (state.applyChanges(changes)) {
      state.requireSupportedLevel(supportedLevels);
      if (erasureRecord.isNewDirectory()) {
        checkNewDirectory(oldVersion);
      }
      saveFile();
      changeListeners.forEach(listener -> listener.accept(changes));
    }
    if (state.getTopologyVersion() != oldTopologyVersion) {
      topologyListeners.forEach(loop::execute);
    }
  }

  /**
   * Returns a copy for the shard {@code shardIndex}. Each change reaches it before any later
   * message from {@code main}.
   */
  public ShardStateCache createShardCopy(Shard main, int shardIndex) {
    ShardStateCache copy = new ShardStateCache(localNode, this::getDiskId, state.encodeChanges(0));
    changeListeners.add(changes -> main.sendTask(shardIndex, () -> copy.applyChanges(changes)));
    return copy;
  }

  /** Halts the node, which could otherwise route a team to another partition than its peers do. */
  public void haltOnDivergence() {
    loop.halt(
        new IllegalStateException(
            "the controller has lost changes that node "
                + localNode
                + " has cached, up to version "
                + state.getVersion()
                + "; restore the controller's current disks, or accept the loss by deleting this node's file "
                + CacheContent.FILE_NAME));
  }

  /** Completes when the current state is durable. */
  public CompletableFuture<Void> saveFile() {
    long version = state.getVersion();
    return file.writeContent(this::encodeFile)
        .thenRun(() -> durableVersion = Math.max(durableVersion, version));
  }

  /** Completes when the cache no longer uses the disk. */
  public CompletableFuture<Void> close() {
    return CompletableFuture.allOf(file.close(), erasureRecord.close());
  }

  /**
   * A node that was cut off gets only the latest version of its record, so each change after {@code
   * oldVersion} can hide a removal. That matters once the node can have received data.
   */
  private void checkNewDirectory(long oldVersion) {
    if (hasHadReplica && state.getVersionOf(state.getNode(localNode)) > oldVersion) {
      erasureRecord.recordPossibleRemoval();
    }
    hasHadReplica |=
        state.getPartitionPlacements().stream()
            .anyMatch(placement -> placement.findMember(localNode) != null);
  }

  /**
   * A directory with data is not new: a cluster that it helped to create would delete its replicas.
   */
  private void createFile(NodeRuntime runtime, Consumer<StateCache> continuation) {
    loop.runInBackground(
        EventLoop.Priority.MAINTENANCE,
        () -> {
          try {
            return LogInspection.hasSegments(runtime.disk())
                || !runtime.stores().listGroups().isEmpty();
          } catch (IOException error) {
            throw new UncheckedIOException("cannot list the write-ahead log", error);
          }
        },
        hasData -> {
          if (!hasData) {
            erasureRecord.markDirectoryNew();
            diskId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
          }
          saveAndContinue(continuation);
        });
  }

  private void saveAndContinue(Consumer<StateCache> continuation) {
    Futures.continueOnLoop(loop, saveFile(), _ -> continuation.accept(this), loop::halt);
  }

  private byte[] encodeFile() {
    return new CacheContent(
            CacheContent.FORMAT_VERSION, localNode, diskId, state.encodeChanges(0), restoreName)
        .encode();
  }

  private void restoreContent(CacheContent content) {
    if (content.node() != localNode) {
      throw new IllegalStateException(describeOtherOwner(localNode, content.node()));
    }
    diskId = content.diskId();
    state.applyChanges(content.changes());
    state.requireSupportedLevel(supportedLevels);
    durableVersion = state.getVersion();
    restoreName = content.selectRestoreName(restoreName, state.getHistory());
  }
}
