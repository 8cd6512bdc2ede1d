package io.epochsync.cluster.control.state;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link ClusterState}, and the file that keeps it across restarts. The copy
 * holds only committed records, but can be arbitrarily old. Runs on the event loop.
 */
public final class StateCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateCache.class);
  private static final String FILE_NAME = "cluster-view";
  private static final int FORMAT_VERSION = 1;

  /** The disk ID of a data directory that must not take part in creating a cluster. */
  public static final long NO_DISK_ID = 0;

  private final ClusterState state = new ClusterState();
  private final List<Runnable> topologyListeners = new ArrayList<>();
  private final EventLoop loop;
  private final StateFile file;
  private final int localNode;
  private long diskId = NO_DISK_ID;
  private long durableVersion;

  private StateCache(EventLoop loop, Disk disk, int localNode) {
    this.loop = loop;
    this.localNode = localNode;
    file = new StateFile(loop, disk, FILE_NAME);
  }

  /** Reads the file, or creates it. A file of another node halts the event loop. */
  public static void load(
      EventLoop loop, Disk disk, int localNode, Consumer<StateCache> continuation) {
    StateCache cache = new StateCache(loop, disk, localNode);
    cache.file.readContent(
        content -> {
          if (content.bytes().length > 0) {
            cache.decodeFile(content.bytes());
            continuation.accept(cache);
          } else if (content.damage() != null) {
            LOGGER.error(
                "Node {} fetches the cluster state from its seeds: {}",
                localNode,
                content.damage());
            continuation.accept(cache);
          } else {
            cache.diskId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
            Futures.continueOnLoop(
                loop, cache.saveFile(), _ -> continuation.accept(cache), loop::halt);
          }
        });
  }

  /** Returns the live copy. Change it only through {@link #applyChanges}. */
  public ClusterState getState() {
    return state;
  }

  public int getLocalNode() {
    return localNode;
  }

  /** Returns the random ID of a new data directory, or {@link #NO_DISK_ID}. */
  public long getDiskId() {
    return diskId;
  }

  public long getDurableVersion() {
    return durableVersion;
  }

  /** Returns whether this data directory helped to create the cluster and has groups to start. */
  public boolean canBootstrap() {
    return state.getSettings().founderDiskIds().contains(diskId);
  }

  /** Ends {@link #canBootstrap} permanently. */
  public void finishBootstrap() {
    diskId = NO_DISK_ID;
    saveFile();
  }

  /** Runs {@code listener} as a new task after each change of a node or a placement. */
  public void addTopologyListener(Runnable listener) {
    topologyListeners.add(listener);
  }

  /** Applies the output of {@link ClusterState#encodeChanges}, and saves it in the background. */
  public void applyChanges(byte[] changes) {
    long oldTopologyVersion = state.getTopologyVersion();
    if (state.applyChanges(changes)) {
      saveFile();
    }
    if (state.getTopologyVersion() != oldTopologyVersion) {
      topologyListeners.forEach(loop::execute);
    }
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
                + FILE_NAME));
  }

  /** Completes when the current state is durable. */
  public CompletableFuture<Void> saveFile() {
    long version = state.getVersion();
    return file.writeContent(this::encodeFile)
        .thenRun(() -> durableVersion = Math.max(durableVersion, version));
  }

  /** Completes when the cache no longer uses the disk. */
  public CompletableFuture<Void> close() {
    return file.close();
  }

  private byte[] encodeFile() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeVarint(localNode)
        .writeLong(diskId)
        .writeBytes(state.encodeChanges(0))
        .toByteArray();
  }

  private void decodeFile(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion(FILE_NAME, FORMAT_VERSION);
    int storedNode = reader.readVarintAsInt();
    if (storedNode != localNode) {
      throw new IllegalStateException(
          "nodeId is " + localNode + ", but the data directory belongs to node " + storedNode);
    }
    diskId = reader.readLong();
    state.applyChanges(reader.readBytes());
    durableVersion = state.getVersion();
  }
}
