package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.StoreJobs;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.SharedBuild;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
  @SuppressWarnings("unchecked") // Equal keys belong to builds of one type.
  public <T> CompletableFuture<Optional<SharedBuild.Stamped<T>>> load(
      StoreJobs jobs, SharedBuild<T> build, EventLoop.Priority priority) {
    SharedBuild.Stamped<T> current = findCurrent(build);
    if (current != null) {
      return completedFuture(Optional.of(current));
    }
    Running other = running.get(build.getKey());
    if (other != null && other.stamp >= build.getRequiredStamp()) {
      return (CompletableFuture<Optional<SharedBuild.Stamped<T>>>) other.result;
    }
    SharedBuild.Job<T> job = build.createJob(findAny(build));
    CompletableFuture<Optional<SharedBuild.Stamped<T>>> result =
        jobs.runJob(
                priority,
                store ->
                    Optional.ofNullable(job.work().apply(store))
                        .map(value -> new SharedBuild.Stamped<>(job.stamp(), value)))
            .whenComplete(
                (value, failure) -> {
                  running.computeIfPresent(
                      build.getKey(), (_, latest) -> latest.stamp == job.stamp() ? null : latest);
                  if (failure == null) {
                    value.ifPresent(stamped -> put(jobs.partition, build, stamped));
                  }
                });
    if (!result.isDone()) {
      running.put(build.getKey(), new Running(job.stamp(), result));
    }
    return result;
  }

  /** Returns whether {@code build} is outdated, or is missing although the cache has room. */
  public boolean isWorthPreparing(SharedBuild<?> build) {
    SharedBuild.Stamped<?> value = findAny(build);
    return value == null ? hasRoom() : value.stamp() < build.getRequiredStamp();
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
        if (findAny(build) != null || (replica.isLeader() && hasRoom())) {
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

  private boolean hasRoom() {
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
