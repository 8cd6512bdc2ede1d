package io.epochsync.cluster.data.replica;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends a replica's requests to the leaders of partitions. Runs on the event loop. */
public interface LeaderCaller {
  /** A call that fails with less time than this before its deadline is not repeated. */
  long MIN_RETRY_MILLIS = 200;

  /**
   * Sends {@code request} to the leader of {@code partition}, and retries until the request
   * timeout.
   */
  <Q, R> CompletableFuture<R> callLeader(int partition, PartitionCall<Q, R> call, Q request);

  /**
   * Takes each attempt's request from {@code requestFactory}, whose failure ends the call. Runs
   * {@code onUnknownOutcome} after each failed attempt that may have taken effect.
   */
  <Q, R> CompletableFuture<R> callLeaderWithFactory(
      int partition,
      PartitionCall<Q, R> call,
      Supplier<CompletableFuture<Q>> requestFactory,
      Runnable onUnknownOutcome);
}
