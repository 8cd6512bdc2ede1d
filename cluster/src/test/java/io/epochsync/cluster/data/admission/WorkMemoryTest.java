package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.TestLoops;
import io.epochsync.cluster.data.admission.WorkMemory.Kind;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.simulated.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class WorkMemoryTest {
  private static final long WINDOW_BYTES = 8 << 20;
  private static final long SMALL_BYTES = 1 << 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final WorkMemory memory =
      new WorkMemory(TestLoops.startLoop(scheduler), 2 * WINDOW_BYTES, _ -> {});
  private final Map<String, CompletableFuture<String>> startedJobs = new LinkedHashMap<>();

  @Test
  void oversizedJobsRunOneAtATimeAndDelayNoSmallOne() {
    CompletableFuture<String> first = memory.runJob(4 * WINDOW_BYTES, () -> startJob("first"));
    var _ = memory.runJob(4 * WINDOW_BYTES, () -> startJob("second"));
    var _ = memory.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("first", "small");

    startedJobs.get("first").completeExceptionally(new UnavailableException("closed"));

    assertStarted("first", "small", "second");
    assertThat(first).isCompletedExceptionally();
  }

  @Test
  void oldestOperationLoadsMoreBeforeAYoungerOneStarts() {
    WorkMemory.Reservation older = createLoad();
    older.submitJob(WINDOW_BYTES, () -> startJob("image"));
    createLoad().submitJob(WINDOW_BYTES, () -> startJob("younger"));

    startedJobs.get("image").complete("");
    older.submitJob(1, () -> startJob("page"));
    assertStarted("image", "page");

    startedJobs.get("page").complete("");
    older.release();
    assertStarted("image", "page", "younger");
  }

  @Test
  void fullWindowRunsAJobThatItsHolderAwaits() {
    createLoad().submitJob(WINDOW_BYTES, () -> startJob("image"));
    createLoad().submitJob(WINDOW_BYTES, () -> startJob("shared"));

    startedJobs.get("image").complete("");

    assertStarted("image", "shared");
  }

  @Test
  void smallOperationsThatAwaitALargeJobKeepTheirWindowFull() {
    var _ = memory.runJob(WINDOW_BYTES, () -> startJob("large"));
    IntStream.range(0, 8)
        .forEach(
            index -> {
              WorkMemory.Reservation reservation = createLoad();
              reservation.submitJob(SMALL_BYTES, () -> CompletableFuture.completedFuture(""));
              reservation.submitJob(WINDOW_BYTES, () -> startJob("pages " + index));
            });
    var _ = memory.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("large");

    startedJobs.get("large").complete("");

    assertStarted("large", "pages 0", "small");
  }

  @Test
  void unrelatedLargeJobDoesNotDelayAFullWindowOfSmallOperations() {
    var _ = memory.runJob(WINDOW_BYTES, () -> startJob("large"));
    List<WorkMemory.Reservation> reservations = fillSmallWindow();
    reservations.getFirst().submitJob(1, () -> startJob("page"));

    assertStarted("large", "page");
  }

  @Test
  void smallOperationsThatJoinALargeJobKeepTheirWindowFull() {
    CompletableFuture<String> large = memory.runJob(WINDOW_BYTES, () -> startJob("large"));
    fillSmallWindow().forEach(reservation -> reservation.joinLargeJob(large));
    var _ = memory.runJob(SMALL_BYTES, () -> startJob("small"));
    assertStarted("large");

    startedJobs.get("large").complete("");

    assertStarted("large", "small");
  }

  @Test
  void largeJobThatDoesNotFitWaitsForTheRunningOnes() {
    var _ = memory.runJob(WINDOW_BYTES / 2, () -> startJob("first"));
    var _ = memory.runJob(WINDOW_BYTES / 2, () -> startJob("second"));
    memory.createReservation(Kind.FOLD).submitJob(4 * WINDOW_BYTES, () -> startJob("fold"));
    startedJobs.get("first").complete("");
    assertStarted("first", "second");

    startedJobs.get("second").complete("");

    assertStarted("first", "second", "fold");
  }

  @Test
  void stalledHolderDelaysOnlyItsOwnKind() {
    WorkMemory.Reservation stalled = memory.createReservation(Kind.HANDOFF);
    stalled.submitJob(WINDOW_BYTES, () -> CompletableFuture.completedFuture(""));
    memory.createReservation(Kind.HANDOFF).submitJob(WINDOW_BYTES, () -> startJob("handoff"));
    var _ = memory.runJob(WINDOW_BYTES, () -> startJob("load"));
    assertStarted("load");
    startedJobs.get("load").complete("");
    assertStarted("load");

    stalled.release();

    assertStarted("load", "handoff");
  }

  @Test
  void holderContinuesAheadOfAnOlderWaiterOfItsKind() {
    WorkMemory.Reservation older = memory.createReservation(Kind.ENTRY);
    WorkMemory.Reservation holder = memory.createReservation(Kind.ENTRY);
    holder.submitJob(WINDOW_BYTES, () -> startJob("image"));
    older.submitJob(WINDOW_BYTES, () -> startJob("older"));

    startedJobs.get("image").complete("");
    holder.submitJob(WINDOW_BYTES, () -> startJob("pages"));
    assertStarted("image", "pages");
    startedJobs.get("pages").complete("");
    holder.release();

    assertStarted("image", "pages", "older");
  }

  @Test
  void committedEntryOvertakesWaitingLoads() {
    var _ = memory.runJob(WINDOW_BYTES, () -> startJob("running"));
    var _ = memory.runJob(WINDOW_BYTES, () -> startJob("load"));
    memory.createReservation(Kind.ENTRY).submitJob(WINDOW_BYTES, () -> startJob("entry"));

    startedJobs.get("running").complete("");

    assertStarted("running", "entry");
  }

  private WorkMemory.Reservation createLoad() {
    return memory.createReservation(Kind.LOAD);
  }

  private List<WorkMemory.Reservation> fillSmallWindow() {
    List<WorkMemory.Reservation> reservations =
        Stream.generate(this::createLoad).limit(2 * WINDOW_BYTES / SMALL_BYTES).toList();
    reservations.forEach(
        reservation ->
            reservation.submitJob(SMALL_BYTES / 2, () -> CompletableFuture.completedFuture("")));
    return reservations;
  }

  private CompletableFuture<String> startJob(String name) {
    return startedJobs.computeIfAbsent(name, _ -> new CompletableFuture<>());
  }

  private void assertStarted(String... names) {
    scheduler.runFor(10);
    assertThat(startedJobs.keySet()).containsExactly(names);
  }
}
