package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpQueueTest {
  private long nowMillis;
  private long leaderGainMillis = Long.MIN_VALUE / 2;
  private CatchUpQueue queue = createQueue(4, 1_000);

  private record Attempt(long dueMillis, int device, long arrivalMillis) {}

  private record Started(CatchUpQueue.Permit permit, long arrivalMillis, long startMillis) {}

  private record Step(CatchUpQueue.Permit permit, int remainingCount) {}

  @Test
  void admitsWaitingDevicesInTheOrderOfTheirFirstAttempts() {
    List<CatchUpQueue.Permit> active = fillQueue();
    assertThat(createPermit(4).tryAcquire(false).getCode()).isEqualTo(ErrorCode.QUEUED);
    assertThat(createPermit(5).tryAcquire(false)).isNotNull();
    active.getFirst().release();

    assertThat(createPermit(6).tryAcquire(false)).isNotNull();
    assertThat(createPermit(5).tryAcquire(false)).isNotNull();
    assertThat(createPermit(4).tryAcquire(false)).isNull();
    assertThat(queue.getWaitingCount()).isEqualTo(2);
  }

  @Test
  void letsAnAdmittedDeviceAndAMovedReaderContinueUpToTwiceTheLimit() {
    fillQueue().getFirst().release();
    assertThat(createPermit(4).tryAcquire(false)).isNull();
    assertThat(createPermit(5).tryAcquire(false)).isNotNull();
    assertThat(createPermit(5).tryAcquire(true)).isNotNull();

    assertThat(createPermit(0).tryAcquire(false)).isNull();
    IntStream.range(6, 9)
        .forEach(index -> assertThat(createPermit(index).tryAcquire(true)).isNull());
    assertThat(createPermit(9).tryAcquire(true)).isNotNull();
    assertThat(createPermit(0).tryAcquire(false)).isNull();
    assertThat(queue.getActiveCount()).isEqualTo(8);
  }

  @Test
  void countsTheTimeInAnotherNodesQueue() {
    List<CatchUpQueue.Permit> active = fillQueue();
    nowMillis += 1_000;
    assertThat(createPermit(4).tryAcquire(false)).isNotNull();
    nowMillis += 2_000;
    assertThat(createPermit(5).tryAcquire(false)).isNotNull();
    active.getFirst().release();

    assertThat(createPermit(6, 1_000).tryAcquire(false)).isNotNull();
    assertThat(createPermit(7, 3_000).tryAcquire(false)).isNull();
  }

  @Test
  void admitsAnOvertakenDeviceAtALimitOfOne() {
    queue = createQueue(1, 1_000);
    CatchUpQueue.Permit first = createPermit(0);
    assertThat(first.tryAcquire(false)).isNull();
    assertThat(createPermit(1).tryAcquire(false)).isNotNull();
    first.release();
    assertThat(createPermit(2).tryAcquire(false)).isNull();

    assertThat(createPermit(3).tryAcquire(false)).isNotNull();
    assertThat(createPermit(1).tryAcquire(false)).isNull();
    assertThat(createPermit(3).tryAcquire(false)).isNotNull();
  }

  @Test
  void doesNotWaitForDevicesThatHaveGone() {
    List<CatchUpQueue.Permit> active = fillQueue();
    IntStream.range(4, 100).forEach(index -> createPermit(index).tryAcquire(false));
    active.forEach(CatchUpQueue.Permit::release);
    assertThat(createPermit(100).tryAcquire(false)).isNull();

    nowMillis += CatchUpQueue.EXPIRY_MILLIS + 1;
    assertThat(queue.getWaitingCount()).isZero();
  }

  @Test
  void admitsOthersWhileTheAdmittedDevicesRetryAnUnavailablePartition() {
    List<CatchUpQueue.Permit> active = fillQueue();
    assertThat(createPermit(4).tryAcquire(false)).isNotNull();
    nowMillis += CatchUpQueue.MAX_ACTIVE_MILLIS + 1;
    assertThat(queue.getActiveCount()).isZero();
    active.forEach(CatchUpQueue.Permit::release);
    fillQueue();

    assertThat(createPermit(4).tryAcquire(false)).isNull();
    assertThat(queue.getActiveCount()).isOne();
  }

  @Test
  void countsAPullForAsLongAsItWaitsForTheNode() {
    AtomicBoolean waitsForNode = new AtomicBoolean(true);
    List<CatchUpQueue.Permit> active = fillQueue();
    active.forEach(permit -> permit.keepActiveWhile(waitsForNode::get));
    nowMillis += CatchUpQueue.MAX_ACTIVE_MILLIS + 1;
    assertThat(createPermit(4).tryAcquire(false)).isNotNull();
    active.getFirst().release();
    assertThat(queue.getActiveCount()).isEqualTo(3);

    waitsForNode.set(false);
    nowMillis += CatchUpQueue.MAX_ACTIVE_MILLIS + 1;
    assertThat(queue.getActiveCount()).isZero();
    active.forEach(CatchUpQueue.Permit::release);
    assertThat(queue.getActiveCount()).isZero();
  }

  @Test
  void countsTheLongPullOfAnOverdueDevice() {
    fillQueue().forEach(CatchUpQueue.Permit::release);
    nowMillis += CatchUpQueue.MAX_ACTIVE_MILLIS + 1;
    CatchUpQueue.Permit pull = createPermit(0);
    assertThat(pull.tryAcquire(false)).isNull();
    pull.keepActiveWhile(() -> true);
    assertThat(queue.getActiveCount()).isOne();
    pull.release();
    assertThat(queue.getActiveCount()).isZero();
  }

  @Test
  void countsThePullAfterAPushFromItsStart() {
    fillQueue().forEach(CatchUpQueue.Permit::release);
    IntStream.range(0, 5).forEach(index -> createPermit(index).acquireIfAdmitted());

    assertThat(queue.getActiveCount()).isEqualTo(4);
    assertThat(createPermit(4).tryAcquire(false)).isNotNull();
  }

  @Test
  void letsOnlyADeviceWithoutACatchUpOvertakeWaitingOnes() {
    fillQueue();
    assertThat(createPermit(5).mayOvertake()).isFalse();
    assertThat(createPermit(4).tryAcquire(false)).isNotNull();

    assertThat(createPermit(5).mayOvertake()).isTrue();
    assertThat(createPermit(5, 1_000).mayOvertake()).isFalse();
    assertThat(createPermit(4).mayOvertake()).isFalse();
    assertThat(createPermit(0).mayOvertake()).isFalse();
  }

  @Test
  void reportsAShortDelayOnlyWhileRetryAfterIsAFewSeconds() {
    fillQueue();
    CatchUpQueue.Permit early = createPermit(4);
    assertThat(early.tryAcquire(false).getRetryAfterSeconds()).isOne();
    assertThat(early.hasShortDelay()).isTrue();

    IntStream.range(5, 100).forEach(index -> createPermit(index).tryAcquire(false));
    nowMillis += 12_000;
    CatchUpQueue.Permit late = createPermit(100);
    assertThat(late.tryAcquire(false).getRetryAfterSeconds()).isEqualTo(12);
    assertThat(late.hasShortDelay()).isFalse();
  }

  @Test
  void countsNoRequestThatEndedBeforeItsAdmission() {
    CatchUpQueue.Permit permit = createPermit(0);
    permit.release();
    permit.tryAcquire(false);
    assertThat(queue.getActiveCount()).isZero();
  }

  @Test
  void aNewLeaderAdmitsNoMoreDevicesWhileManyWait() {
    queue = createQueue(80, 1_000);
    IntStream.range(0, 40).forEach(index -> createPermit(index).tryAcquire(false));
    nowMillis += 6_000;
    IntStream.range(40, 60)
        .forEach(index -> assertThat(createPermit(index).tryAcquire(false)).isNotNull());
    leaderGainMillis = nowMillis;

    assertThat(createPermit(40).tryAcquire(false)).isNotNull();
  }

  /** 24,000 devices arrive within a minute at a node that finishes one each {@code stepMillis}. */
  @ParameterizedTest
  @CsvSource({"3, 500", "5, 500", "5, 5000", "8, 5000"})
  void isNearlyAsFastAsAQueueOfOpenRequests(int stepMillis, int limit) {
    int deviceCount = 24_000;
    queue = createQueue(limit, deviceCount);
    Random random = new Random(1);
    Queue<Attempt> attempts = new PriorityQueue<>(Comparator.comparingLong(Attempt::dueMillis));
    for (int device = 0; device < deviceCount; device++) {
      attempts.add(new Attempt(device * 5L / 2, device, device * 5L / 2));
    }
    Queue<Started> started = new ArrayDeque<>();
    long maxMillis = 0;
    long maxHeldMillis = 0;
    int refusalCount = 0;
    for (; !attempts.isEmpty() || !started.isEmpty(); nowMillis += stepMillis) {
      while (!attempts.isEmpty() && attempts.element().dueMillis <= nowMillis) {
        Attempt attempt = attempts.remove();
        CatchUpQueue.Permit permit = createPermit(attempt.device);
        ApiException refusal = permit.tryAcquire(false);
        if (refusal == null) {
          started.add(new Started(permit, attempt.arrivalMillis, nowMillis));
        } else {
          refusalCount++;
          long delayMillis = 1_000L * refusal.getRetryAfterSeconds() + random.nextInt(1_000);
          attempts.add(new Attempt(nowMillis + delayMillis, attempt.device, attempt.arrivalMillis));
        }
      }
      if (!started.isEmpty()) {
        started.element().permit.release();
        // The limit adapts only after the first seconds.
        if (started.element().startMillis > 10_000) {
          maxHeldMillis = Math.max(maxHeldMillis, nowMillis - started.element().startMillis);
        }
        maxMillis = Math.max(maxMillis, nowMillis - started.remove().arrivalMillis);
      }
    }
    assertThat(maxHeldMillis).isLessThan(11_000);
    long workMillis = (long) deviceCount * stepMillis;
    assertThat(nowMillis).isLessThan(workMillis + 3_000);
    assertThat(maxMillis).isLessThan(workMillis - 60_000 + 5_000);
    assertThat(refusalCount).isLessThan(deviceCount * (2 + (int) (workMillis / 40_000)));
  }

  /**
   * 3,300 devices arrive at once, and 1,700 of a lost node from {@code failoverMillis} on. Pushes
   * outrank pulls, and a pull gets one of its pages at a time, so no catch-up ends for seconds.
   */
  @ParameterizedTest
  @CsvSource({"6000, true", "12000, true", "9000, false", "16000, false", "18000, false"})
  void doesNotIdleWhileTheDevicesOfALostNodeWait(int failoverMillis, boolean gainsLeader) {
    int pagesPerPull = 4;
    queue = createQueue(5_000, 10_000);
    Random random = new Random(1);
    Queue<Attempt> attempts = new PriorityQueue<>(Comparator.comparingLong(Attempt::dueMillis));
    for (int device = 0; device < 5_000; device++) {
      long arrivalMillis = (device < 3_300 ? 0 : failoverMillis) + random.nextLong(2_000);
      attempts.add(new Attempt(arrivalMillis, device, arrivalMillis));
    }
    Queue<Step> pushSteps = new ArrayDeque<>();
    Queue<Step> pullSteps = new ArrayDeque<>();
    int idleMillis = 0;
    int refusalCount = 0;
    for (; !attempts.isEmpty() || !pushSteps.isEmpty() || !pullSteps.isEmpty(); nowMillis++) {
      if (gainsLeader && nowMillis == failoverMillis - 2_000) {
        leaderGainMillis = nowMillis;
      }
      while (!attempts.isEmpty() && attempts.element().dueMillis <= nowMillis) {
        Attempt attempt = attempts.remove();
        CatchUpQueue.Permit permit = createPermit(attempt.device);
        ApiException refusal = permit.tryAcquire(false);
        if (refusal == null) {
          pushSteps.addAll(List.of(new Step(permit, 2), new Step(permit, 1)));
        } else {
          refusalCount++;
          long delayMillis = 1_000L * refusal.getRetryAfterSeconds() + random.nextInt(1_000);
          attempts.add(new Attempt(nowMillis + delayMillis, attempt.device, attempt.arrivalMillis));
        }
      }
      if (!pushSteps.isEmpty()) {
        Step push = pushSteps.remove();
        if (push.remainingCount == 1) {
          push.permit.keepActiveWhile(() -> true);
          pullSteps.add(new Step(push.permit, pagesPerPull));
        }
      } else if (pullSteps.isEmpty()) {
        idleMillis++;
      } else {
        Step page = pullSteps.remove();
        if (page.remainingCount == 1) {
          page.permit.release();
        } else {
          pullSteps.add(new Step(page.permit, page.remainingCount - 1));
        }
      }
    }
    assertThat(idleMillis).isLessThan(1_000);
    assertThat(refusalCount).isLessThanOrEqualTo(gainsLeader ? 0 : 7_500);
  }

  private CatchUpQueue createQueue(int maxActiveCount, long maxDeviceCount) {
    return new CatchUpQueue(
        maxActiveCount, maxDeviceCount, () -> nowMillis, () -> nowMillis - leaderGainMillis);
  }

  private List<CatchUpQueue.Permit> fillQueue() {
    List<CatchUpQueue.Permit> permits = IntStream.range(0, 4).mapToObj(this::createPermit).toList();
    permits.forEach(permit -> assertThat(permit.tryAcquire(false)).isNull());
    return permits;
  }

  private CatchUpQueue.Permit createPermit(int device) {
    return createPermit(device, 0);
  }

  private CatchUpQueue.Permit createPermit(int device, long queuedMillis) {
    return queue.createPermit(
        new Caller("nurse", "tablet-" + device, true, Long.MAX_VALUE), queuedMillis);
  }
}
