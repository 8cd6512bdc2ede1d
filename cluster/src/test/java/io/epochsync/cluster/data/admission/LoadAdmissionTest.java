package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.simulated.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LoadAdmissionTest {
  private static final long WINDOW_BYTES = 8 << 20;
  private static final long SMALL_BYTES = 1 << 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final LoadAdmission admission =
      new LoadAdmission(TestLoops.startLoop(scheduler), WINDOW_BYTES);
  private final Map<String, CompletableFuture<String>> startedJobs = new LinkedHashMap<>();

  @Test
  void oversizedJobsRunOneAtATimeAndDelayNoSmallOne() {
    CompletableFuture<String> first = admission.runJob(4 * WINDOW_BYTES, () -> startJob("first"));
    var _ = admission.runJob(4 * WINDOW_BYTES, () -> startJob("second"));
    var _ = admission.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("first", "small");

    startedJobs.get("first").completeExceptionally(new UnavailableException("closed"));

    assertStarted("first", "small", "second");
    assertThat(first).isCompletedExceptionally();
  }

  @Test
  void oldestOperationLoadsMoreBeforeAYoungerOneStarts() {
    LoadAdmission.Ticket older = admission.createTicket();
    older.submitJob(WINDOW_BYTES, () -> startJob("image"));
    admission.createTicket().submitJob(WINDOW_BYTES, () -> startJob("younger"));

    startedJobs.get("image").complete("");
    older.submitJob(1, () -> startJob("page"));
    assertStarted("image", "page");

    startedJobs.get("page").complete("");
    older.release();
    assertStarted("image", "page", "younger");
  }

  @Test
  void fullWindowRunsAJobThatItsHolderAwaits() {
    admission.createTicket().submitJob(WINDOW_BYTES, () -> startJob("image"));
    admission.createTicket().submitJob(WINDOW_BYTES, () -> startJob("shared"));

    startedJobs.get("image").complete("");

    assertStarted("image", "shared");
  }

  @Test
  void smallOperationsThatAwaitALargeJobKeepTheirWindowFull() {
    var _ = admission.runJob(WINDOW_BYTES, () -> startJob("large"));
    IntStream.range(0, 8)
        .forEach(
            index -> {
              LoadAdmission.Ticket ticket = admission.createTicket();
              ticket.submitJob(SMALL_BYTES, () -> CompletableFuture.completedFuture(""));
              ticket.submitJob(WINDOW_BYTES, () -> startJob("pages " + index));
            });
    var _ = admission.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("large");

    startedJobs.get("large").complete("");

    assertStarted("large", "pages 0", "small");
  }

  @Test
  void unrelatedLargeJobDoesNotDelayAFullWindowOfSmallOperations() {
    var _ = admission.runJob(WINDOW_BYTES, () -> startJob("large"));
    List<LoadAdmission.Ticket> tickets = fillSmallWindow();
    tickets.getFirst().submitJob(1, () -> startJob("page"));

    assertStarted("large", "page");
  }

  @Test
  void smallOperationsThatJoinALargeJobKeepTheirWindowFull() {
    CompletableFuture<String> large = admission.runJob(WINDOW_BYTES, () -> startJob("large"));
    fillSmallWindow().forEach(ticket -> ticket.joinLargeJob(large));
    var _ = admission.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("large");

    startedJobs.get("large").complete("");

    assertStarted("large", "small");
  }

  private List<LoadAdmission.Ticket> fillSmallWindow() {
    List<LoadAdmission.Ticket> tickets =
        Stream.generate(admission::createTicket).limit(2 * WINDOW_BYTES / SMALL_BYTES).toList();
    tickets.forEach(
        ticket -> ticket.submitJob(SMALL_BYTES / 2, () -> CompletableFuture.completedFuture("")));
    return tickets;
  }

  private CompletableFuture<String> startJob(String name) {
    return startedJobs.computeIfAbsent(name, _ -> new CompletableFuture<>());
  }

  private void assertStarted(String... names) {
    scheduler.runFor(10);
    assertThat(startedJobs.keySet()).containsExactly(names);
  }
}
