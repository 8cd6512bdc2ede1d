package io.epochsync.consensus.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class WorkerPoolTest {
  private final WorkerPool pool = new WorkerPool(1, Thread.ofPlatform().daemon().factory());
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  @AfterEach
  void closePool() {
    release.complete(null);
    pool.close(Duration.ofSeconds(10));
  }

  @Test
  void liveJobRunsWhileBulkJobsBlock() {
    for (WorkClass workClass : WorkClass.values()) {
      for (int count = 0; count < 3 && workClass.isBulk(); count++) {
        pool.execute(workClass, release::join);
      }
    }
    assertThat(CompletableFuture.supplyAsync(() -> true, pool.getExecutor(WorkClass.LIVE)).join())
        .isTrue();
  }

  @Test
  void removalJobRunsWhileEveryReadOfTheStoreHangs() {
    for (int count = 0; count < 10; count++) {
      pool.execute(WorkClass.CONSENSUS, release::join);
      pool.execute(WorkClass.LIVE, release::join);
    }
    assertThat(
            CompletableFuture.supplyAsync(() -> true, pool.getExecutor(WorkClass.REMOVAL)).join())
        .isTrue();
  }

  @Test
  void waitingJobsStartByClass() {
    List<WorkClass> expected = List.of(WorkClass.BULK_PULL, WorkClass.RESYNC, WorkClass.BACKGROUND);
    List<WorkClass> actual = new CopyOnWriteArrayList<>();
    pool.execute(WorkClass.BULK_PULL, release::join);
    List<CompletableFuture<Void>> jobs =
        expected.reversed().stream()
            .map(
                workClass ->
                    CompletableFuture.runAsync(
                        () -> actual.add(workClass), pool.getExecutor(workClass)))
            .toList();
    release.complete(null);
    jobs.forEach(CompletableFuture::join);
    // The first job can have used up the share of its class.
    assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(actual).containsSubsequence(WorkClass.RESYNC, WorkClass.BACKGROUND);
  }

  @Test
  void everyJobRunsDuringAnEndlessShortage() throws InterruptedException {
    int jobCount = 7_000;
    CountDownLatch remaining = new CountDownLatch(jobCount);
    IntStream.range(0, jobCount)
        .parallel()
        .forEach(
            index ->
                pool.execute(
                    WorkClass.values()[index % WorkClass.values().length],
                    () -> {
                      pool.recordShortage();
                      remaining.countDown();
                    }));
    remaining.await();
    assertThat(pool.hasBacklog()).isFalse();
  }

  @Test
  void closedPoolRejectsJobs() {
    pool.close(Duration.ofSeconds(10));
    assertThatThrownBy(() -> pool.execute(WorkClass.LIVE, () -> {}))
        .isInstanceOf(RejectedExecutionException.class);
  }

  @Test
  void spareCoresHalveAtEachShortageAndThenGrow() {
    SpareCores cores = new SpareCores(8, 0);
    cores.recordShortage(1, 6);
    assertThat(cores.getCount(1)).isEqualTo(3);
    cores.recordShortage(2, 6);
    cores.recordShortage(3, 6);
    assertThat(cores.getCount(3)).isZero();
    assertThat(cores.getCount(3 + 2 * SpareCores.STEP_NANOS)).isEqualTo(2);
    assertThat(cores.getCount(3 + 100 * SpareCores.STEP_NANOS)).isEqualTo(8);
  }

  @Test
  void loopIsStarvedOnlyIfItHasABacklogAndDoesNotRun() {
    long[] cpuNanos = {0};
    List<String> events = new ArrayList<>();
    StarvationMeter meter = new StarvationMeter(() -> cpuNanos[0], () -> events.add("starved"));
    long window = StarvationMeter.WINDOW_NANOS;
    meter.recordSlice(0, true);
    cpuNanos[0] += window;
    meter.recordSlice(window, true);
    meter.recordSlice(2 * window, false);
    meter.recordSlice(9 * window, true);
    assertThat(events).isEmpty();
    cpuNanos[0] += window / 2;
    meter.recordSlice(10 * window, true);
    assertThat(events).containsExactly("starved");
  }
}
