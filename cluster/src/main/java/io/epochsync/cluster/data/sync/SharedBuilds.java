package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.StoreJobs;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.SharedBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The node's cache of built blocks and states. Concurrent readers of one value share one job.
 * Values that only concurrent readers need have a small region of their own, so that they do not
 * evict the others. The states of resyncs get the unused memory, and at least a quarter. Owned by
 * the event loop, with a deterministic eviction order.
 */
public final class SharedBuilds {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** Bounds the time for which a batch keeps an urgent job from its worker. */
  private static final int MAX_BATCH_BUILDS = 16;

  private final Region longLived = new Region();
  private final Region spare = new Region();
  private final Region shortLived = new Region();
  private final Map<Object, Running> running = new HashMap<>();

  /** The budget of {@link #longLived} and {@link #spare} together. */
  private long sharedBudgetBytes;

  private static final class Entry {
    final int partition;
    final SharedBuild.Stamped<?> value;
    final long weight;
    boolean wasUsed;

    Entry(int partition, SharedBuild.Stamped<?> value, long weight) {
      this.partition = partition;
      this.value = value;
      this.weight = weight;
    }
  }

  private record Running(long stamp, CompletableFuture<?> result) {}

  private record Pending<T>(
      SharedBuild<T> build,
      SharedBuild.Job<T> job,
      CompletableFuture<Optional<SharedBuild.Stamped<T>>> result) {
    Optional<SharedBuild.Stamped<T>> runJob(Store store) {
      return Optional.ofNullable(job.work().apply(store))
          .map(value -> new SharedBuild.Stamped<>(job.stamp(), value));
    }
  }

  /**
   * A map with a budget and second-chance eviction. It always keeps its newest entry. Unlike in an
   * LRU list, a hit stores no reference that the collector must track.
   */
  private static final class Region {

    final SequencedMap<Object, Entry> entries = new LinkedHashMap<>();
    long budgetBytes;
    long byteCount;

    void setBudgetBytes(long budgetBytes) {
      this.budgetBytes = budgetBytes;
      evictEntries(1);
    }

    void put(Object key, Entry entry) {
      remove(key);
      byteCount += entry.weight;
      evictEntries(0);
      entries.put(key, entry);
    }

    void evictEntries(int minEntryCount) {
      while (byteCount > budgetBytes && entries.size() > minEntryCount) {
        Map.Entry<Object, Entry> oldest = entries.pollFirstEntry();
        if (oldest.getValue().wasUsed) {
          oldest.getValue().wasUsed = false;
          entries.put(oldest.getKey(), oldest.getValue());
        } else {
          byteCount -= oldest.getValue().weight;
        }
      }
    }

    void remove(Object key) {
      Entry entry = entries.remove(key);
      byteCount -= entry == null ? 0 : entry.weight;
    }

    void removePartition(int partition) {
      entries.values().removeIf(entry -> entry.partition == partition);
      byteCount = entries.values().stream().mapToLong(entry -> entry.weight).sum();
    }
  }

  public SharedBuilds(long budgetBytes) {
    setBudgetBytes(budgetBytes);
  }

  public void setBudgetBytes(long budgetBytes) {
    sharedBudgetBytes = budgetBytes - budgetBytes / 16;
    shortLived.setBudgetBytes(budgetBytes / 16);
    divideSharedBudget();
  }

  private void divideSharedBudget() {
    long guaranteedBytes = sharedBudgetBytes / 4;
    longLived.setBudgetBytes(sharedBudgetBytes - Math.min(spare.byteCount, guaranteedBytes));
    spare.setBudgetBytes(Math.max(guaranteedBytes, sharedBudgetBytes - longLived.byteCount));
  }

  public long getUsedBytes() {
    return longLived.byteCount + spare.byteCount + shortLived.byteCount;
  }

  /** Returns the cached value of {@code build} if it is recent enough, or null. */
  <T> SharedBuild.@Nullable Stamped<T> findCurrent(SharedBuild<T> build) {
    SharedBuild.Stamped<T> value = findAny(build);
    return value != null && value.stamp() >= build.getRequiredStamp() ? value : null;
  }

  /** Returns the value of {@code build}, or empty if its data was deleted while it was built. */
  public <T> CompletableFuture<Optional<SharedBuild.Stamped<T>>> load(
      StoreJobs jobs, SharedBuild<T> build, EventLoop.Priority priority) {
    Batch<T> batch = new Batch<>(jobs, priority);
    CompletableFuture<Optional<SharedBuild.Stamped<T>>> result = batch.load(build);
    batch.submit();
    return result;
  }

  /** Builds several small values in one background job, which costs the event loop one task. */
  final class Batch<T> {
    private final StoreJobs jobs;
    private final EventLoop.Priority priority;
    private List<Pending<T>> pending = new ArrayList<>();

    Batch(StoreJobs jobs, EventLoop.Priority priority) {
      this.jobs = jobs;
      this.priority = priority;
    }

    /** As {@link SharedBuilds#load}, but the caller must {@link #submit} before its task ends. */
    @SuppressWarnings("unchecked") // Equal keys belong to builds of one type.
    CompletableFuture<Optional<SharedBuild.Stamped<T>>> load(SharedBuild<T> build) {
      SharedBuild.Stamped<T> cached = findAny(build);
      if (cached != null && cached.stamp() >= build.getRequiredStamp()) {
        return completedFuture(Optional.of(cached));
      }
      Running other = running.get(build.getKey());
      if (other != null && other.stamp >= build.getRequiredStamp()) {
        return (CompletableFuture<Optional<SharedBuild.Stamped<T>>>) other.result;
      }
      Pending<T> next = new Pending<>(build, build.createJob(cached), new CompletableFuture<>());
      running.put(build.getKey(), new Running(next.job.stamp(), next.result));
      pending.add(next);
      if (pending.size() == MAX_BATCH_BUILDS) {
        submit();
      }
      return next.result;
    }

    void submit() {
      if (pending.isEmpty()) {
        return;
      }
      List<Pending<T>> submitted = pending;
      pending = new ArrayList<>();
      var _ =
          jobs.runJob(
                  priority, store -> submitted.stream().map(next -> next.runJob(store)).toList())
              .whenComplete(
                  (values, failure) -> {
                    for (int index = 0; index < submitted.size(); index++) {
                      Pending<T> next = submitted.get(index);
                      running.computeIfPresent(
                          next.build.getKey(),
                          (_, latest) -> latest.stamp == next.job.stamp() ? null : latest);
                      if (failure == null) {
                        values
                            .get(index)
                            .ifPresent(value -> put(jobs.partition, next.build, value));
                        next.result.complete(values.get(index));
                      } else {
                        next.result.completeExceptionally(failure);
                      }
                    }
                  });
    }
  }

  /** Returns whether {@code build} is outdated, or is missing although the cache has room. */
  public boolean isWorthPreparing(SharedBuild<?> build) {
    SharedBuild.Stamped<?> value = findAny(build);
    return value == null ? hasCapacity() : value.stamp() < build.getRequiredStamp();
  }

  void discardBuild(SharedBuild<?> build) {
    getRegion(build).remove(build.getKey());
  }

  public void discardPartition(int partition) {
    longLived.removePartition(partition);
    spare.removePartition(partition);
    shortLived.removePartition(partition);
  }

  /** Returns the view through which the checkpoints of {@code replica} share blocks. */
  public BuildCache createView(PartitionReplica replica) {
    return new BuildCache() {
      @Override
      public SharedBuild.@Nullable Stamped<byte[]> findValue(SharedBuild<byte[]> build) {
        return findAny(build);
      }

      @Override
      public void offerValue(SharedBuild<byte[]> build, SharedBuild.Stamped<byte[]> value) {
        if (findAny(build) != null || (replica.isLeader() && hasCapacity())) {
          put(replica.partition, build, value);
        }
      }

      @Override
      public void discardValue(SharedBuild<byte[]> build) {
        discardBuild(build);
      }
    };
  }

  @SuppressWarnings("unchecked") // Equal keys belong to builds of one type.
  private <T> SharedBuild.@Nullable Stamped<T> findAny(SharedBuild<T> build) {
    Entry entry = getRegion(build).entries.get(build.getKey());
    if (entry == null) {
      return null;
    }
    entry.wasUsed = true;
    return (SharedBuild.Stamped<T>) entry.value;
  }

  private <T> void put(int partition, SharedBuild<T> build, SharedBuild.Stamped<T> value) {
    SharedBuild.Stamped<T> cached = findAny(build);
    if (cached == null || cached.stamp() < value.stamp()) {
      long weight =
          value.value() instanceof PatientImage image
              ? image.estimateBytes()
              : ((byte[]) value.value()).length;
      getRegion(build)
          .put(build.getKey(), new Entry(partition, value, weight + ENTRY_OVERHEAD_BYTES));
      divideSharedBudget();
    }
  }

  private boolean hasCapacity() {
    return longLived.byteCount < longLived.budgetBytes * 7 / 8;
  }

  private Region getRegion(SharedBuild<?> build) {
    return switch (build.getRetention()) {
      case SHORT -> shortLived;
      case SPARE -> spare;
      case LONG -> longLived;
    };
  }
}
