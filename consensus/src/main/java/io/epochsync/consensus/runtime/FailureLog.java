package io.epochsync.consensus.runtime;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the failures of a retried task once they have continued for 30 s, and then once a minute.
 * Owned by the event loop.
 */
public final class FailureLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureLog.class);

  /** Exceeds the timeout of an attempt. After a longer gap, a failure starts a new series. */
  private static final long MAX_GAP_MILLIS = 20_000;

  private static final long FIRST_REPORT_MILLIS = 30_000;
  private static final long REPORT_INTERVAL_MILLIS = 60_000;

  private final LongSupplier clock;
  private final Consumer<String> output;
  private final String task;
  private long firstFailureMillis;
  private long lastFailureMillis = Long.MIN_VALUE / 2;
  private long nextReportMillis;

  /** {@code task} is the subject of the message, such as "A handoff of partition 3". */
  public FailureLog(EventLoop loop, String task) {
    this(loop::getMonotonicMillis, LOGGER::warn, task);
  }

  FailureLog(LongSupplier clock, Consumer<String> output, String task) {
    this.clock = clock;
    this.output = output;
    this.task = task;
  }

  public void recordFailure(Throwable failure) {
    long nowMillis = clock.getAsLong();
    if (nowMillis - lastFailureMillis > MAX_GAP_MILLIS) {
      firstFailureMillis = nowMillis;
      nextReportMillis = nowMillis + FIRST_REPORT_MILLIS;
    }
    lastFailureMillis = nowMillis;
    if (nowMillis >= nextReportMillis) {
      nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
      output.accept(
          task
              + " has failed repeatedly for "
              + (nowMillis - firstFailureMillis) / 1_000
              + " s, and is retried: "
              + Failures.unwrap(failure));
    }
  }
}
