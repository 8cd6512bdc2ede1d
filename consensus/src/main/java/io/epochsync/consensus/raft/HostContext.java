package io.epochsync.consensus.raft;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.log.WriteAheadLog;
import io.epochsync.consensus.peer.Messenger;
import io.epochsync.consensus.peer.RaftMessage.ProbeStatus;
import io.epochsync.consensus.runtime.EventLoop;

/** What all replicas of a shard share. Owned by the event loop. */
record HostContext(
    EventLoop loop,
    ConsensusConfig config,
    WriteAheadLog wal,
    Messenger messenger,
    MessageSender sender,
    ReplicaScheduler scheduler,
    SnapshotThrottle snapshotThrottle,
    LostNodes lostNodes,
    boolean hasCopiedFiles) {
  /** Returns the status of a stored replica that has not caught up since the node's start. */
  ProbeStatus getRecoveryStatus() {
    return hasCopiedFiles ? ProbeStatus.COPIED : ProbeStatus.RECOVERING;
  }

  /** Returns the clock of all failure detection; see {@link ReplicaScheduler#getActiveMillis}. */
  long getActiveMillis() {
    return scheduler.getActiveMillis();
  }
}
