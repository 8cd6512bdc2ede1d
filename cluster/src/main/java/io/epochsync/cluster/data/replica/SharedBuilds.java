package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.SharedBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's cache of built blocks and states. Concurrent readers of one value share one job. The
 * payloads use all native memory that the indexes leave. Values that only concurrent readers need
 * get a sixteenth, so that they do not evict the others. The states of resyncs get the unused
 * memory, and at least a quarter. Owned by the event loop, with a deterministic eviction order.
 *
 * <p>A payload from this cache is valid until the cache or an index changes. A caller that needs it
 * for longer retains it.
 */
public final class SharedBuilds {
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int SHORT_LIVED_DIVISOR = 16;
  private static final int SPARE_DIVISOR = 4;

  /** Bounds the time for which a batch keeps an urgent job from its worker. */
  private static final int MAX_BATCH_BUILDS = 16;

  private final Region longLived = new Region();
  private final Region spare = new Region();
  private final Region shortLived = new Region();
  private final Map<Object, Running> running = new HashMap<>();

  private final NativeMemory memory;

  /** Bounds the entries' objects, the images, and the payloads that found no native memory. */
  private long heapBudgetBytes;

  private long heapBytes;

  private static final class Entry {
    final int partition;
    final SharedBuild.Stamped<?> value;
    final long nativeBytes;
    final long heapBytes;
    boolean wasUsed;

    Entry(int partition, SharedBuild.Stamped<?> value) {
      this.partition = partition;
      this.value = value;
      if (value.value() instanceof Payload payload) {
        nativeBytes = payload.getNativeBytes();
        heapBytes =
            ENTRY_OVERHEAD_BYTES
                + (nativeBytes == 0
                    ? payload.getLength()
                    : Integer.BYTES * nativeBytes / NativeMemory.CHUNK_BYTES);
      } else {
        nativeBytes = 0;
        heapBytes = ENTRY_OVERHEAD_BYTES + ((PatientImage) value.value()).estimateBytes();
      }
    }
  }

  private record Running(long stamp, EventLoop.Priority priority, CompletableFuture<?> result) {}

  private record Pending<T>(
      SharedBuild<T> build,
      SharedBuild.Job<T> job,
      SharedBuild.@Nullable Stamped<T> outdated,
      CompletableFuture<Optional<SharedBuild.Stamped<T>>> result) {
    Optional<SharedBuild.Stamped<T>> runJob(Store store) {
      return Optional.ofNullable(job.work().apply(store))
          .map(value -> new SharedBuild.Stamped<>(job.stamp(), value));
    }
  }

  /**
   * A map with second-chance eviction, which holds one reference to each payload. Unlike in an LRU
   * list, a hit stores no reference that the collector must track.
   */
  private final class Region {
    final SequencedMap<Object, Entry> entries = new LinkedHashMap<>();
    long byteCount;

    void addEntry(Object key, Entry entry) {
      entries.put(key, entry);
      byteCount += entry.nativeBytes + entry.heapBytes;
      heapBytes += entry.heapBytes;
    }

    void evictEntry() {
      Map.Entry<Object, Entry> oldest = entries.pollFirstEntry();
      while (oldest.getValue().wasUsed) {
        oldest.getValue().wasUsed = false;
        entries.put(oldest.getKey(), oldest.getValue());
        oldest = entries.pollFirstEntry();
      }
      releaseEntry(oldest.getValue());
    }

    void removeEntry(Object key) {
      Entry entry = entries.remove(key);
      if (entry != null) {
        releaseEntry(entry);
      }
    }

    void removePartition(int partition) {
      for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
        Entry entry = iterator.next();
        if (entry.partition == partition) {
          iterator.remove();
          releaseEntry(entry);
        }
      }
    }

    private void releaseEntry(Entry entry) {
      byteCount -= entry.nativeBytes + entry.heapBytes;
      heapBytes -= entry.heapBytes;
      visitPayload(entry.value, Payload::release);
    }
  }

  public SharedBuilds(NativeMemory memory, long heapBudgetBytes) {
    this.memory = memory;
    this.heapBudgetBytes = heapBudgetBytes;
    memory.setEvictor(this::evictEntry);
  }

  public void setHeapBudgetBytes(long budgetBytes) {
    heapBudgetBytes = budgetBytes;
    reserveHeap(0);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the cached value of {@code build} if it is recent enough, or null. */
  public <T> SharedBuild.@Nullable Stamped<T> findCurrent(SharedBuild<T> build) {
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
  public final class Batch<T> {
    private final StoreJobs jobs;
    private final EventLoop.Priority priority;
    private List<Pending<T>> pending = new ArrayList<>();

    public Batch(StoreJobs jobs, EventLoop.Priority priority) {
      this.jobs = jobs;
      this.priority = priority;
    }

    /** As {@link SharedBuilds#load}, but the caller must {@link #submit} before its task ends. */
    @SuppressWarnings("unchecked") // Equal keys belong to builds of one type.
    public CompletableFuture<Optional<SharedBuild.Stamped<T>>> load(SharedBuild<T> build) {
      SharedBuild.Stamped<T> cached = findAny(build);
      if (cached != null && cached.stamp() >= build.getRequiredStamp()) {
        return completedFuture(Optional.of(cached));
      }
      Running other = running.get(build.getKey());
      // A job of a lower priority can wait for seconds.
      if (other != null
          && other.stamp >= build.getRequiredStamp()
          && other.priority.compareTo(priority) <= 0) {
        return (CompletableFuture<Optional<SharedBuild.Stamped<T>>>) other.result;
      }
      visitPayload(cached, Payload::retain);
      Pending<T> next =
          new Pending<>(build, build.createJob(cached), cached, new CompletableFuture<>());
      running.put(build.getKey(), new Running(next.job.stamp(), priority, next.result));
      pending.add(next);
      if (pending.size() == MAX_BATCH_BUILDS) {
        submit();
      }
      return next.result;
    }

    public void submit() {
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
                      visitPayload(next.outdated, Payload::release);
                      if (failure == null) {
                        Optional<SharedBuild.Stamped<T>> value =
                            values.get(index).map(built -> put(jobs.partition, next.build, built));
                        // The first reader that continues can evict the value before the others
                        // have retained it.
                        visitPayload(value.orElse(null), Payload::retain);
                        next.result.complete(value);
                        visitPayload(value.orElse(null), Payload::release);
                      } else {
                        next.result.completeExceptionally(failure);
                      }
                    }
                  });
    }
  }

  public boolean isCurrent(SharedBuild<?> build) {
    return findCurrent(build) != null;
  }

  /** Returns the memory of blocks and gained states from which no other value displaces them. */
  public long getLongLivedBudgetBytes() {
    long budgetBytes = getBudgetBytes();
    return budgetBytes - budgetBytes / SHORT_LIVED_DIVISOR - budgetBytes / SPARE_DIVISOR;
  }

  public void discardBuild(SharedBuild<?> build) {
    getRegion(build).removeEntry(build.getKey());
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
      public SharedBuild.@Nullable Stamped<Payload> findValue(SharedBuild<Payload> build) {
        return findAny(build);
      }

      @Override
      public void offerValue(SharedBuild<Payload> build, SharedBuild.Stamped<Payload> value) {
        if (findAny(build) != null || replica.isLeader()) {
          put(replica.partition, build, value);
        }
      }

      @Override
      public void discardValue(SharedBuild<Payload> build) {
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

  /** Caches {@code value} unless a newer one is cached, and returns the form that readers get. */
  @SuppressWarnings("unchecked") // The copy of a payload is a payload.
  private <T> SharedBuild.Stamped<T> put(
      int partition, SharedBuild<T> build, SharedBuild.Stamped<T> value) {
    SharedBuild.Stamped<T> cached = findAny(build);
    if (cached != null && cached.stamp() >= value.stamp()) {
      return value;
    }
    Region region = getRegion(build);
    region.removeEntry(build.getKey());
    while (region.equals(shortLived)
        && shortLived.byteCount > getBudgetBytes() / SHORT_LIVED_DIVISOR) {
      shortLived.evictEntry();
    }
    SharedBuild.Stamped<T> stored =
        value.value() instanceof Payload payload
            ? new SharedBuild.Stamped<>(value.stamp(), (T) payload.copyInto(memory))
            : value;
    Entry entry = new Entry(partition, stored);
    reserveHeap(entry.heapBytes);
    region.addEntry(build.getKey(), entry);
    return stored;
  }

  /** One entry may exceed the budget, so that the chunks of a large state share its image. */
  private void reserveHeap(long byteCount) {
    int minEntryCount = byteCount == 0 ? 1 : 0;
    while (heapBytes + byteCount > heapBudgetBytes && countEntries() > minEntryCount) {
      evictEntry();
    }
  }

  /** Evicts from the region that exceeds its share. Returns false if the cache is empty. */
  private boolean evictEntry() {
    long usedBytes = getUsedBytes();
    if (usedBytes == 0) {
      return false;
    }
    if (shortLived.byteCount * SHORT_LIVED_DIVISOR > usedBytes) {
      shortLived.evictEntry();
    } else {
      (spare.byteCount * SPARE_DIVISOR > usedBytes ? spare : longLived).evictEntry();
    }
    return true;
  }

  private int countEntries() {
    return longLived.entries.size() + spare.entries.size() + shortLived.entries.size();
  }

  private long getUsedBytes() {
    return longLived.byteCount + spare.byteCount + shortLived.byteCount;
  }

  private long getBudgetBytes() {
    return getUsedBytes() + memory.getFreeBytes();
  }

  private static void visitPayload(
      SharedBuild.@Nullable Stamped<?> value, Consumer<Payload> visitor) {
    if (value != null && value.value() instanceof Payload payload) {
      visitor.accept(payload);
    }
  }

  private Region getRegion(SharedBuild<?> build) {
    return switch (build.getRetention()) {
      case SHORT -> shortLived;
      case SPARE -> spare;
      case LONG -> longLived;
    };
  }
}
