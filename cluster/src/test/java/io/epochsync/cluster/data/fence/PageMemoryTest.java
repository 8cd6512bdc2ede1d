package io.epochsync.cluster.data.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PageMemoryTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int LARGE_BYTES = BUDGET_BYTES / 4;
  private static final int SMALL_BYTES = BUDGET_BYTES / 16;
  private static final long TIMEOUT_MILLIS = 8_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final PageMemory memory =
      new PageMemory(TestLoops.startLoop(scheduler), BUDGET_BYTES, TIMEOUT_MILLIS);
  private final List<String> abortedReaders = new ArrayList<>();

  @Test
  void responsesWaitInArrivalOrderForReadersThatMakeProgress() {
    PageMemory.Reservation first = pinPayload("first", Payload.wrap(new byte[3 * LARGE_BYTES]), 0);
    CompletableFuture<PageMemory.Reservation> second = reserveBytes(3 * LARGE_BYTES);
    CompletableFuture<PageMemory.Reservation> third = reserveBytes(LARGE_BYTES);
    scheduler.runFor(TIMEOUT_MILLIS / 2);
    assertThat(second).isNotDone();
    first.release();
    scheduler.runFor(1);
    assertThat(second).isCompleted();
    assertThat(third).isNotDone();
    assertThat(abortedReaders).isEmpty();
  }

  @Test
  void stalledReadersAreAbortedOnlyAsFarAsWaitersNeedTheirMemory() {
    pinPayload("slow", Payload.wrap(new byte[LARGE_BYTES]), PageMemory.STALL_MILLIS - 1);
    pinPayload("stalled", Payload.wrap(new byte[LARGE_BYTES]), PageMemory.STALL_MILLIS);
    pinPayload("also stalled", Payload.wrap(new byte[LARGE_BYTES]), PageMemory.STALL_MILLIS);
    scheduler.runFor(TIMEOUT_MILLIS);
    assertThat(abortedReaders).isEmpty();
    CompletableFuture<PageMemory.Reservation> waiter = reserveBytes(LARGE_BYTES);
    scheduler.runFor(TIMEOUT_MILLIS);
    assertThat(waiter).isCompleted();
    assertThat(abortedReaders).containsExactly("stalled");
  }

  @Test
  void waiterIsRefusedAfterTheTimeout() {
    pinPayload("first", Payload.wrap(new byte[BUDGET_BYTES]), 0);
    CompletableFuture<PageMemory.Reservation> waiter = reserveBytes(LARGE_BYTES);
    scheduler.runFor(2 * TIMEOUT_MILLIS);
    assertThat(waiter.exceptionNow()).isInstanceOf(ApiException.class);
  }

  @Test
  void responseLargerThanTheBudgetRunsAloneAndDoesNotBlockSmallOnes() {
    pinPayload("first", Payload.wrap(new byte[2 * BUDGET_BYTES]), 0);
    assertThat(reserveBytes(LARGE_BYTES)).isNotDone();
    assertThat(reserveBytes(SMALL_BYTES)).isCompleted();
  }

  @Test
  void smallResponsesDoNotStarveALargeOne() {
    for (int index = 0; index < BUDGET_BYTES / SMALL_BYTES; index++) {
      assertThat(reserveBytes(SMALL_BYTES)).isCompleted();
    }
    assertThat(reserveBytes(SMALL_BYTES)).isNotDone();
    assertThat(reserveBytes(LARGE_BYTES)).isCompleted();
  }

  @Test
  void sharedPayloadCountsOnceUntilItsLastReaderEnds() {
    Payload payload = Payload.wrap(new byte[LARGE_BYTES]);
    PageMemory.Reservation first = pinPayload("first", payload, 0);
    PageMemory.Reservation second = pinPayload("second", payload, 0);
    assertThat(memory.getUsedBytes()).isEqualTo(LARGE_BYTES);
    first.release();
    first.release();
    assertThat(memory.getUsedBytes()).isEqualTo(LARGE_BYTES);
    second.release();
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void pagesShrinkAsMemoryFillsAndGrowAgain() {
    int maxBytes = Limits.DEFAULT_PAGE_BYTES;
    PageMemory.Reservation first = reserveBytes(BUDGET_BYTES / 4).join();
    assertThat(memory.getTargetPageBytes(maxBytes)).isEqualTo(maxBytes / 2);
    PageMemory.Reservation second = reserveBytes(BUDGET_BYTES / 2).join();
    assertThat(memory.getTargetPageBytes(maxBytes)).isBetween(Limits.MIN_PAGE_BYTES, maxBytes / 4);
    first.release();
    second.release();
    assertThat(memory.getTargetPageBytes(maxBytes)).isEqualTo(maxBytes);
  }

  private CompletableFuture<PageMemory.Reservation> reserveBytes(int byteCount) {
    return memory.reserve(new PageMemory.Demand(byteCount, 0));
  }

  private PageMemory.Reservation pinPayload(String reader, Payload payload, long stalledMillis) {
    PageMemory.Reservation reservation = reserveBytes(payload.getLength()).resultNow();
    reservation.pinResponse(
        new GatedResponse.Frames(List.of(new PageFrame(Frame.Type.CHANGES, 0, payload)), true),
        () -> stalledMillis,
        () -> {
          abortedReaders.add(reader);
          reservation.release();
        });
    return reservation;
  }
}
