package io.epochsync.cluster.data.replica;

import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.MissingRowException;
import io.epochsync.core.store.Store;
import io.epochsync.protocol.MalformedDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the background jobs that use one replica's store. Owned by the event loop. */
public final class StoreJobs {
  public final int partition;
  private final EventLoop loop;
  private final Store store;
  private final Consumer<RuntimeException> failureHandler;
  private final Map<Long, CompletableFuture<Void>> running = new HashMap<>();
  private long lastJobId;
  private boolean isClosed;

  public StoreJobs(
      EventLoop loop, int partition, Store store, Consumer<RuntimeException> failureHandler) {
    this.loop = loop;
    this.partition = partition;
    this.store = store;
    this.failureHandler = failureHandler;
  }

  /** Returns the result of {@code job}. Fails with {@link UnavailableException} once closed. */
  public <T> CompletableFuture<T> runJob(EventLoop.Priority priority, Function<Store, T> job) {
    if (isClosed) {
      return Failures.createUnavailable("the replica has stopped");
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    long jobId = ++lastJobId;
    CompletableFuture<Void> end = new CompletableFuture<>();
    running.put(jobId, end);
    loop.<Runnable>runInBackground(
        priority,
        () -> {
          try {
            T value = job.apply(store);
            return () -> result.complete(value);
          } catch (CorruptStoreException | MalformedDataException e) {
            return () -> {
              if (e instanceof MissingRowException missing && !missing.isStateCurrent()) {
                result.completeExceptionally(
                    new UnavailableException("the replica's state changed during the read"));
                return;
              }
              stopReplica(e);
              result.completeExceptionally(
                  new UnavailableException("the replica cannot read its store"));
            };
          }
        },
        completion -> {
          running.remove(jobId);
          completion.run();
          end.complete(null);
        });
    return result;
  }

  /**
   * Runs a maintenance {@code task} that has no result. It can be a checkpoint, which cannot be
   * repeated, so a missing row always stops the replica.
   */
  public CompletableFuture<Void> runTask(Consumer<Store> task) {
    return runTask(EventLoop.Priority.MAINTENANCE, task);
  }

  /** As the other form, with a {@code priority} whose threads may block. */
  CompletableFuture<Void> runTask(EventLoop.Priority priority, Consumer<Store> task) {
    return runStep(
            priority,
            target -> {
              task.accept(target);
              return true;
            })
        .thenAccept(_ -> {});
  }

  /** As {@link #runTask}, for a {@code step} with a result. */
  <T> CompletableFuture<T> runStep(EventLoop.Priority priority, Function<Store, T> step) {
    return runJob(
        priority,
        target -> {
          try {
            return step.apply(target);
          } catch (MissingRowException e) {
            throw new CorruptStoreException(String.valueOf(e.getMessage()), e);
          }
        });
  }

  /** Completes when the jobs that are running now have ended, and their results have been used. */
  CompletableFuture<Void> awaitRunningJobs() {
    return Futures.callAll(running.values(), end -> end).thenAccept(_ -> {});
  }

  /** Refuses further jobs, and completes when none is running. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    return awaitRunningJobs();
  }

  /**
   * Refuses further jobs, and reports {@code failure} to the control plane, which closes the
   * replica.
   */
  void stopReplica(RuntimeException failure) {
    if (!isClosed) {
      isClosed = true;
      failureHandler.accept(failure);
    }
  }
}
