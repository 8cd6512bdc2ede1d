package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseDetectorTest {
  private final AtomicLong monotonicMillis = new AtomicLong();
  private final AtomicLong wallMillis = new AtomicLong();
  private final PauseDetector detector = new PauseDetector(monotonicMillis::get, wallMillis::get);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pauseOnEitherClockAffectsWhatArrivedBeforeTheSocketsWereDrained(boolean isMonotonic) {
    AtomicLong clock = isMonotonic ? monotonicMillis : wallMillis;
    long arrivalMillis = detector.readClocks();
    clock.addAndGet(PauseDetector.MIN_PAUSE_MILLIS - 1);
    assertThat(detector.mayHaveDelayed(arrivalMillis)).isFalse();

    clock.addAndGet(PauseDetector.MIN_PAUSE_MILLIS);
    long drainEndMillis = monotonicMillis.get() + PauseDetector.DRAIN_MILLIS;
    assertThat(detector.mayHaveDelayed(arrivalMillis)).isTrue();
    assertThat(detector.mayHaveDelayed(drainEndMillis - 1)).isTrue();
    assertThat(detector.mayHaveDelayed(drainEndMillis)).isFalse();
  }
}
