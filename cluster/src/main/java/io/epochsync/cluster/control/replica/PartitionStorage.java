package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.DataPlane;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.store.StoreProvider;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The {@link Store} of one partition. */
public record PartitionStorage(
    EventLoop loop, StoreProvider stores, DataPlane dataPlane, int partition)
    implements ReplicaStorage {
  @Override
  public CompletableFuture<DataPlane.Replica> openReplica(
      Consumer<RuntimeException> corruptionHandler) {
    return runBlockingJob(() -> stores.openStore(partition))
        .thenCompose(store -> dataPlane.openReplica(partition, store, corruptionHandler));
  }

  @Override
  public CompletableFuture<Void> deleteState() {
    return runBlockingJob(
            () -> {
              stores.destroyStore(partition);
              return partition;
            })
        .thenAccept(_ -> {});
  }

  /** Returns the result or the exception of {@code job} on the event loop. */
  private <T> CompletableFuture<T> runBlockingJob(Supplier<T> job) {
    CompletableFuture<CompletableFuture<T>> outcome = new CompletableFuture<>();
    loop.runInBackground(
        EventLoop.Priority.MAINTENANCE,
        () -> CompletableFuture.supplyAsync(job, Runnable::run),
        outcome::complete);
    return outcome.thenCompose(result -> result);
  }
}
