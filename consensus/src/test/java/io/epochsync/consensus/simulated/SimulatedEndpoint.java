package io.epochsync.consensus.simulated;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.RestoreNames;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Network;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The {@link Network} of one simulated process. */
final class SimulatedEndpoint implements Network {
  private final SimulatedNetwork network;
  private final SimulatedMachine machine;
  private final SimulatedEventLoop loop;

  /** Increases with each process that starts on any machine. */
  private final int processId;

  private final Map<Integer, String> addresses = new HashMap<>();
  private final Map<Integer, Integer> latestProcessIds = new HashMap<>();
  private final Set<SimulatedEndpoint> connectedPeers = new LinkedHashSet<>();
  private Supplier<RestoreNames> restoreNames = () -> RestoreNames.NONE;
  private long clusterId;
  private int localNode;
  private Receiver receiver;
  private DiscoveryHandler discoveryHandler;

  SimulatedEndpoint(
      SimulatedNetwork network, SimulatedMachine machine, SimulatedEventLoop loop, int processId) {
    this.network = network;
    this.machine = machine;
    this.loop = loop;
    this.processId = processId;
  }

  @Override
  public void start(long clusterId, int localNode, Receiver receiver) {
    if (this.receiver != null) {
      throw new IllegalStateException("the network of " + machine + " is already started");
    }
    this.clusterId = clusterId;
    this.localNode = localNode;
    this.receiver = receiver;
  }

  @Override
  public void setRestoreNames(Supplier<RestoreNames> names) {
    restoreNames = names;
  }

  @Override
  public void setAddress(int node, String address) {
    addresses.put(node, address);
  }

  @Override
  public void resetConnection(int node) {
    SimulatedMachine target = network.findMachine(addresses.get(node));
    if (target != null) {
      network.resetConnection(machine, target);
    }
    reportFailure(node, false);
  }

  @Override
  public void removeAddress(int node) {
    addresses.remove(node);
  }

  @Override
  public void send(int node, byte[] frame, int length) {
    if (receiver == null || node == localNode || length > MAX_FRAME_BYTES) {
      throw new IllegalStateException(
          machine + " cannot send " + length + " bytes to node " + node);
    }
    SimulatedMachine target = network.findMachine(addresses.get(node));
    byte[] copy = Arrays.copyOf(frame, length);
    if (target == null) {
      reportFailure(node, false);
    } else if (!loop.isTerminated()
        && !network.getFrameFilter().shouldDrop(localNode, node, copy)) {
      network.sendPacket(machine, target, () -> deliverFrame(target, node, copy));
    }
  }

  @Override
  public void setDiscoveryHandler(DiscoveryHandler handler) {
    discoveryHandler = handler;
  }

  @Override
  public CompletableFuture<byte[]> discover(String address, byte[] request, long timeoutMillis) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.schedule(timeoutMillis, () -> completeDiscovery(result, address, null));
    SimulatedMachine target = network.findMachine(address);
    if (target != null && !loop.isTerminated()) {
      // A future completes once, so a duplicated packet does not repeat the request.
      CompletableFuture<byte[]> arrival = new CompletableFuture<>();
      byte[] copy = request.clone();
      network.sendPacket(machine, target, () -> arrival.complete(copy));
      arrival
          .thenCompose(bytes -> serveDiscovery(target, bytes))
          .whenComplete(
              (response, _) ->
                  network.sendPacket(
                      target,
                      machine,
                      () -> loop.execute(() -> completeDiscovery(result, address, response))));
    }
    return result;
  }

  /** Resets the connections of a killed process, as its kernel does. */
  void closeConnections() {
    for (SimulatedEndpoint peer : connectedPeers) {
      network.sendPacket(
          machine, peer.machine, () -> peer.reportFailure(localNode, !machine.isRunning()));
    }
  }

  private static CompletableFuture<byte[]> serveDiscovery(SimulatedMachine target, byte[] request) {
    SimulatedEndpoint peer = target.getEndpoint();
    if (!target.isRunning() || peer.discoveryHandler == null) {
      return completedFuture(null);
    }
    return completedFuture(request)
        .thenComposeAsync(bytes -> peer.discoveryHandler.handleRequest(bytes), peer.loop::execute);
  }

  private static void completeDiscovery(
      CompletableFuture<byte[]> result, String address, byte[] response) {
    if (response != null) {
      result.complete(response.clone());
    } else if (!result.isDone()) {
      result.completeExceptionally(
          new UnavailableException("no discovery response from " + address));
    }
  }

  private void deliverFrame(SimulatedMachine target, int targetNode, byte[] frame) {
    SimulatedEndpoint peer = target.getEndpoint();
    boolean isRefused = !target.isRunning();
    if (isRefused
        || peer.receiver == null
        || peer.clusterId != clusterId
        || !peer.restoreNames.get().isCompatibleWith(restoreNames.get())
        || peer.localNode != targetNode) {
      network.sendPacket(target, machine, () -> reportFailure(targetNode, isRefused));
    } else if (peer.latestProcessIds.merge(localNode, processId, Math::max) == processId) {
      connectedPeers.add(peer);
      peer.loop.execute(() -> peer.receiver.onFrame(localNode, frame.clone()));
    }
  }

  private void reportFailure(int node, boolean isRefused) {
    loop.execute(() -> receiver.onConnectionFailure(node, isRefused));
  }
}
