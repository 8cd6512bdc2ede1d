package io.epochsync.cluster.control;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Combines concurrent requests about teams, with one batch in flight. A batch is sent after all of
 * its requests were made, so its answer is current for each of them. Runs on the event loop.
 */
final class RequestBatcher {
  private static final int MAX_WAITING_REQUESTS = 50_000;

  private final EventLoop loop;
  private final Function<List<String>, CompletableFuture<Void>> sender;
  private List<String> waitingTeams = new ArrayList<>();
  private CompletableFuture<Void> nextResult = new CompletableFuture<>();
  private boolean isSending;

  RequestBatcher(EventLoop loop, Function<List<String>, CompletableFuture<Void>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Adds a request that names no team. */
  CompletableFuture<Void> addRequest() {
    return addTeam("");
  }

  CompletableFuture<Void> addTeam(String team) {
    if (waitingTeams.size() >= MAX_WAITING_REQUESTS) {
      return Failures.createUnavailable(
          MAX_WAITING_REQUESTS + " requests are waiting for the controller");
    }
    waitingTeams.add(team);
    if (!isSending) {
      isSending = true;
      loop.execute(this::sendBatch);
    }
    return nextResult;
  }

  private void sendBatch() {
    isSending = !waitingTeams.isEmpty();
    if (isSending) {
      List<String> teams = waitingTeams;
      CompletableFuture<Void> result = nextResult;
      waitingTeams = new ArrayList<>();
      nextResult = new CompletableFuture<>();
      result.whenComplete((_, _) -> loop.execute(this::sendBatch));
      Futures.continueOnLoop(
          loop, sender.apply(teams), result::complete, result::completeExceptionally);
    }
  }
}
