package io.epochsync.cluster.data.fence;

import java.util.concurrent.CompletableFuture;

/** Lets tests in other packages act as a partition's leader that fences a removal. */
public final class TestFences {
  private TestFences() {}

  /** Does what a {@code GateRequest} for log {@code index} does. */
  public static CompletableFuture<?> requestFence(SendGate gate, long index) {
    return gate.awaitClear(index);
  }
}
