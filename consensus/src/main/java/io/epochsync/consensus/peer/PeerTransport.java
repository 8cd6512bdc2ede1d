package io.epochsync.consensus.peer;

import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.log.SyncCycle;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Network;
import io.epochsync.consensus.runtime.Shard;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Packs the messages of all shards into one frame per peer, and passes each received message to its
 * shard. A busy node sends its frames at the end of each {@link SyncCycle}, and at most once in
 * {@link EventLoop#getBatchingMillis}. Owned by the main shard's loop.
 */
public final class PeerTransport implements Network.Receiver {
  static final int FRAME_BYTES = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTransport.class);
  private static final int MAX_SPARE_BUFFERS = 8;

  /** All shards tick at the same time, and their keepalives are merged for this long. */
  private static final long KEEPALIVE_DELAY_MILLIS = 6;

  private final Shard main;
  private final EventLoop loop;
  private final Network network;
  private final SyncCycle syncCycle;
  private final AtomicReferenceArray<Messenger> messengers;
  private final ShardInboxes inboxes;
  private final NavigableMap<Integer, ByteBuf> openFrames = new TreeMap<>();
  private final Map<Integer, List<PeerMessage.QuiescentGroup>> quiescentGroupsByNode =
      new TreeMap<>();
  private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private EventLoop.@Nullable Timer flushTimer;
  private long lastSendMillis = Long.MIN_VALUE / 2;
  private boolean isFlushScheduled;

  /** Whether a sync has ended since the first message of the open frames. */
  private boolean hasSyncEnded;

  /** Create the {@link Messenger} of every shard before the network starts. */
  public PeerTransport(Shard main, Network network, SyncCycle syncCycle) {
    this.main = main;
    this.loop = main.getLoop();
    this.network = network;
    messengers = new AtomicReferenceArray<>(main.getCount());
    inboxes = new ShardInboxes(main, messengers::get);
    this.syncCycle = syncCycle;
    syncCycle.setEndListener(
        () -> {
          if (loop.getConcurrentBatchingMillis() > 0) {
            main.sendTask(Shard.MAIN_INDEX, this::onSyncEnded);
          }
        });
  }

  @Override
  public void onFrame(int sourceNode, byte[] frame) {
    if (!getMessenger(Shard.MAIN_INDEX).acceptFrame(sourceNode)) {
      return;
    }
    for (PeerMessage message : decodeFrame(sourceNode, frame)) {
      if (message instanceof PeerMessage.Keepalive keepalive) {
        keepalive.groups().stream()
            .collect(Collectors.groupingBy(group -> main.getOwnerIndex(group.group())))
            .forEach((_, groups) -> routeMessage(sourceNode, new PeerMessage.Keepalive(groups)));
      } else {
        routeMessage(sourceNode, message);
      }
    }
  }

  @Override
  public void onConnectionFailure(int node, boolean isRefused) {
    inboxes.deliverMessages();
    for (int index = Shard.MAIN_INDEX + 1; index < main.getCount(); index++) {
      Messenger messenger = getMessenger(index);
      main.sendTask(index, () -> messenger.onConnectionFailure(node, isRefused));
    }
    getMessenger(Shard.MAIN_INDEX).onConnectionFailure(node, isRefused);
  }

  /** Any thread may call this method. */
  void setMessenger(int shardIndex, Messenger messenger) {
    messengers.set(shardIndex, messenger);
  }

  /** Any thread may call this method. */
  Messenger getMessenger(int shardIndex) {
    return messengers.get(shardIndex);
  }

  /**
   * Lets {@code envelopes} share the frames of the next iteration. Any thread may call this method.
   */
  void queueMessages(List<Envelope> envelopes) {
    loop.executeWithNextBatch(() -> sendMessages(envelopes));
  }

  void sendMessages(List<Envelope> envelopes) {
    for (Envelope envelope : envelopes) {
      if (envelope.message() instanceof PeerMessage.Keepalive keepalive) {
        holdKeepalive(envelope.node(), keepalive);
      } else {
        writeMessage(envelope.node(), envelope.message());
      }
    }
  }

  /** Sends the frames for {@code nodes} now, without a change of the schedule for the others. */
  void sendOpenFrames(List<Integer> nodes) {
    for (int node : nodes) {
      ByteBuf frame = openFrames.remove(node);
      if (frame != null) {
        sendFrame(node, frame);
      }
    }
  }

  /** Sends {@code message} at once, on a path where it delays no other. */
  void sendBulkMessage(int node, PeerMessage.RpcRequest message) {
    ByteBuf frame = Encoding.allocate(message.payload().length + 32);
    MessageCodec.write(frame, message);
    network.sendBulk(node, frame.array(), frame.writerIndex());
  }

  private void routeMessage(int sourceNode, PeerMessage message) {
    int targetIndex = inboxes.getTargetIndex(message);
    if (targetIndex == Shard.MAIN_INDEX) {
      getMessenger(Shard.MAIN_INDEX).dispatch(sourceNode, message);
    } else {
      if (inboxes.isEmpty()) {
        main.sendTask(Shard.MAIN_INDEX, inboxes::deliverMessages);
      }
      inboxes.addMessage(targetIndex, sourceNode, message);
    }
  }

  private void holdKeepalive(int node, PeerMessage.Keepalive keepalive) {
    if (quiescentGroupsByNode.isEmpty()) {
      loop.schedule(KEEPALIVE_DELAY_MILLIS, this::sendKeepalives);
    }
    quiescentGroupsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(keepalive.groups());
  }

  private void sendKeepalives() {
    quiescentGroupsByNode.forEach(
        (node, groups) -> writeMessage(node, new PeerMessage.Keepalive(groups)));
    quiescentGroupsByNode.clear();
  }

  private void writeMessage(int node, PeerMessage message) {
    ByteBuf frame =
        openFrames.computeIfAbsent(
            node, _ -> spareBuffers.isEmpty() ? Encoding.allocate(1_024) : spareBuffers.pop());
    MessageCodec.write(frame, message);
    if (frame.writerIndex() >= FRAME_BYTES) {
      openFrames.remove(node);
      sendFrame(node, frame);
    }
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.executeAfterBatch(flushTask);
    }
  }

  private static List<PeerMessage> decodeFrame(int sourceNode, byte[] frame) {
    try {
      return MessageCodec.readFrame(
          frame,
          error ->
              LOGGER.error(
                  "Dropped a message of an unknown format from node {}: {}",
                  sourceNode,
                  error.getMessage()));
    } catch (MalformedRecordException e) {
      LOGGER.error("Dropped a malformed frame from node {}: {}", sourceNode, e.getMessage());
      return List.of();
    }
  }

  private void onSyncEnded() {
    hasSyncEnded = isFlushScheduled;
    if (flushTimer != null) {
      flushTimer.cancel();
      resumeFlush();
    }
  }

  private void resumeFlush() {
    flushTimer = null;
    loop.executeAfterBatch(flushTask);
  }

  private void flush() {
    long nowMillis = loop.getMonotonicMillis();
    long sendMillis =
        lastSendMillis
            + Math.max(
                loop.getBatchingMillis(), hasSyncEnded ? 0 : syncCycle.getMaxFrameIntervalMillis());
    if (nowMillis < sendMillis) {
      flushTimer = loop.schedule(sendMillis - nowMillis, this::resumeFlush);
      return;
    }
    isFlushScheduled = false;
    hasSyncEnded = false;
    lastSendMillis = nowMillis;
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
}
