package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.DataPlane;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The stored state of one Raft group on this node, without its log. Runs on the event loop. */
public interface ReplicaStorage {
  /** Loads the state, as {@link DataPlane#openReplica} does. */
  CompletableFuture<DataPlane.Replica> openReplica(Consumer<RuntimeException> corruptionHandler);

  /** Deletes the state durably. The replica must be closed. */
  CompletableFuture<Void> deleteState();
}
