package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BulkWriteSchedulerTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = TestLoops.startLoop(scheduler);
  private final BulkWriteScheduler writes = new BulkWriteScheduler(loop, Long.MAX_VALUE);
  private final List<String> startedNames = new ArrayList<>();

  @Test
  void stalledPartitionGetsNoMoreWorkAndBlocksNoOther() {
    for (int index = 0; index < 10; index++) {
      submitCommand(0, "stalled" + index, 0, new CompletableFuture<>());
    }
    submitCommand(1, "healthy", 1, CompletableFuture.completedFuture(true));
    scheduler.runFor(10_000);
    assertThat(startedNames).containsExactly("stalled0", "healthy");
  }

  @Test
  void limitStillHoldsWhenAllCommandsAreSlow() {
    for (int partition = 0; partition < 100; partition++) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      var _ =
          writes.submitCommand(
              partition,
              BulkLimit.MAX_BYTES,
              RequestDeadline.createUnlimited(0),
              () -> {
                loop.schedule(1_000, () -> result.complete(true));
                return result;
              });
    }
    scheduler.runFor(30_000);
    long queuedBytes = writes.collectStatistics().queuedWeight();
    scheduler.runFor(20_000);
    assertThat(queuedBytes - writes.collectStatistics().queuedWeight())
        .isBetween(19 * BulkLimit.MAX_BYTES, 21 * BulkLimit.MAX_BYTES);
  }

  @Test
  void commandOfAnOlderPushOvertakesUnparsedPushes() {
    CompletableFuture<Boolean> running = new CompletableFuture<>();
    submitCommand(0, "running", 0, running);
    submitParse("team", "parse", 2);
    submitCommand(1, "command", 1, CompletableFuture.completedFuture(true));
    running.complete(true);
    scheduler.runFor(50);
    assertThat(startedNames).containsExactly("running", "command", "parse");
  }

  @Test
  void waitingPushesOfATeamStartTogether() {
    writes.setPaused(true);
    submitParses("a1", "b1", "a2", "b2");
    writes.setPaused(false);
    scheduler.runFor(50);
    writes.setPaused(true);
    submitParses("c1", "a3");
    writes.setPaused(false);
    scheduler.runFor(50);

    assertThat(startedNames).containsExactly("a1", "a2", "b1", "b2", "c1", "a3");
  }

  @Test
  void noPushOvertakesInALastingOverload() {
    writes.setPaused(true);
    submitParses("a1", "b1");
    scheduler.runFor(BulkLimit.TARGET_WAIT_MILLIS);
    submitParses("a2");
    writes.setPaused(false);
    scheduler.runFor(50);

    assertThat(startedNames).containsExactly("a1", "b1", "a2");
  }

  /** The first letter of each name is its team. */
  private void submitParses(String... names) {
    for (String name : names) {
      submitParse(name.substring(0, 1), name, loop.getMonotonicMillis());
      scheduler.runFor(5);
    }
  }

  private void submitParse(String team, String name, long arrivalMillis) {
    var _ =
        writes.submitParse(
            team,
            1_000,
            RequestDeadline.createUnlimited(arrivalMillis),
            _ -> CompletableFuture.completedFuture(startedNames.add(name)));
  }

  private void submitCommand(
      int partition, String name, long arrivalMillis, CompletableFuture<Boolean> result) {
    var _ =
        writes.submitCommand(
            partition,
            BulkLimit.MAX_BYTES,
            RequestDeadline.createUnlimited(arrivalMillis),
            () -> {
              startedNames.add(name);
              return result;
            });
  }
}
