package io.epochsync.simulation;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.ApiException;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.concurrent.CompletableFuture;

/** Completes {@link #hasArrived} when a read ends. */
interface ArrivalReceiver extends SimulatedSocket.Receiver {
  CompletableFuture<Boolean> hasArrived();

  @Override
  default void onResponse(GatedResponse response) {
    hasArrived().complete(true);
  }

  @Override
  default void onRefusal(ApiException refusal) {
    hasArrived().complete(false);
  }

  @Override
  default void onReset() {
    hasArrived().complete(false);
  }
}
