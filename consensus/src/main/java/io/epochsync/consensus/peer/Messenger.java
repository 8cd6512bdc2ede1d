package io.epochsync.consensus.peer;

import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Shard;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's messages to other nodes and shards, and {@link PeerRpc} on them. Those of one loop
 * iteration are passed on together. Owned by the shard's loop.
 */
public final class Messenger implements PeerRpc {
  private static final Logger LOGGER = LoggerFactory.getLogger(Messenger.class);

  private final Shard shard;
  private final EventLoop loop;
  private final PeerTransport transport;
  private final int localNode;
  private final Listener listener;
  private final ShardInboxes inboxes;
  private final Map<Integer, Handler> handlers = new HashMap<>();
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private final Set<Integer> blockedNodes = new HashSet<>();
  private final Runnable flushTask = this::flush;
  private final ExpediteLimit expediteLimit = new ExpediteLimit();
  private final Set<Integer> expeditedNodes = new TreeSet<>();
  private List<Envelope> outbox = new ArrayList<>();

  /**
   * The remainder by {@link Shard#MAX_COUNT} is the index of the shard that awaits the response.
   */
  private long nextCallId;

  private boolean isFlushScheduled;

  /** The Raft side of a shard. */
  public interface Listener {
    void onMessage(int sourceNode, PeerMessage.GroupMessage message);

    void onKeepalive(int sourceNode, PeerMessage.QuiescentGroup group);

    /** Reports that the process of {@code node} is not running. */
    void onNodeDown(int node);

    /** Reports that a frame from the blocked {@code node} was dropped. */
    void onBlockedFrame(int node);

    /** Gives a last chance to add messages to the frames that are about to be sent. */
    void beforeFlush();
  }

  private record Call(long id, int node, CompletableFuture<byte[]> future, EventLoop.Timer timer) {}

  public Messenger(Shard shard, PeerTransport transport, int localNode, Listener listener) {
    this.shard = shard;
    this.loop = shard.getLoop();
    this.transport = transport;
    this.localNode = localNode;
    this.listener = listener;
    this.inboxes = new ShardInboxes(shard, transport::getMessenger);
    // A response to a call of this node's previous process must not match a new call.
    this.nextCallId = loop.getRandom().nextLong() * Shard.MAX_COUNT + shard.getIndex();
    transport.setMessenger(shard.getIndex(), this);
  }

  /** Sends {@code message} with the next frame for {@code node}. */
  public void send(int node, PeerMessage message) {
    if (node == localNode) {
      sendLocally(message);
    } else if (!isBlocked(node)) {
      addToOutbox(node, message);
    }
  }

  @Override
  public boolean expediteFrame(int node) {
    if (node == localNode || !expediteLimit.tryAcquire(loop.getMonotonicMillis())) {
      return false;
    }
    expeditedNodes.add(node);
    scheduleFlush();
    return true;
  }

  /** Drops all later messages to and from {@code node}, and fails the calls to it. */
  public void blockNode(int node) {
    if (blockedNodes.add(node)) {
      onConnectionFailure(node, true);
    }
  }

  /** Sends a request to a blocked {@code node}. Its response is dropped. */
  public void notifyBlockedNode(int node, int type, byte[] request) {
    addToOutbox(
        node, new PeerMessage.RpcRequest(takeCallId(), RaftHost.CONTROLLER_GROUP, type, request));
  }

  private boolean isBlocked(int node) {
    return !blockedNodes.isEmpty() && blockedNodes.contains(node);
  }

  private long takeCallId() {
    nextCallId += Shard.MAX_COUNT;
    return nextCallId;
  }

  /** The IDs of a shard have equal low bits, so a hash table would use few of its buckets. */
  private static long toKey(long callId) {
    return Long.rotateRight(callId, Integer.numberOfTrailingZeros(Shard.MAX_COUNT));
  }

  private void sendLocally(PeerMessage message) {
    int targetIndex = inboxes.getTargetIndex(message);
    if (targetIndex == shard.getIndex()) {
      loop.execute(() -> dispatch(localNode, message));
    } else {
      inboxes.addMessage(targetIndex, localNode, message);
      scheduleFlush();
    }
  }

  private void addToOutbox(int node, PeerMessage message) {
    outbox.add(new Envelope(node, message));
    scheduleFlush();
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
  public CompletableFuture<byte[]> call(
      int node, int group, int type, byte[] request, long timeoutMillis) {
    return startCall(node, group, type, request, timeoutMillis, message -> send(node, message));
  }

  @Override
  public CompletableFuture<List<byte[]>> callAllShards(
      int node, int type, byte[] request, long timeoutMillis) {
    return call(node, PeerMessage.RpcRequest.ALL_SHARDS, type, request, timeoutMillis)
        .thenApply(bytes -> Encoding.decode(bytes, Messenger::readResponses));
  }

  /** Like {@link #call}, for a large request to another node that must not delay other messages. */
  public CompletableFuture<byte[]> callBulk(
      int node, int group, int type, byte[] request, long timeoutMillis) {
    return startCall(
        node,
        group,
        type,
        request,
        timeoutMillis,
        message ->
            shard.sendTask(Shard.MAIN_INDEX, () -> transport.sendBulkMessage(node, message)));
  }

  private CompletableFuture<byte[]> startCall(
      int node,
      int group,
      int type,
      byte[] request,
      long timeoutMillis,
      Consumer<PeerMessage.RpcRequest> sender) {
    if (request.length > MAX_RPC_BYTES) {
      return CompletableFuture.failedFuture(new UnavailableException(describeOversize(request)));
    }
    if (isBlocked(node)) {
      return Failures.createUnavailable("node " + node + " was declared lost");
    }
    long callId = takeCallId();
    CompletableFuture<byte[]> future = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            timeoutMillis,
            () ->
                failCall(
                    callId, "node " + node + " did not respond within " + timeoutMillis + " ms"));
    calls.put(toKey(callId), new Call(callId, node, future, timer));
    sender.accept(new PeerMessage.RpcRequest(callId, group, type, request));
    return future;
  }

  /** Returns false, and tells the listener, if a frame from {@code sourceNode} must be dropped. */
  boolean acceptFrame(int sourceNode) {
    if (isBlocked(sourceNode)) {
      listener.onBlockedFrame(sourceNode);
      return false;
    }
    return true;
  }

  void onConnectionFailure(int node, boolean isRefused) {
    List<Long> callIds =
        calls.values().stream().filter(call -> call.node() == node).map(Call::id).toList();
    callIds.forEach(callId -> failCall(callId, "the connection to node " + node + " failed"));
    if (isRefused) {
      listener.onNodeDown(node);
    }
  }

  private void flush() {
    listener.beforeFlush();
    isFlushScheduled = false;
    inboxes.deliverMessages();
    if (!outbox.isEmpty()) {
      flushOutbox();
    }
    if (!expeditedNodes.isEmpty()) {
      List<Integer> nodes = List.copyOf(expeditedNodes);
      expeditedNodes.clear();
      if (shard.isMain()) {
        transport.sendOpenFrames(nodes);
      } else {
        shard.sendTask(Shard.MAIN_INDEX, () -> transport.sendOpenFrames(nodes));
      }
    }
  }

  private void flushOutbox() {
    List<Envelope> envelopes = outbox;
    outbox = new ArrayList<>();
    if (shard.isMain()) {
      transport.sendMessages(envelopes);
    } else {
      transport.queueMessages(envelopes);
    }
  }

  void dispatch(int sourceNode, PeerMessage message) {
    if (isBlocked(sourceNode)) {
      return;
    }
    switch (message) {
      case PeerMessage.GroupMessage envelope -> listener.onMessage(sourceNode, envelope);
      case PeerMessage.Keepalive keepalive ->
          keepalive.groups().forEach(group -> listener.onKeepalive(sourceNode, group));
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
    CompletableFuture<byte[]> response =
        request.group() == PeerMessage.RpcRequest.ALL_SHARDS
            ? invokeAllHandlers(sourceNode, request)
            : invokeHandler(sourceNode, request);
    response.whenComplete(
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

  private CompletableFuture<byte[]> invokeAllHandlers(
      int sourceNode, PeerMessage.RpcRequest request) {
    return shard
        .callAllShards(index -> transport.getMessenger(index).invokeHandler(sourceNode, request))
        .thenApply(
            responses ->
                Encoding.encode(
                    output ->
                        responses.forEach(response -> Encoding.writeBytes(output, response))));
  }

  private static List<byte[]> readResponses(ByteBuf input) {
    List<byte[]> responses = new ArrayList<>();
    while (input.isReadable()) {
      responses.add(Encoding.readBytes(input));
    }
    return responses;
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
    Call call = calls.remove(toKey(callId));
    if (call != null) {
      call.timer().cancel();
      completion.accept(call.future());
    }
  }
}
