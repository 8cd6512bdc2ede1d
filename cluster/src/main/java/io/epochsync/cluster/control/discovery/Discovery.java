package io.epochsync.cluster.control.discovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.state.ClusterState;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeRecord;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges identities and cached cluster state with nodes by address. It lets an empty node join,
 * and lets a member whose cache is out of date find the controller again. Runs on the event loop.
 */
public final class Discovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final long TIMEOUT_MILLIS = 6_000;

  /** Each request costs a TLS handshake, and every node asks the same few seeds. */
  private static final long REFRESH_MILLIS_PER_NODE = 10;

  /** A node without replicas is ready only if another has answered in the last 15 s. */
  private static final long MAX_REFRESH_MILLIS = 5_000;

  private final ClusterNodeConfig config;
  private final EventLoop loop;
  private final Network network;
  private final StateCache cache;
  private final ClusterState state;
  private final Map<Integer, String> recordedAddresses = new HashMap<>();
  private final Map<Integer, String> currentAddresses = new HashMap<>();
  private final Set<String> foreignAddresses = new HashSet<>();
  private final Set<Integer> probedNodes = new HashSet<>();
  private @Nullable ControllerClient controller;
  private int seedIndex;
  private long nextRefreshMillis = Long.MIN_VALUE;

  public Discovery(ClusterNodeConfig config, EventLoop loop, Network network, StateCache cache) {
    this.config = config;
    this.loop = loop;
    this.network = network;
    this.cache = cache;
    state = cache.getState();
    seedIndex = config.nodeId();
    network.setRestoreNames(this::getRestoreNames);
    network.setDiscoveryHandler(
        request ->
            completedFuture(request)
                .thenApply(Announcement::decode)
                .thenCompose(this::handleRequest)
                .thenApply(Announcement::encode));
  }

  /** Starts to keep the network's addresses current, and to register new nodes. */
  public void startServing(ControllerClient controllerClient) {
    controller = controllerClient;
    copyRecordedAddresses();
    cache.addTopologyListener(this::copyRecordedAddresses);
  }

  /**
   * Exchanges addresses and state with the next seed and with one random member, and runs {@code
   * contactListener} for each other node that responds. In a large cluster, it skips the calls that
   * follow within some seconds.
   */
  public void refreshFromPeers(Runnable contactListener) {
    if (loop.getMonotonicMillis() < nextRefreshMillis) {
      return;
    }
    List<NodeRecord> nodes = List.copyOf(state.getNodes());
    nextRefreshMillis =
        loop.getMonotonicMillis()
            + addJitter(Math.min(MAX_REFRESH_MILLIS, REFRESH_MILLIS_PER_NODE * nodes.size()));
    refreshFromPeer(getNextSeed(), contactListener);
    NodeRecord node = nodes.get(loop.getRandom().nextInt(nodes.size()));
    if (node.mode() != ClusterStatus.NodeMode.REMOVED) {
      refreshFromPeer(node.descriptor().peerAddress(), contactListener);
    }
  }

  /**
   * Returns 75 to 100% of {@code delayMillis}, so that nodes which started together drift apart.
   */
  long addJitter(long delayMillis) {
    return delayMillis - loop.getRandom().nextLong(delayMillis / 4 + 1);
  }

  RestoreNames getRestoreNames() {
    return state.getHistory().getRestoreNames(cache.getRestoreName());
  }

  String getNextSeed() {
    return config.seeds().get(Math.floorMod(++seedIndex, config.seeds().size()));
  }

  CompletableFuture<Announcement> exchangeAnnouncements(String address) {
    return network
        .discover(address, createAnnouncement(new byte[0]).encode(), TIMEOUT_MILLIS)
        .thenApply(Announcement::decode);
  }

  private void refreshFromPeer(String address, Runnable contactListener) {
    Futures.continueOnLoop(
        loop,
        exchangeAnnouncements(address),
        peer -> {
          if (isSameHistory(peer)) {
            cache.applyChanges(peer.changes());
            adoptAnnouncedAddress(peer.descriptor());
            if (peer.descriptor().id() != config.nodeId()) {
              contactListener.run();
            }
          } else if (peer.isMember() && foreignAddresses.add(address)) {
            LOGGER.warn(
                "Node {} ignores {}: {}",
                config.nodeId(),
                address,
                peer.clusterId() == getClusterId()
                    ? getRestoreNames().describeMismatch(peer.restoreNames())
                    : "it belongs to another cluster");
          }
        },
        _ -> {});
  }

  private CompletableFuture<Announcement> handleRequest(Announcement peer) {
    boolean isAccepted =
        peer.isMember()
            ? isSameHistory(peer)
            : getRestoreNames().containsName(peer.restoreNames().configured());
    if (getClusterId() == Announcement.NO_CLUSTER || !isAccepted) {
      return completedFuture(createAnnouncement(new byte[0]));
    }
    CompletableFuture<Void> registration = completedFuture(null);
    if (controller != null && peer.isMember()) {
      adoptAnnouncedAddress(peer.descriptor());
    } else if (controller != null
        && state.findNode(peer.descriptor().id()) == null
        && peer.supportedLevels().contains(state.getFeatureLevel())
        && state.getSettings().findMismatch(peer.partitionCount(), peer.replicationFactor())
            == null) {
      registration = controller.registerNode(peer.descriptor());
    }
    return registration.handle(
        (_, _) -> createAnnouncement(state.encodeChanges(peer.stateVersion())));
  }

  private boolean isSameHistory(Announcement peer) {
    return peer.clusterId() == getClusterId()
        && peer.restoreNames().isCompatibleWith(getRestoreNames());
  }

  /** A cluster is announced only once it is durable, so that its creator cannot create another. */
  private long getClusterId() {
    return cache.getDurableVersion() == 0
        ? Announcement.NO_CLUSTER
        : state.getSettings().clusterId();
  }

  private Announcement createAnnouncement(byte[] changes) {
    return new Announcement(
        NodeDescriptor.fromConfig(config),
        cache.getSupportedLevels(),
        getClusterId(),
        state.getVersion(),
        cache.getDiskId(),
        config.partitionCount(),
        config.replicationFactor(),
        changes,
        config.restoreDataId(),
        getRestoreNames());
  }

  /** Copies only changed records, because a node can have announced a newer address directly. */
  private void copyRecordedAddresses() {
    for (NodeRecord node : state.getNodes()) {
      String address = node.descriptor().peerAddress();
      if (!address.equals(recordedAddresses.put(node.getId(), address))) {
        setAddress(node.descriptor());
      }
    }
  }

  /**
   * A node that still responds at its current address has not moved, so the announcer is a copy.
   */
  private void adoptAnnouncedAddress(NodeDescriptor announced) {
    String address = currentAddresses.get(announced.id());
    if (address == null || address.equals(announced.peerAddress())) {
      setAddress(announced);
    } else if (probedNodes.add(announced.id())) {
      Futures.continueOnLoop(
          loop,
          exchangeAnnouncements(address)
              .thenApply(
                  peer ->
                      isSameHistory(peer)
                          && peer.descriptor().id() == announced.id()
                          && !peer.descriptor().peerAddress().equals(announced.peerAddress()))
              .exceptionally(_ -> false),
          isRunning -> {
            probedNodes.remove(announced.id());
            if (!isRunning && address.equals(currentAddresses.get(announced.id()))) {
              setAddress(announced);
            }
          },
          loop::halt);
    }
  }

  private void setAddress(NodeDescriptor node) {
    if (node.id() != config.nodeId()
        && !node.peerAddress().equals(currentAddresses.put(node.id(), node.peerAddress()))) {
      network.setAddress(node.id(), node.peerAddress());
    }
  }
}
