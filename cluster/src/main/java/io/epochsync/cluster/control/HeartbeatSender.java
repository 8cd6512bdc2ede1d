package io.epochsync.cluster.control;

import io.epochsync.cluster.control.discovery.Discovery;
import io.epochsync.cluster.control.rpc.ControllerClient;
import io.epochsync.cluster.control.rpc.HeartbeatResponse;
import io.epochsync.cluster.control.rpc.HintRequest;
import io.epochsync.cluster.control.rpc.HintUpdate;
import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports this node to the controller and applies the answers. While the controller is unreachable,
 * it refreshes the cache from peers instead. Runs on the event loop.
 */
final class HeartbeatSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatSender.class);

  /** Enough attempts to ask each member of the controller and to follow its redirect. */
  private static final int FAST_RETRY_COUNT = 6;

  private static final int WARNING_FAILURE_COUNT = 20;
  private static final long CONTACT_TIMEOUT_MILLIS = 15_000;

  /** The parts of the node that a heartbeat reads and updates. */
  record Components(
      StateCache cache,
      ControllerClient controller,
      Discovery discovery,
      JoinedShards shards,
      PressureMeter pressureMeter,
      LinkMonitor links,
      MarkerRenewal markers) {}

  private final ClusterNodeConfig config;
  private final EventLoop loop;
  private final Components node;
  private HintUpdate.Position hintPosition = HintUpdate.Position.START;
  private NodeSpeed speed = NodeSpeed.FULL;
  private int failureCount;
  private long contactExpiryMillis = Long.MIN_VALUE;
  private boolean isStopping;

  HeartbeatSender(ClusterNodeConfig config, EventLoop loop, Components node) {
    this.config = config;
    this.loop = loop;
    this.node = node;
  }

  void start() {
    node.links().probePeers();
    sendHeartbeat();
  }

  /** Returns whether the controller or another node has responded recently. */
  boolean hasPeerContact() {
    return loop.getMonotonicMillis() < contactExpiryMillis;
  }

  /** Returns whether the controller is silent, or all nodes that share a group with this one. */
  boolean isCutOff() {
    return Math.max(node.controller().getSilenceMillis(), node.links().getSilenceMillis())
        >= getTiming().getDownTimeoutMillis();
  }

  /** Sends a last heartbeat, so that the controller gives this node no more leaders. */
  void stop() {
    isStopping = true;
    sendHeartbeat();
  }

  /**
   * Every shard has the reported version, because the request for its reports follows the changes.
   */
  private void sendHeartbeat() {
    long durableVersion = node.cache().getDurableVersion();
    Futures.onComplete(
        loop,
        node.shards()
            .createReports()
            .thenCombine(
                node.shards().queryAll(JoinedShard::takeLoad, JoinedShard.ShardLoad::combineWith),
                (replicas, load) ->
                    new NodeReport(
                        NodeDescriptor.fromConfig(config),
                        node.cache().getSupportedLevels(),
                        NodeRuntime.RELEASE_VERSION,
                        isStopping,
                        load.bulkActivity(),
                        durableVersion,
                        node.pressureMeter()
                            .measurePressure(
                                load, node.links().listRoundTrips(), loop.getMonotonicMillis()),
                        speed,
                        load.diskHealth()
                            .createFaults(
                                node.links().listUnreachableNodes(0),
                                node.links()
                                    .listUnreachableNodes(
                                        config.control().replacementTimeoutMillis())),
                        replicas)),
        this::sendReport,
        loop::halt);
  }

  private void sendReport(NodeReport report) {
    HintRequest hints =
        new HintRequest(
            hintPosition,
            node.shards().getMainShard().getDataPlane().measureCapacity().roundDown(),
            node.markers().getRemovalCount());
    // A new task would wait behind the live requests, and a busy node would count as down.
    Futures.onComplete(
        loop,
        node.controller().sendHeartbeat(report, hints),
        response -> handleResponse(report, response),
        this::handleFailure);
  }

  private void handleResponse(NodeReport report, HeartbeatResponse response) {
    if (failureCount >= WARNING_FAILURE_COUNT) {
      LOGGER.info("Node {} has reached the controller again", config.nodeId());
    }
    failureCount = 0;
    recordContact();
    speed = response.speed();
    hintPosition = response.hints().position();
    if (response.hints().hasRemoval()) {
      var _ = node.markers().renewLocalMarker();
    }
    node.shards().sendToAll(shard -> shard.applyHeartbeatResponse(report, response));
    scheduleHeartbeat(getTiming().heartbeatMillis());
  }

  private ControlConfig getTiming() {
    return node.cache().getState().scaleConfig(config.control());
  }

  private void recordContact() {
    contactExpiryMillis = loop.getMonotonicMillis() + CONTACT_TIMEOUT_MILLIS;
  }

  private void handleFailure(Throwable failure) {
    if (++failureCount == WARNING_FAILURE_COUNT) {
      LOGGER.warn(
          "Node {} continues with its cached cluster state, because {}",
          config.nodeId(),
          failure.getMessage());
    }
    if (failureCount <= FAST_RETRY_COUNT) {
      scheduleHeartbeat(getTiming().heartbeatMillis() / FAST_RETRY_COUNT);
    } else {
      node.discovery().refreshFromPeers(this::recordContact);
      scheduleHeartbeat(getTiming().heartbeatMillis());
    }
  }

  private void scheduleHeartbeat(long delayMillis) {
    loop.schedule(
        delayMillis,
        () -> {
          if (!isStopping) {
            sendHeartbeat();
          }
        });
  }
}
