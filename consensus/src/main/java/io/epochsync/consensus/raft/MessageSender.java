package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.peer.PeerMessage;
import io.epochsync.consensus.peer.RaftMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Addresses the replicas' messages, and holds those that depend on unsynced records. */
final class MessageSender {
  /** Further messages are dropped while the disk is stalled. Their receivers ask again. */
  private static final int MAX_HELD_MESSAGES = 1 << 16;

  private final WriteAheadLog wal;
  private final Messenger messenger;
  private final Deque<HeldMessage> heldMessages = new ArrayDeque<>();

  private record HeldMessage(long location, int node, PeerMessage message) {}

  MessageSender(WriteAheadLog wal, Messenger messenger) {
    this.wal = wal;
    this.messenger = messenger;
  }

  /** Sends a message that makes no claim about this node's disk. */
  void send(GroupLog log, Member target, RaftMessage body) {
    messenger.send(target.node(), createMessage(log, target, body));
  }

  /** Lists the group of {@code log} in the next {@link PeerMessage.Keepalive} to {@code target}. */
  void sendKeepalive(GroupLog log, Member target, boolean isLeader) {
    messenger.send(
        target.node(),
        new PeerMessage.Keepalive(
            List.of(
                new PeerMessage.QuiescentGroup(log.getGroup(), log.getCurrentTerm(), isLeader))));
  }

  /** Sends a message once everything that {@code log} holds now is durable. */
  void sendAfterSync(GroupLog log, Member target, RaftMessage body) {
    if (isDurable(log)) {
      send(log, target, body);
    } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
      heldMessages.add(
          new HeldMessage(log.getWriteLocation(), target.node(), createMessage(log, target, body)));
    }
  }

  void releaseSyncedMessages() {
    while (!heldMessages.isEmpty() && wal.isSynced(heldMessages.element().location())) {
      HeldMessage held = heldMessages.remove();
      messenger.send(held.node(), held.message());
    }
  }

  private boolean isDurable(GroupLog log) {
    return wal.isSynced(log.getWriteLocation());
  }

  private static PeerMessage createMessage(GroupLog log, Member target, RaftMessage body) {
    return new PeerMessage.GroupMessage(
        log.getGroup(),
        log.getMember().generation(),
        target.generation(),
        log.getCurrentTerm(),
        body);
  }
}
