package io.epochsync.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.UnavailableException;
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
  private final AdmissionQueue queue =
      new AdmissionQueue(
          TestLoops.startLoop(scheduler),
          "pages",
          () -> WINDOW,
          MAX_QUEUED_WEIGHT,
          MAX_HOLD_MILLIS);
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

  private CompletableFuture<String> submitTask(String name, long weight) {
    return queue.submit(
        weight, () -> startedTasks.computeIfAbsent(name, _ -> new CompletableFuture<>()));
  }

  private void assertStarted(String... expectedNames) {
    scheduler.runFor(50);
    assertThat(startedTasks.keySet()).containsExactly(expectedNames);
  }
}
