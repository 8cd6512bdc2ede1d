package io.epochsync.cluster.runtime;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Combines concurrent requests, which can name teams, with one batch in flight. A batch is sent
 * after all of its requests were made, so its answer is current for each of them. Runs on the event
 * loop.
 */
public final class RequestBatcher {
  private static final int MAX_WAITING_REQUESTS = 50_000;

  /** One removal renews the markers for its directory, for its team and after a heartbeat. */
  private static final int MAX_BURST_COUNT = 3;

  private final EventLoop loop;
  private final long minIntervalMillis;
  private final Function<List<String>, CompletableFuture<Void>> sender;
  private List<String> waitingTeams = new ArrayList<>();
  private CompletableFuture<Void> nextResult = new CompletableFuture<>();
  private boolean isSending;
  private long nextBatchMillis = Long.MIN_VALUE;

  public RequestBatcher(EventLoop loop, Function<List<String>, CompletableFuture<Void>> sender) {
    this(loop, 0, sender);
  }

  /**
   * Starts at most one batch in each {@code minIntervalMillis} on average, and after an idle period
   * {@link #MAX_BURST_COUNT} without a delay.
   */
  public RequestBatcher(
      EventLoop loop,
      long minIntervalMillis,
      Function<List<String>, CompletableFuture<Void>> sender) {
    this.loop = loop;
    this.minIntervalMillis = minIntervalMillis;
    this.sender = sender;
  }

  /** Adds a request that names no team. */
  public CompletableFuture<Void> addRequest() {
    return addTeam("");
  }

  public CompletableFuture<Void> addTeam(String team) {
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
    long nowMillis = loop.getMonotonicMillis();
    if (isSending && nowMillis < nextBatchMillis) {
      loop.schedule(nextBatchMillis - nowMillis, this::sendBatch);
    } else if (isSending) {
      nextBatchMillis =
          Math.max(nextBatchMillis, nowMillis - (MAX_BURST_COUNT - 1) * minIntervalMillis)
              + minIntervalMillis;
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
