package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Cache;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the loads that operations on one replica's state have missed. Owned by the event loop. */
public final class StateLoader {
  private static final int MAX_JOB_LOADS = 16;
  private static final long MAX_JOB_BYTES = 1 << 20;

  private final EventLoop loop;
  private final StateCaches caches;
  private final WorkMemory memory;
  private final PartitionReplica replica;
  private final Map<LoadKey, CompletableFuture<Void>> runningLoads = new HashMap<>();

  /** The running loads whose jobs are large for {@link WorkMemory}. */
  private final Set<LoadKey> largeLoads = new HashSet<>();

  /** For each running load, the operations that will pin its item. */
  private final Map<LoadKey, List<Prefetch>> waiters = new HashMap<>();

  /**
   * An urgent operation does not wait for a background job that loads the same item, and a load
   * without a reservation does not wait for one with it.
   */
  private record LoadKey(Object item, EventLoop.Priority priority, boolean needsAdmission) {}

  StateLoader(EventLoop loop, StateCaches caches, WorkMemory memory, PartitionReplica replica) {
    this.memory = memory;
    this.loop = loop;
    this.caches = caches;
    this.replica = replica;
  }

  /** Returns the result of {@code query}, which changes nothing and runs again after each miss. */
  public <T> CompletableFuture<T> runQuery(Function<Partition, T> query) {
    return runOperation(
        EventLoop.Priority.LIVE_READ,
        prefetch ->
            replica.getState().store.attempt(prefetch, () -> query.apply(replica.getState())),
        CompletableFuture::completedFuture);
  }

  /** Runs {@code job}, which decodes about {@code byteCount} of patients' content on a worker. */
  public <T> CompletableFuture<T> readContent(long byteCount, Function<Store, T> job) {
    return readContent(EventLoop.Priority.READ, byteCount, job);
  }

  /** As the other form, with a {@code priority}. */
  public <T> CompletableFuture<T> readContent(
      EventLoop.Priority priority, long byteCount, Function<Store, T> job) {
    return memory.runJob(byteCount, () -> replica.store.runJob(priority, job));
  }

  /** Returns the copy, which is valid in the task that completes the result. */
  public CompletableFuture<Optional<PatientCopy>> findCopy(String team, String patient) {
    return runQuery(state -> Optional.ofNullable(state.findCopy(team, patient)));
  }

  /**
   * Repeats {@code attempt} until it collects no loads, and then runs {@code continuation} with its
   * result in the same task. No attempt sees a part of an entry.
   */
  public <T, R> CompletableFuture<R> runOperation(
      EventLoop.Priority priority,
      Function<Prefetch, @Nullable T> attempt,
      Function<T, CompletableFuture<R>> continuation) {
    Prefetch prefetch = new Prefetch();
    if (!replica.getState().store.isIncomplete()) {
      T value = attempt.apply(prefetch);
      if (!prefetch.hasLoads()) {
        return continuation.apply(Objects.requireNonNull(value));
      }
    }
    CompletableFuture<T> loaded = new CompletableFuture<>();
    WorkMemory.Reservation reservation = memory.createReservation(WorkMemory.Kind.LOAD);
    repeatAttempt(priority, prefetch, reservation, attempt, loaded);
    return loaded
        .whenComplete(
            (_, _) -> {
              prefetch.releaseItems();
              reservation.release();
            })
        .thenCompose(continuation);
  }

  /**
   * Runs the loads that the next entry waits for. Even a long one must not wait for checkpoints.
   * Only a release needs a {@code reservation}.
   */
  CompletableFuture<Void> runEntryLoads(
      Prefetch prefetch, WorkMemory.@Nullable Reservation reservation) {
    return runLoads(EventLoop.Priority.URGENT, EventLoop.Priority.URGENT, prefetch, reservation);
  }

  /**
   * Runs the loads of {@code prefetch}, which pins their items. With a {@code reservation}, those
   * of content wait for admission.
   */
  private CompletableFuture<Void> runLoads(
      EventLoop.Priority priority,
      EventLoop.Priority longJobPriority,
      Prefetch prefetch,
      WorkMemory.@Nullable Reservation reservation) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    Map<Boolean, List<Prefetch.Load>> loads =
        prefetch.takeLoads().stream()
            .collect(Collectors.partitioningBy(load -> reservation != null && load.isContent()));
    loads.forEach(
        (needsAdmission, part) ->
            awaited.addAll(
                startJobs(
                    priority,
                    longJobPriority,
                    prefetch,
                    part,
                    needsAdmission ? reservation : null)));
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the new and the running jobs that have {@code loads}. */
  private List<CompletableFuture<Void>> startJobs(
      EventLoop.Priority priority,
      EventLoop.Priority longJobPriority,
      Prefetch prefetch,
      List<Prefetch.Load> loads,
      WorkMemory.@Nullable Reservation reservation) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    List<Prefetch.Load> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Prefetch.Load load : loads) {
      boolean isLong = load.byteCount() > MAX_JOB_BYTES;
      LoadKey key =
          new LoadKey(load.key(), isLong ? longJobPriority : priority, reservation != null);
      waiters.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(prefetch);
      CompletableFuture<Void> running = runningLoads.get(key);
      if (running != null) {
        awaited.add(running);
        if (reservation != null && largeLoads.contains(key)) {
          reservation.joinLargeJob(running);
        }
      } else if (isLong) {
        awaited.add(startJob(longJobPriority, List.of(load), reservation));
      } else {
        batch.add(load);
        batchBytes += load.byteCount();
        if (batch.size() == MAX_JOB_LOADS || batchBytes > MAX_JOB_BYTES) {
          awaited.add(startJob(priority, List.copyOf(batch), reservation));
          batch.clear();
          batchBytes = 0;
        }
      }
    }
    if (!batch.isEmpty()) {
      awaited.add(startJob(priority, batch, reservation));
    }
    return awaited;
  }

  private <T> void repeatAttempt(
      EventLoop.Priority priority,
      Prefetch prefetch,
      WorkMemory.Reservation reservation,
      Function<Prefetch, @Nullable T> attempt,
      CompletableFuture<T> result) {
    // A long job must not occupy one of the few threads that short ones need.
    EventLoop.Priority longJobPriority =
        priority == EventLoop.Priority.BACKGROUND
            ? EventLoop.Priority.MAINTENANCE
            : EventLoop.Priority.AWAITED_MAINTENANCE;
    Futures.onComplete(
        loop,
        runLoads(priority, longJobPriority, prefetch, reservation)
            .thenCompose(_ -> replica.getStateMachine().awaitWholeEntry())
            .thenApply(_ -> Optional.ofNullable(attempt.apply(prefetch))),
        value -> {
          if (prefetch.hasLoads()) {
            repeatAttempt(priority, prefetch, reservation, attempt, result);
          } else {
            result.complete(value.orElseThrow());
          }
        },
        result::completeExceptionally);
  }

  private CompletableFuture<Void> startJob(
      EventLoop.Priority priority,
      List<Prefetch.Load> loads,
      WorkMemory.@Nullable Reservation reservation) {
    List<LoadKey> keys =
        loads.stream().map(load -> new LoadKey(load.key(), priority, reservation != null)).toList();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    keys.forEach(key -> runningLoads.put(key, completion));

    if (reservation == null) {
      runJob(priority, loads, keys, completion);
    } else {
      boolean isLarge =
          reservation.submitJob(
              loads.stream().mapToLong(Prefetch.Load::byteCount).sum(),
              () -> {
                runJob(priority, loads, keys, completion);
                return completion;
              });
      if (isLarge && !completion.isDone()) {
        largeLoads.addAll(keys);
      }
    }
    return completion;
  }

  private void runJob(
      EventLoop.Priority priority,
      List<Prefetch.Load> loads,
      List<LoadKey> keys,
      CompletableFuture<Void> completion) {
    CompletableFuture<List<Prefetch.Installation>> job;
    if (replica.getStateMachine().isInstalling()) {
      job = Failures.createUnavailable("the replica is installing a snapshot");
    } else if (keys.stream().allMatch(this::isCanceled)) {
      job = CompletableFuture.failedFuture(CommandDeadline.createFailure());
    } else {
      job =
          replica.store.runJob(
              priority, store -> loads.stream().map(load -> load.job().apply(store)).toList());
    }
    Futures.onComplete(
        loop,
        job,
        installations -> {
          for (int index = 0; index < keys.size(); index++) {
            Cache.Item item = installations.get(index).install();
            finishLoad(keys.get(index)).forEach(prefetch -> prefetch.retainItem(item));
          }
          completion.complete(null);
          caches.trimAll();
        },
        failure -> {
          keys.forEach(this::finishLoad);
          completion.completeExceptionally(failure);
        });
  }

  private boolean isCanceled(LoadKey key) {
    return Objects.requireNonNull(waiters.get(key)).stream().allMatch(Prefetch::isCanceled);
  }

  private List<Prefetch> finishLoad(LoadKey key) {
    runningLoads.remove(key);
    largeLoads.remove(key);
    return Objects.requireNonNull(waiters.remove(key));
  }
}
