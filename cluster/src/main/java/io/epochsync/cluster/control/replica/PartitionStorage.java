package io.epochsync.cluster.control.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsync.cluster.runtime.DivergenceException;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.StoreProvider;
import io.epochsync.core.store.Table;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The {@link Store} of one partition. */
public record PartitionStorage(
    EventLoop loop, StoreProvider stores, DataPlane dataPlane, int partition)
    implements ReplicaStorage {
  private static final byte[] DIVERGENCE_KEY = Table.PARTITION.createKey("divergence");

  @Override
  public CompletableFuture<DataPlane.Replica> openReplica(
      Consumer<RuntimeException> failureHandler) {
    return runBlockingJob(EventLoop.Priority.AWAITED_MAINTENANCE, this::openStore)
        .thenCompose(store -> dataPlane.openReplica(partition, store, failureHandler));
  }

  @Override
  public boolean isHung() {
    return stores.isHung();
  }

  @Override
  public CompletableFuture<Void> deleteState() {
    return runBlockingJob(
            EventLoop.Priority.MAINTENANCE,
            () -> {
              stores.destroyStore(partition);
              return partition;
            })
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> recordDivergence(DivergenceException divergence) {
    RowBatch batch = new RowBatch();
    batch.put(DIVERGENCE_KEY, String.valueOf(divergence.getMessage()).getBytes(UTF_8));
    return runBlockingJob(
            EventLoop.Priority.MAINTENANCE,
            () -> {
              Store store = stores.openStore(partition);
              store.write(batch);
              store.sync();
              return partition;
            })
        .thenAccept(_ -> {});
  }

  private Store openStore() {
    Store store = stores.openStore(partition);
    byte[] divergence = store.get(DIVERGENCE_KEY);
    if (divergence != null) {
      throw new DivergenceException(new String(divergence, UTF_8));
    }
    return store;
  }

  /** Returns the result or the exception of {@code job} on the event loop. */
  private <T> CompletableFuture<T> runBlockingJob(EventLoop.Priority priority, Supplier<T> job) {
    CompletableFuture<CompletableFuture<T>> outcome = new CompletableFuture<>();
    loop.runInBackground(
        priority, () -> CompletableFuture.supplyAsync(job, Runnable::run), outcome::complete);
    return outcome.thenCompose(result -> result);
  }
}
