package io.epochsync.consensus.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NettyEventLoopTest {
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop(1, haltCause::complete);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void batchingGrowsWithCpuLoad() {
    assertThat(
            DoubleStream.of(Double.NaN, -1, 0.5, 0.6, 0.75, 1)
                .mapToLong(NettyEventLoop::computeBatchingMillis))
        .containsExactly(0L, 0L, 0L, 2L, 5L, 5L);
  }

  @Test
  void loopWithFewTasksDoesNotBatchOnBusyMachine() {
    loop.setCpuLoad(1);
    assertThat(CompletableFuture.supplyAsync(loop::getBatchingMillis, loop::execute).join())
        .isZero();
  }

  @Test
  void taskOvertakesBulkTasks() throws Exception {
    List<String> order = new ArrayList<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();

    // A timer runs before both queues. A task could use up its queue's time slice.
    loop.execute(
        () ->
            loop.schedule(
                1,
                () -> {
                  loop.executeBulk(() -> order.add("bulk"));
                  loop.executeBulk(() -> completion.complete(null));
                  loop.execute(() -> order.add("live"));
                }));

    completion.get(60, TimeUnit.SECONDS);
    assertThat(order).containsExactly("live", "bulk");
  }

  @Test
  void runsTasksOfAnotherThreadInOrder() {
    List<Integer> actual = new ArrayList<>();
    List<Integer> expected = IntStream.range(0, 100_000).boxed().toList();
    expected.forEach(value -> loop.execute(() -> actual.add(value)));
    assertThat(CompletableFuture.supplyAsync(() -> actual, loop::execute).join())
        .isEqualTo(expected);
  }

  @Test
  void endlessBacklogStarvesNoTimerFlushOrSync() {
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(this::repeatForever);
    loop.execute(
        () ->
            loop.schedule(
                5,
                () ->
                    loop.executeAfterBatch(
                        () ->
                            loop.runInBackground(
                                EventLoop.Priority.LOG_WRITE,
                                () -> Thread.currentThread().getName(),
                                result::complete))));
    assertThat(result.join()).startsWith("log-write");
  }

  @Test
  void cancelledTimerDoesNotRun() {
    CompletableFuture<String> first = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.schedule(0, () -> first.complete("cancelled")).cancel();
          loop.schedule(5, () -> first.complete("active"));
        });
    assertThat(first.join()).isEqualTo("active");
  }

  @Test
  void failedJobHaltsTheLoop() {
    AtomicBoolean hasRun = new AtomicBoolean();
    loop.execute(
        () ->
            loop.runInBackground(
                EventLoop.Priority.MAINTENANCE,
                () -> {
                  throw new IllegalStateException("job failure");
                },
                _ -> hasRun.set(true)));
    assertThat(haltCause.join()).hasMessage("job failure");
    loop.execute(() -> hasRun.set(true));
    loop.close();
    assertThat(hasRun).isFalse();
  }

  private void repeatForever() {
    loop.execute(this::repeatForever);
  }
}
