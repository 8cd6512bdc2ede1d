package io.epochsync.cluster.data.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.memory.LongArray;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.team.SharedBuild;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class SharedBuildsTest {
  private static final int VALUE_BYTES = 10 * NativeMemory.CHUNK_BYTES;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = TestLoops.startLoop(scheduler);

  /** It has space for four values. */
  private NativeMemory memory = new NativeMemory(4 * VALUE_BYTES);

  private SharedBuilds builds = new SharedBuilds(memory, VALUE_BYTES);

  private final List<String> startedJobs = new ArrayList<>();

  private final class TestBuild implements SharedBuild<Payload> {
    private final String key;
    private final long stamp;
    private int partition;
    private boolean isDeleted;

    TestBuild(String key, long stamp) {
      this.key = key;
      this.stamp = stamp;
    }

    @Override
    public Object getKey() {
      return key;
    }

    @Override
    public long getRequiredStamp() {
      return stamp;
    }

    @Override
    public Retention getRetention() {
      return key.startsWith("slice")
          ? Retention.SHORT
          : key.startsWith("state") ? Retention.SPARE : Retention.LONG;
    }

    @Override
    public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
      startedJobs.add(key + "@" + stamp + (outdated == null ? "" : " from " + outdated.stamp()));
      return new Job<>(stamp, _ -> isDeleted ? null : Payload.wrap(new byte[VALUE_BYTES]));
    }
  }

  @Test
  void concurrentAndLaterReadersShareOneJob() {
    var first = startLoad(new TestBuild("block", 1));
    Payload second = loadValue(new TestBuild("block", 1));
    assertThat(first.resultNow().orElseThrow().value()).isSameAs(second);
    assertThat(loadValue(new TestBuild("block", 0))).isSameAs(second);
    assertThat(startedJobs).containsExactly("block@1");
  }

  @Test
  void outdatedValueIsNotServedButSeedsTheNextJob() {
    loadValue(new TestBuild("block", 1));
    TestBuild newer = new TestBuild("block", 2);
    assertThat(builds.findCurrent(newer)).isNull();
    assertThat(builds.isCurrent(newer)).isFalse();
    loadValue(newer);
    assertThat(builds.isCurrent(newer)).isTrue();
    assertThat(startedJobs).containsExactly("block@1", "block@2 from 1");
  }

  @Test
  void readerDoesNotJoinAJobThatStartedBeforeARemoval() {
    startLoad(new TestBuild("block", 1));
    var newer = startLoad(new TestBuild("block", 2));
    assertThat(scheduler.awaitResult(newer, 1_000).orElseThrow().stamp()).isEqualTo(2);
  }

  @Test
  void deletedDataIsEmptyAndIsNotCached() {
    TestBuild deleted = new TestBuild("block", 1);
    deleted.isDeleted = true;
    assertThat(scheduler.awaitResult(startLoad(deleted), 1_000)).isEmpty();
    assertThat(loadValue(new TestBuild("block", 1)).toArray()).hasSize(VALUE_BYTES);
  }

  @Test
  void leastRecentlyUsedValueIsEvicted() {
    List.of("a", "b", "c", "d", "a", "e").forEach(key -> loadValue(new TestBuild(key, 1)));

    assertThat(selectCachedKeys("a", "b", "c", "d", "e")).containsExactly("a", "c", "d", "e");
  }

  @Test
  void indexEvictsValues() {
    List.of("a", "b", "c", "d").forEach(key -> loadValue(new TestBuild(key, 1)));
    LongArray index = new LongArray(1);
    index.moveInto(memory);

    assertThat(index.isOnHeap()).isFalse();
    assertThat(selectCachedKeys("a", "b", "c", "d")).containsExactly("b", "c", "d");
  }

  @Test
  void evictedValueStaysReadableForItsReaderAndForTheJobThatItSeeds() {
    Payload read = loadValue(new TestBuild("a", 1));
    read.retain();
    Payload outdated = loadValue(new TestBuild("b", 1));
    var rebuilt = startLoad(new TestBuild("b", 2));
    builds.discardPartition(0);

    assertThat(read.toArray()).isEqualTo(outdated.toArray());
    read.release();
    scheduler.awaitResult(rebuilt, 1_000);
    builds.discardPartition(0);
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void smallerHeapBudgetEvictsAtOnce() {
    List.of("a", "b", "c", "d").forEach(key -> loadValue(new TestBuild(key, 1)));

    builds.setHeapBudgetBytes(builds.getHeapBytes() / 2);

    assertThat(selectCachedKeys("a", "b", "c", "d")).containsExactly("c", "d");
  }

  @Test
  void shortLivedValuesEvictOnlyEachOther() {
    loadValue(new TestBuild("block", 1));
    List.of("slice1", "slice2", "slice3").forEach(key -> loadValue(new TestBuild(key, 1)));
    assertThat(selectCachedKeys("block", "slice1", "slice2", "slice3"))
        .containsExactly("block", "slice3");
  }

  @Test
  void statesOfResyncsUseOnlySpareMemoryOrTheirQuarter() {
    memory = new NativeMemory(8 * VALUE_BYTES);
    builds = new SharedBuilds(memory, VALUE_BYTES);
    String[] blocks =
        IntStream.range(0, 6).mapToObj(index -> "block" + index).toArray(String[]::new);
    String[] states =
        IntStream.range(0, 20).mapToObj(index -> "state" + index).toArray(String[]::new);
    loadValue(new TestBuild(blocks[0], 1));
    Stream.of(states).forEach(key -> loadValue(new TestBuild(key, 1)));
    assertThat(selectCachedKeys(blocks)).containsExactly(blocks[0]);
    assertThat(selectCachedKeys(states)).hasSize(7);

    Stream.of(blocks).forEach(key -> loadValue(new TestBuild(key, 1)));
    assertThat(selectCachedKeys(blocks)).containsExactly(blocks);
    assertThat(selectCachedKeys(states)).hasSize(2);
  }

  @Test
  void discardedPartitionFreesOnlyItsOwnValues() {
    loadValue(new TestBuild("a", 1));
    TestBuild discarded = new TestBuild("b", 1);
    discarded.partition = 1;
    loadValue(discarded);
    builds.discardPartition(1);
    assertThat(memory.getUsedBytes()).isEqualTo(VALUE_BYTES);
    loadValue(new TestBuild("c", 1));
    assertThat(selectCachedKeys("a", "b", "c")).containsExactly("a", "c");
  }

  /** Such a value would keep the whole state of the closed replica reachable through its key. */
  @Test
  void jobThatRunsWhileItsReplicaClosesLeavesNoValue() {
    StoreJobs store = createStore(0);
    builds.load(store, new TestBuild("block", 1), EventLoop.Priority.READ);
    scheduler.awaitResult(store.close().thenRun(() -> builds.discardPartition(0)), 1_000);
    assertThat(selectCachedKeys("block")).isEmpty();
  }

  @Test
  void batchSharesItsValuesAndReportsADeletedOneAlone() {
    SharedBuilds.Batch<Payload> batch = builds.new Batch<>(createStore(0), EventLoop.Priority.READ);
    TestBuild deleted = new TestBuild("a", 1);
    deleted.isDeleted = true;
    var deletedValue = batch.load(deleted);
    var value = batch.load(new TestBuild("b", 1));
    assertThat(startLoad(new TestBuild("b", 1))).isSameAs(value);

    batch.submit();

    assertThat(scheduler.awaitResult(deletedValue, 1_000)).isEmpty();
    assertThat(value).isCompletedWithValueMatching(Optional::isPresent);
    assertThat(selectCachedKeys("a", "b")).containsExactly("b");
  }

  private StoreJobs createStore(int partition) {
    return new StoreJobs(loop, partition, new InMemoryStore(), loop::halt);
  }

  private CompletableFuture<Optional<SharedBuild.Stamped<Payload>>> startLoad(TestBuild build) {
    return builds.load(createStore(build.partition), build, EventLoop.Priority.READ);
  }

  private Payload loadValue(TestBuild build) {
    return scheduler.awaitResult(startLoad(build), 1_000).orElseThrow().value();
  }

  private List<String> selectCachedKeys(String... keys) {
    return Stream.of(keys)
        .filter(key -> builds.findCurrent(new TestBuild(key, 1)) != null)
        .toList();
  }
}
