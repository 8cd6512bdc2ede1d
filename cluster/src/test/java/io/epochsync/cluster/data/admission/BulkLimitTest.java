package io.epochsync.cluster.data.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BulkLimitTest {
  private static final long STEP_MILLIS = 100;

  private final BulkLimit limit = new BulkLimit();
  private long nowMillis;

  @Test
  void limitIsLargestWithoutLivePushes() {
    drainBacklog(1 << 20, _ -> 500);
    limit.adjustLimit(nowMillis + 2_000, 0, 0);
    assertThat(limit.getBytes()).isEqualTo(BulkLimit.MAX_BYTES);
  }

  @Test
  void limitSettlesWhereLivePushesBecomeSlow() {
    runWithoutBacklog(10);
    for (int step = 0; step < 100; step++) {
      nowMillis += STEP_MILLIS;
      limit.recordLivePush(nowMillis, limit.getBytes() > 200_000 ? 80 : 70);
      limit.adjustLimit(nowMillis, 500, 500);
    }
    assertThat(limit.getBytes()).isBetween(150_000L, 260_000L);
  }

  /** The last column is the limit above which live pushes exceed their target. */
  @ParameterizedTest
  @CsvSource({"2, 365000", "20, 275000", "60, 250000", "200, 250000"})
  void latencyTargetFollowsTheBaseLatency(long baseMillis, long expectedBytes) {
    settleLimit(baseMillis, 100);

    assertThat(limit.getBytes()).isCloseTo(expectedBytes, withinPercentage(30));
  }

  @Test
  void baseLatencyRisesOnlyWithoutABacklog() {
    settleLimit(2, 100);
    settleLimit(110, 600);
    assertThat(limit.getBytes()).isEqualTo(BulkLimit.MIN_BYTES);

    runWithoutBacklog(110);
    settleLimit(110, 100);

    assertThat(limit.getBytes()).isGreaterThan(150_000);
  }

  @Test
  void limitReturnsToItsMinimumWithoutABacklog() {
    drainBacklog(30 << 20, _ -> 100);
    for (int step = 0; step < 20; step++) {
      nowMillis += STEP_MILLIS;
      limit.recordLivePush(nowMillis, 1);
      limit.adjustLimit(nowMillis, 0, 0);
    }
    assertThat(limit.getBytes()).isEqualTo(BulkLimit.MIN_BYTES);
  }

  /** At the minimum limit, this backlog would take 96 s. */
  @Test
  void backlogDrainsAlthoughEveryCommitIsSlow() {
    assertThat(drainBacklog(30 << 20, _ -> 100)).isLessThan(10_000);
  }

  /** The latency exceeds its target at any limit, so only the backlog's share applies. */
  @ParameterizedTest
  @CsvSource({"10, 100", "200, 260"})
  void longBacklogCoversTheBaseLatency(long baseMillis, long loadedMillis) {
    runWithoutBacklog(baseMillis);

    assertThat(drainBacklog(30 << 20, _ -> loadedMillis)).isLessThan(12_000);
  }

  @Test
  void longBacklogKeepsItsShareWhileLiveWritesAreVerySlow() {
    for (int step = 0; step < 60; step++) {
      nowMillis += STEP_MILLIS;
      limit.recordLivePush(nowMillis, step < 30 ? 70 : 400);
      limit.adjustLimit(nowMillis, 0, 20_000);
      if (step == 29) {
        assertThat(limit.getBytes()).isEqualTo(BulkLimit.MAX_BYTES);
      }
    }
    assertThat(limit.getBytes()).isEqualTo(BulkLimit.BACKLOG_BYTES);
  }

  private void runWithoutBacklog(long latencyMillis) {
    for (int step = 0; step < 50; step++) {
      nowMillis += STEP_MILLIS;
      limit.recordLivePush(nowMillis, latencyMillis);
      limit.adjustLimit(nowMillis, 0, 0);
    }
  }

  /** Each 5,000 bytes of the limit delay live pushes by a millisecond. */
  private void settleLimit(long baseMillis, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      nowMillis += STEP_MILLIS;
      long delayMillis = baseMillis + limit.getBytes() / 5_000;
      limit.recordLivePush(nowMillis, delayMillis);
      limit.adjustLimit(nowMillis, 500, 500);
    }
  }

  /** Returns the duration. {@code commitMillis} maps the limit to the latency of any write. */
  private long drainBacklog(long backlogBytes, LongUnaryOperator commitMillis) {
    long startMillis = nowMillis;
    for (long remainingBytes = backlogBytes; remainingBytes > 0; ) {
      nowMillis += STEP_MILLIS;
      long delayMillis = commitMillis.applyAsLong(limit.getBytes());
      limit.recordLivePush(nowMillis, delayMillis);
      long stepBytes = limit.getBytes() * STEP_MILLIS / delayMillis;
      remainingBytes -= stepBytes;
      limit.adjustLimit(
          nowMillis,
          nowMillis - startMillis,
          Math.max(0, remainingBytes * STEP_MILLIS / stepBytes));
    }
    return nowMillis - startMillis;
  }
}
