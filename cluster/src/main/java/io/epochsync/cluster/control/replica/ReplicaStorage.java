package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.runtime.DivergenceException;
import io.epochsync.cluster.spi.DataPlane;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The stored state of one Raft group on this node, without its log. Runs on the event loop. */
public interface ReplicaStorage {
  /** Loads the state, as {@link DataPlane#openReplica} does. */
  CompletableFuture<DataPlane.Replica> openReplica(Consumer<RuntimeException> failureHandler);

  /**
   * Makes every later {@link #openReplica} fail with {@code divergence}. The replica must be
   * closed.
   */
  default CompletableFuture<Void> recordDivergence(DivergenceException divergence) {
    return CompletableFuture.failedFuture(divergence);
  }

  /** Returns whether the state's volume has stopped responding. */
  default boolean isHung() {
    return false;
  }

  /** Deletes the state durably. The replica must be closed. */
  CompletableFuture<Void> deleteState();
}
