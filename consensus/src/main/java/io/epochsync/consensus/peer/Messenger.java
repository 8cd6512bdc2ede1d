package io.epochsync.consensus.peer;

import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Packs the messages of one loop iteration into one frame per peer, and implements {@link PeerRpc}
 * on those frames. A busy node sends them at most once in {@link EventLoop#getBatchingMillis}.
 * Owned by the event loop.
 */
public final class Messenger implements PeerRpc, Network.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(Messenger.class);
  private static final int FRAME_BYTES = 256 << 10;
  private static final int MAX_RPC_BYTES = Network.MAX_FRAME_BYTES - 2 * FRAME_BYTES;
  private static final int MAX_SPARE_BUFFERS = 8;

  private final EventLoop loop;
  private final Network network;
  private final int localNode;
  private final Listener listener;
  private final Map<Integer, Handler> handlers = new HashMap<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final NavigableMap<Integer, ByteBuf> openFrames = new TreeMap<>();
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();
  private final Set<Integer> blockedNodes = new HashSet<>();
  private final Runnable flushTask = this::flush;
  private long nextCallId;
  private long nextSendMillis = Long.MIN_VALUE;
  private boolean isFlushScheduled;
  private boolean isFlushDelayed;

  /** The Raft side of a node. */
  public interface Listener {
    void onMessage(int sourceNode, PeerMessage.GroupMessage message);

    /** Reports that the process of {@code node} is not running. */
    void onNodeDown(int node);

    /** Reports that a frame from the blocked {@code node} was dropped. */
    void onBlockedFrame(int node);

    /** Gives a last chance to add messages to the frames that are about to be sent. */
    void beforeFlush();
  }

  private record Call(int node, CompletableFuture<byte[]> future, EventLoop.Timer timer) {}

  public Messenger(EventLoop loop, Network network, int localNode, Listener listener) {
    this.loop = loop;
    this.network = network;
    this.localNode = localNode;
    this.listener = listener;
    // A response to a call of this node's previous process must not match a new call.
    this.nextCallId = loop.getRandom().nextLong();
  }

  /** Sends {@code message} with the next frame for {@code node}. */
  public void send(int node, PeerMessage message) {
    if (node == localNode) {
      loop.execute(() -> dispatch(localNode, message));
    } else if (!isBlocked(node)) {
      addToFrame(node, message);
    }
  }

  /** Drops all later messages to and from {@code node}, and fails the calls to it. */
  public void blockNode(int node) {
    if (blockedNodes.add(node)) {
      onConnectionFailure(node, true);
    }
  }

  /** Sends a request to a blocked {@code node}. Its response is dropped. */
  public void notifyBlockedNode(int node, int type, byte[] request) {
    addToFrame(node, new PeerMessage.RpcRequest(nextCallId++, type, request));
  }

  private boolean isBlocked(int node) {
    return !blockedNodes.isEmpty() && blockedNodes.contains(node);
  }

  private void addToFrame(int node, PeerMessage message) {
    ByteBuf frame = openFrames.get(node);
    if (frame == null) {
      frame = spareBuffers.isEmpty() ? Encoding.allocate(1_024) : spareBuffers.pop();
      openFrames.put(node, frame);
      scheduleFlush();
    }
    MessageCodec.write(frame, message);
    if (frame.writerIndex() >= FRAME_BYTES) {
      openFrames.remove(node);
      sendFrame(node, frame);
    }
  }

  /** Ensures that {@link Listener#beforeFlush} runs at the end of this loop iteration. */
  public void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.executeAfterBatch(flushTask);
    }
  }

  @Override
  public void registerHandler(int type, Handler handler) {
    if (handlers.putIfAbsent(type, handler) != null) {
      throw new IllegalStateException("request type " + type + " already has a handler");
    }
  }

  @Override
  public CompletableFuture<byte[]> call(int node, int type, byte[] request, long timeoutMillis) {
    return startCall(node, type, request, timeoutMillis, message -> send(node, message));
  }

  /** Like {@link #call}, for a large request to another node that must not delay other messages. */
  public CompletableFuture<byte[]> callBulk(
      int node, int type, byte[] request, long timeoutMillis) {
    return startCall(
        node,
        type,
        request,
        timeoutMillis,
        message -> {
          ByteBuf frame = Encoding.allocate(request.length + 32);
          MessageCodec.write(frame, message);
          network.sendBulk(node, frame.array(), frame.writerIndex());
        });
  }

  private CompletableFuture<byte[]> startCall(
      int node, int type, byte[] request, long timeoutMillis, Consumer<PeerMessage> sender) {
    if (request.length > MAX_RPC_BYTES) {
      return CompletableFuture.failedFuture(new UnavailableException(describeOversize(request)));
    }
    if (isBlocked(node)) {
      return Failures.createUnavailable("node " + node + " was declared lost");
    }
    long callId = nextCallId++;
    CompletableFuture<byte[]> future = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            timeoutMillis,
            () ->
                failCall(
                    callId, "node " + node + " did not respond within " + timeoutMillis + " ms"));
    calls.put(callId, new Call(node, future, timer));
    sender.accept(new PeerMessage.RpcRequest(callId, type, request));
    return future;
  }

  @Override
  public void onFrame(int sourceNode, byte[] frame) {
    if (isBlocked(sourceNode)) {
      listener.onBlockedFrame(sourceNode);
      return;
    }
    List<PeerMessage> messages;
    try {
      messages =
          MessageCodec.readFrame(
              frame,
              error ->
                  LOGGER.error(
                      "Dropped a message of an unknown format from node {}: {}",
                      sourceNode,
                      error.getMessage()));
    } catch (MalformedRecordException e) {
      LOGGER.error("Dropped a malformed frame from node {}: {}", sourceNode, e.getMessage());
      return;
    }
    for (PeerMessage message : messages) {
      dispatch(sourceNode, message);
    }
  }

  @Override
  public void onConnectionFailure(int node, boolean isRefused) {
    List<Long> callIds =
        calls.entrySet().stream()
            .filter(entry -> entry.getValue().node() == node)
            .map(Map.Entry::getKey)
            .toList();
    callIds.forEach(callId -> failCall(callId, "the connection to node " + node + " failed"));
    if (isRefused) {
      listener.onNodeDown(node);
    }
  }

  private void flush() {
    listener.beforeFlush();
    isFlushScheduled = false;
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis < nextSendMillis) {
      scheduleDelayedFlush(nextSendMillis - nowMillis);
    } else if (!openFrames.isEmpty()) {
      nextSendMillis = nowMillis + loop.getBatchingMillis();
      sendOpenFrames();
    }
  }

  private void scheduleDelayedFlush(long delayMillis) {
    if (!isFlushDelayed) {
      isFlushDelayed = true;
      loop.schedule(
          delayMillis,
          () -> {
            isFlushDelayed = false;
            scheduleFlush();
          });
    }
  }

  private void sendOpenFrames() {
    while (!openFrames.isEmpty()) {
      Map.Entry<Integer, ByteBuf> entry = openFrames.pollFirstEntry();
      sendFrame(entry.getKey(), entry.getValue());
    }
  }

  private void sendFrame(int node, ByteBuf frame) {
    network.send(node, frame.array(), frame.writerIndex());
    if (spareBuffers.size() < MAX_SPARE_BUFFERS && frame.capacity() <= 8 * FRAME_BYTES) {
      spareBuffers.push(frame.clear());
    }
  }

  private void dispatch(int sourceNode, PeerMessage message) {
    switch (message) {
      case PeerMessage.GroupMessage envelope -> listener.onMessage(sourceNode, envelope);
      case PeerMessage.RpcRequest request -> serveRequest(sourceNode, request);
      case PeerMessage.RpcResponse response -> {
        if (response.isFailure()) {
          failCall(response.callId(), new String(response.payload(), StandardCharsets.UTF_8));
        } else {
          finishCall(response.callId(), future -> future.complete(response.payload()));
        }
      }
    }
  }

  private void serveRequest(int sourceNode, PeerMessage.RpcRequest request) {
    invokeHandler(sourceNode, request)
        .whenComplete(
            (payload, failure) -> {
              if (failure == null && payload.length <= MAX_RPC_BYTES) {
                send(sourceNode, new PeerMessage.RpcResponse(request.callId(), false, payload));
                return;
              }
              String description =
                  failure == null
                      ? describeOversize(payload)
                      : describeFailure(request.type(), failure);
              send(
                  sourceNode,
                  new PeerMessage.RpcResponse(
                      request.callId(), true, description.getBytes(StandardCharsets.UTF_8)));
            });
  }

  private CompletableFuture<byte[]> invokeHandler(int sourceNode, PeerMessage.RpcRequest request) {
    Handler handler = handlers.get(request.type());
    try {
      if (handler == null) {
        throw new UnavailableException(
            "node " + localNode + " has no handler for request type " + request.type());
      }
      return handler.handleRequest(sourceNode, request.payload());
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static String describeFailure(int type, Throwable failure) {
    Throwable cause = Failures.unwrap(failure);
    if (!(cause instanceof UnavailableException)) {
      LOGGER.warn("The handler of request type {} failed.", type, cause);
    }
    return String.valueOf(cause.getMessage());
  }

  private static String describeOversize(byte[] payload) {
    return "a message of " + payload.length + " bytes exceeds the limit of " + MAX_RPC_BYTES;
  }

  private void failCall(long callId, String description) {
    finishCall(
        callId, future -> future.completeExceptionally(new UnavailableException(description)));
  }

  private void finishCall(long callId, Consumer<CompletableFuture<byte[]>> completion) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.timer().cancel();
      completion.accept(call.future());
    }
  }
}
