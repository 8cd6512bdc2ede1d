package io.epochsync.consensus;

/** Learns that a replica has stopped by itself. At most one method is called, on the event loop. */
public interface ReplicaListener {
  /**
   * The replica's state is damaged or cannot be continued from its log. Delete the group and the
   * state machine's store, and join the group again.
   */
  void onRebuildRequired(String reason);

  /**
   * The replica's committed entries contradict its leader's log. Keep its data, which may hold the
   * only copy of acknowledged writes.
   */
  void onDiverged(String reason);

  /**
   * The replica has applied its own removal. Only a leader that removes itself is certain to get
   * this call, because a leader sends nothing to a member that it removes.
   */
  void onRemoved();
}
