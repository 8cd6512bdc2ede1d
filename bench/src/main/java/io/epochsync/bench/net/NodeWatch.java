package io.epochsync.bench.net;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How one exchange learns that its node has failed.
 *
 * @param silenceMillis after each silence of this length, the exchange calls {@code isUnreachable}
 */
record NodeWatch(long silenceMillis, Supplier<CompletableFuture<Boolean>> isUnreachable) {
  static final NodeWatch NONE =
      new NodeWatch(Integer.MAX_VALUE, () -> CompletableFuture.completedFuture(false));

  void runOnFailure(Runnable action) {
    isUnreachable
        .get()
        .thenAccept(
            hasFailed -> {
              if (hasFailed) {
                action.run();
              }
            });
  }
}
