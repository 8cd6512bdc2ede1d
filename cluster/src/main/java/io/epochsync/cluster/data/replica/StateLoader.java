package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.data.admission.LoadAdmission;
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
  private final LoadAdmission admission;
  private final PartitionReplica replica;
  private final Map<LoadKey, CompletableFuture<Void>> runningLoads = new HashMap<>();

  /** The running loads whose jobs are large for {@link LoadAdmission}. */
  private final Set<LoadKey> largeLoads = new HashSet<>();

  /** For each running load, the operations that will pin its item. */
  private final Map<LoadKey, List<Prefetch>> waiters = new HashMap<>();

  /**
   * An urgent operation does not wait for a background job that loads the same item, and an entry
   * waits for no admission.
   */
  private record LoadKey(Object item, EventLoop.Priority priority, boolean needsAdmission) {}

  StateLoader(
      EventLoop loop, StateCaches caches, LoadAdmission admission, PartitionReplica replica) {
    this.admission = admission;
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
    return admission.runJob(
        byteCount,
        () -> {
          caches.images().recordLoad(byteCount);
          return replica.store.runJob(EventLoop.Priority.READ, job);
        });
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
    LoadAdmission.Ticket ticket = admission.createTicket();
    repeatAttempt(priority, prefetch, ticket, attempt, loaded);
    return loaded
        .whenComplete(
            (_, _) -> {
              prefetch.releaseItems();
              ticket.release();
            })
        .thenCompose(continuation);
  }

  /**
   * Runs the loads that the next entry waits for. Even a long one must not wait for checkpoints.
   */
  CompletableFuture<Void> runEntryLoads(Prefetch prefetch) {
    return runLoads(EventLoop.Priority.URGENT, EventLoop.Priority.URGENT, prefetch, null);
  }

  /**
   * Runs the loads of {@code prefetch}, which pins their items. With a {@code ticket}, those of
   * content wait for admission.
   */
  private CompletableFuture<Void> runLoads(
      EventLoop.Priority priority,
      EventLoop.Priority longJobPriority,
      Prefetch prefetch,
      LoadAdmission.@Nullable Ticket ticket) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    Map<Boolean, List<Prefetch.Load>> loads =
        prefetch.takeLoads().stream()
            .collect(Collectors.partitioningBy(load -> ticket != null && load.isContent()));
    loads.forEach(
        (needsAdmission, part) ->
            awaited.addAll(
                startJobs(
                    priority, longJobPriority, prefetch, part, needsAdmission ? ticket : null)));
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the new and the running jobs that have {@code loads}. */
  private List<CompletableFuture<Void>> startJobs(
      EventLoop.Priority priority,
      EventLoop.Priority longJobPriority,
      Prefetch prefetch,
      List<Prefetch.Load> loads,
      LoadAdmission.@Nullable Ticket ticket) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    List<Prefetch.Load> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Prefetch.Load load : loads) {
      boolean isLong = load.byteCount() > MAX_JOB_BYTES;
      LoadKey key = new LoadKey(load.key(), isLong ? longJobPriority : priority, ticket != null);
      waiters.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(prefetch);
      CompletableFuture<Void> running = runningLoads.get(key);
      if (running != null) {
        awaited.add(running);
        if (ticket != null && largeLoads.contains(key)) {
          ticket.joinLargeJob(running);
        }
      } else if (isLong) {
        awaited.add(startJob(longJobPriority, List.of(load), ticket));
      } else {
        batch.add(load);
        batchBytes += load.byteCount();
        if (batch.size() == MAX_JOB_LOADS || batchBytes > MAX_JOB_BYTES) {
          awaited.add(startJob(priority, List.copyOf(batch), ticket));
          batch.clear();
          batchBytes = 0;
        }
      }
    }
    if (!batch.isEmpty()) {
      awaited.add(startJob(priority, batch, ticket));
    }
    return awaited;
  }

  private <T> void repeatAttempt(
      EventLoop.Priority priority,
      Prefetch prefetch,
      LoadAdmission.Ticket ticket,
      Function<Prefetch, @Nullable T> attempt,
      CompletableFuture<T> result) {
    // A long job must not occupy one of the few threads that short ones need.
    EventLoop.Priority longJobPriority =
        priority == EventLoop.Priority.BACKGROUND
            ? EventLoop.Priority.MAINTENANCE
            : EventLoop.Priority.AWAITED_MAINTENANCE;
    Futures.onComplete(
        loop,
        runLoads(priority, longJobPriority, prefetch, ticket)
            .thenCompose(_ -> replica.getStateMachine().awaitWholeEntry())
            .thenApply(_ -> Optional.ofNullable(attempt.apply(prefetch))),
        value -> {
          if (prefetch.hasLoads()) {
            repeatAttempt(priority, prefetch, ticket, attempt, result);
          } else {
            result.complete(value.orElseThrow());
          }
        },
        result::completeExceptionally);
  }

  private CompletableFuture<Void> startJob(
      EventLoop.Priority priority,
      List<Prefetch.Load> loads,
      LoadAdmission.@Nullable Ticket ticket) {
    List<LoadKey> keys =
        loads.stream().map(load -> new LoadKey(load.key(), priority, ticket != null)).toList();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    keys.forEach(key -> runningLoads.put(key, completion));

    if (ticket == null) {
      runJob(priority, loads, keys, completion);
    } else {
      boolean isLarge =
          ticket.submitJob(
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
    loads.forEach(load -> caches.images().recordLoad(load.byteCount()));
    CompletableFuture<List<Prefetch.Installation>> job =
        replica.getStateMachine().isInstalling()
            ? Failures.createUnavailable("the replica is installing a snapshot")
            : replica.store.runJob(
                priority, store -> loads.stream().map(load -> load.job().apply(store)).toList());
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

  private List<Prefetch> finishLoad(LoadKey key) {
    runningLoads.remove(key);
    largeLoads.remove(key);
    return Objects.requireNonNull(waiters.remove(key));
  }
}
