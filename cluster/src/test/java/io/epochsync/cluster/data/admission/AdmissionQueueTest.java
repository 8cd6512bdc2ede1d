package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.RequestDeadline;
import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AdmissionQueueTest {
  private static final int WINDOW = 10;
  private static final int MAX_QUEUED_WEIGHT = 20;
  private static final int MAX_HOLD_MILLIS = 500;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = TestLoops.startLoop(scheduler);
  private final AdmissionQueue queue =
      new AdmissionQueue(loop, "pages", () -> WINDOW, MAX_QUEUED_WEIGHT, MAX_HOLD_MILLIS);
  private final Map<String, CompletableFuture<String>> startedTasks = new LinkedHashMap<>();

  @Test
  void tasksStartInArrivalOrderAsTheWindowOpens() {
    submitTask("first", WINDOW);
    CompletableFuture<String> second = submitTask("second", WINDOW);
    submitTask("small", 1);
    assertStarted("first");

    startedTasks.get("first").complete("");
    assertStarted("first", "second");
    startedTasks.get("second").complete("result");
    assertStarted("first", "second", "small");
    assertThat(second).isCompletedWithValue("result");
  }

  @Test
  void newTaskDoesNotOvertakeAQueuedOne() {
    submitTask("first", WINDOW);
    submitTask("queued", WINDOW);
    startedTasks.get("first").complete("");
    submitTask("new", 1);
    assertStarted("first", "queued");
  }

  @Test
  void taskLargerThanTheWindowStarts() {
    submitTask("large", 100 * WINDOW);
    assertStarted("large");
  }

  @Test
  void failedTaskReleasesItsWeight() {
    CompletableFuture<String> first = submitTask("first", WINDOW);
    submitTask("second", 1);
    startedTasks.get("first").completeExceptionally(new UnavailableException("no quorum"));
    assertStarted("first", "second");
    assertThat(first.exceptionNow()).hasMessage("no quorum");
  }

  @Test
  void slowTaskReleasesItsWeightExactlyOnce() {
    submitTask("slow", WINDOW);
    submitTask("second", WINDOW);
    submitTask("third", WINDOW);
    scheduler.runUntil("the second task starts", 1_000, () -> startedTasks.containsKey("second"));
    startedTasks.get("slow").complete("");
    assertStarted("slow", "second");
  }

  @Test
  void fullQueueRefusesTasksUntilItDrains() {
    queue.setPaused(true);
    submitTask("queued", MAX_QUEUED_WEIGHT + 1);
    ApiException refusal = (ApiException) submitTask("refused", 1).exceptionNow();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusal).hasMessageContaining("pages");
    assertStarted();

    queue.setPaused(false);
    assertStarted("queued");
    assertThat(submitTask("accepted", 1)).isNotDone();
  }

  @Test
  void waitingIsRememberedForASecond() {
    submitTask("first", WINDOW);
    submitTask("second", 1);
    startedTasks.get("first").complete("");
    assertStarted("first", "second");
    assertThat(queue.isBusy()).isFalse();
    assertThat(queue.wasRecentlyBusy()).isTrue();
    scheduler.runFor(1_000);
    assertThat(queue.wasRecentlyBusy()).isFalse();
  }

  @Test
  void expiredAndAbandonedTasksNeverStart() {
    queue.setPaused(true);
    long nowMillis = loop.getMonotonicMillis();
    var expired =
        submitTask("expired", new RequestDeadline(nowMillis, nowMillis + 900, () -> false));
    var abandoned =
        submitTask("abandoned", new RequestDeadline(nowMillis, nowMillis + 9_000, () -> true));
    submitTask("awaited", new RequestDeadline(nowMillis, nowMillis + 9_000, () -> false));
    scheduler.runFor(1_500);
    assertThat(expired.exceptionNow()).hasMessageContaining("deadline");
    assertThat(abandoned.exceptionNow()).hasMessageContaining("deadline");
    assertThat(queue.getQueuedWeight()).isEqualTo(1);

    submitTask("just abandoned", new RequestDeadline(nowMillis, nowMillis + 9_000, () -> true));
    queue.setPaused(false);
    assertStarted("awaited");
  }

  @Test
  void taskThatCannotMeetItsDeadlineIsRefusedAtOnce() {
    AdmissionQueue slowQueue = new AdmissionQueue(loop, "writes", () -> 1, 1_000, 100);
    for (int count = 0; count < 160; count++) {
      var _ = slowQueue.submit(1, CompletableFuture::new);
    }
    scheduler.runFor(6_000);
    // The remaining 100 tasks take 10 s.
    long nowMillis = loop.getMonotonicMillis();
    var refused =
        slowQueue.submit(
            1,
            new RequestDeadline(nowMillis, nowMillis + 5_000, () -> false),
            CompletableFuture::new);
    var accepted =
        slowQueue.submit(
            1,
            new RequestDeadline(nowMillis, nowMillis + 12_000, () -> false),
            CompletableFuture::new);

    assertThat(((ApiException) refused.exceptionNow()).getRetryAfterSeconds()).isBetween(4, 6);
    assertThat(accepted).isNotDone();
  }

  private CompletableFuture<String> submitTask(String name, RequestDeadline deadline) {
    return queue.submit(
        1, deadline, () -> startedTasks.computeIfAbsent(name, _ -> new CompletableFuture<>()));
  }

  private CompletableFuture<String> submitTask(String name, long weight) {
    return queue.submit(
        weight, () -> startedTasks.computeIfAbsent(name, _ -> new CompletableFuture<>()));
  }

  private void assertStarted(String... expectedNames) {
    scheduler.runFor(50);
    assertThat(startedTasks.keySet()).containsExactly(expectedNames);
  }
}
