package io.epochsync.cluster.data.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.model.Author;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RunningPushesTest {
  private static final CommandResult RESULT = new CommandResult.Done();
  private static final RunningPushes.Request POLL = new RunningPushes.Poll(7);
  private static final RunningPushes.Request START =
      new RunningPushes.Start(
          7,
          1_000,
          18_000,
          1,
          new Command.Push(
              "north", new Author("nurse", "tablet"), new Authority.AsMember(), List.of()),
          null);

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = TestLoops.startLoop(scheduler);
  private final CompletableFuture<CommandResult> commit = new CompletableFuture<>();
  private final List<RequestDeadline> executions = new ArrayList<>();
  private final RunningPushes pushes =
      new RunningPushes(
          loop,
          (_, _, deadline, _) -> {
            executions.add(deadline);
            return commit;
          });

  @Test
  void repeatJoinsTheRunningCommand() {
    var first = pushes.handleRequest(START);
    var repeat = pushes.handleRequest(START);
    commit.complete(RESULT);
    assertThat(List.of(first.join(), repeat.join()))
        .containsOnly(new RunningPushes.Finished(RESULT));
    assertThat(executions).hasSize(1);
  }

  @Test
  void resultBetweenTwoPollsIsKeptForALimitedTime() {
    assertThat(awaitResponse(START)).isEqualTo(new RunningPushes.Running());
    commit.complete(RESULT);
    assertThat(awaitResponse(POLL)).isEqualTo(new RunningPushes.Finished(RESULT));
    scheduler.runFor(4_000);
    assertThat(awaitResponse(POLL)).isEqualTo(new RunningPushes.Unknown());
  }

  @Test
  void deadlinePassesWhenThePollsEnd() {
    awaitResponse(START);
    for (int count = 0; count < 10; count++) {
      awaitResponse(POLL);
    }
    assertThat(executions.getFirst().hasPassed(loop.getMonotonicMillis())).isFalse();
    scheduler.runFor(3_000);
    assertThat(executions.getFirst().hasPassed(loop.getMonotonicMillis())).isTrue();
  }

  private RunningPushes.Response awaitResponse(RunningPushes.Request request) {
    var response = pushes.handleRequest(request);
    scheduler.runUntil("the request is answered", 1_000, response::isDone);
    return response.join();
  }
}
