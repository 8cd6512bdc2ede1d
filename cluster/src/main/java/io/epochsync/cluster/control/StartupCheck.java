package io.epochsync.cluster.control;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.state.CacheContent;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.log.LogInspection;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.MetadataFile;
import io.epochsync.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Refuses a start with the wrong release, settings or data directory, before the node changes a
 * file.
 */
public final class StartupCheck {
  /** Tells whether the local node's ID is in use at an address. It blocks. */
  public interface NodeProbe {
    boolean isNodeRunning(String address, long clusterId, RestoreNames names);
  }

  /** Each probe costs a TLS handshake, and all nodes of a new cluster start together. */
  private static final int MAX_PROBED_SEED_COUNT = 16;

  private StartupCheck() {}

  /**
   * Checks the stored feature level against {@code levels}. If {@code disk} is empty or was written
   * by an earlier release, it also checks the running seeds and members. It blocks.
   *
   * @param peerProbe returns the levels of the running nodes among its addresses
   * @throws IOException if the node must not start
   */
  public static void checkRelease(
      ClusterNodeConfig config,
      Disk disk,
      LevelRange levels,
      Function<Collection<String>, Map<String, LevelRange>> peerProbe)
      throws IOException {
    ClusterState state = new ClusterState();
    byte[] bytes = readCacheFile(disk);
    if (bytes.length > 0) {
      try {
        CacheContent content = CacheContent.decode(bytes);
        state.applyChanges(content.changes());
        state.requireSupportedLevel(levels);
        String mismatch = state.isEmpty() ? null : state.getSettings().findMismatch(config);
        if (mismatch != null) {
          throw new IOException(mismatch);
        }
        if (!content.isFromEarlierRelease() && !state.isEmpty()) {
          return;
        }
      } catch (MalformedDataException | IllegalStateException error) {
        throw new IOException(
            "this release cannot open the data directory: " + error.getMessage(), error);
      }
    }
    for (Map.Entry<String, LevelRange> peer :
        peerProbe.apply(listPeerAddresses(config, state)).entrySet()) {
      if (!peer.getValue().overlaps(levels)) {
        throw new IOException(
            "the node at "
                + peer.getKey()
                + " runs a release that supports "
                + peer.getValue()
                + ", but this release supports "
                + levels
                + "; stop every node of that release first. No file was changed.");
      }
    }
  }

  /**
   * Refuses the directory of another node, and a copy of the directory of a node that still runs.
   * Call it after {@link #checkRelease}. It blocks.
   *
   * @throws IOException if the node must not start
   */
  public static void checkIdentity(ClusterNodeConfig config, Disk disk, NodeProbe probe)
      throws IOException {
    requireOwner(
        config, LogInspection.findOtherOwner(disk, config.nodeId()).orElse(config.nodeId()));
    byte[] bytes = readCacheFile(disk);
    if (bytes.length == 0) {
      return;
    }
    CacheContent content = CacheContent.decode(bytes);
    requireOwner(config, content.node());
    ClusterState state = new ClusterState();
    state.applyChanges(content.changes());
    NodeRecord recorded = state.findNode(config.nodeId());
    String address = recorded == null ? config.peerAddress() : recorded.descriptor().peerAddress();
    if (!address.equals(config.peerAddress())
        && probe.isNodeRunning(
            address,
            state.getSettings().clusterId(),
            state
                .getHistory()
                .getRestoreNames(
                    content.selectRestoreName(config.restoreName(), state.getHistory())))) {
      throw new IOException(
          "the data directory is a copy of that of node "
              + config.nodeId()
              + ", which runs at "
              + address
              + "; stop that node, or give the copies of all nodes a new cluster.restoreName. No file was changed.");
    }
  }

  private static void requireOwner(ClusterNodeConfig config, int ownerNode) throws IOException {
    if (ownerNode != config.nodeId()) {
      throw new IOException(
          StateCache.describeOtherOwner(config.nodeId(), ownerNode) + ". No file was changed.");
    }
  }

  private static byte[] readCacheFile(Disk disk) {
    try {
      return new MetadataFile(disk, CacheContent.FILE_NAME).read().orElse(new byte[0]);
    } catch (IOException damage) {
      return new byte[0]; // The node reports the damage, and fetches the state from its seeds.
    }
  }

  private static Set<String> listPeerAddresses(ClusterNodeConfig config, ClusterState state) {
    List<String> seeds = new ArrayList<>(config.seeds());
    Collections.rotate(seeds, -config.nodeId());
    Set<String> addresses =
        new TreeSet<>(
            state.isEmpty() ? seeds.stream().limit(MAX_PROBED_SEED_COUNT).toList() : seeds);
    for (NodeRecord node : state.getNodes()) {
      if (node.mode() != ClusterStatus.NodeMode.REMOVED) {
        addresses.add(node.descriptor().peerAddress());
      }
    }
    addresses.remove(config.peerAddress());
    return addresses;
  }
}
