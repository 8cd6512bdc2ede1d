package io.epochsync.consensus.peer;

import io.epochsync.consensus.runtime.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Collects messages for the shards of this node, so that each shard is woken once for all of them.
 * Owned by the loop of the sending shard.
 */
final class ShardInboxes {
  private final Shard shard;
  private final IntFunction<Messenger> messengerLookup;
  private final NavigableMap<Integer, List<Envelope>> envelopesByShard = new TreeMap<>();

  ShardInboxes(Shard shard, IntFunction<Messenger> messengerLookup) {
    this.shard = shard;
    this.messengerLookup = messengerLookup;
  }

  /** Returns the index of the shard that handles {@code message}. */
  int getTargetIndex(PeerMessage message) {
    return switch (message) {
      case PeerMessage.GroupMessage envelope -> shard.getOwnerIndex(envelope.group());
      // The transport has divided it by shard.
      case PeerMessage.Keepalive keepalive ->
          shard.getOwnerIndex(keepalive.groups().getFirst().group());
      case PeerMessage.RpcRequest request -> shard.getOwnerIndex(request.group());
      // A response to an earlier process can name a shard that this one lacks.
      case PeerMessage.RpcResponse response ->
          Math.floorMod(response.callId(), Shard.MAX_COUNT) % shard.getCount();
    };
  }

  boolean isEmpty() {
    return envelopesByShard.isEmpty();
  }

  void addMessage(int targetIndex, int sourceNode, PeerMessage message) {
    envelopesByShard
        .computeIfAbsent(targetIndex, _ -> new ArrayList<>())
        .add(new Envelope(sourceNode, message));
  }

  void deliverMessages() {
    envelopesByShard.forEach(
        (index, envelopes) ->
            shard.sendTask(
                index,
                () -> {
                  Messenger messenger = messengerLookup.apply(index);
                  envelopes.forEach(
                      envelope -> messenger.dispatch(envelope.node(), envelope.message()));
                }));
    envelopesByShard.clear();
  }
}
