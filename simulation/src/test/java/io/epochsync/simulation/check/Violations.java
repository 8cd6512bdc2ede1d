package io.epochsync.simulation.check;

import io.epochsync.consensus.simulated.Scheduler;
import java.util.Arrays;

/** Ends the simulation when a check fails, even inside code that catches exceptions. */
public record Violations(Scheduler scheduler) {
  /** Reports a violation of {@code rule} by {@code subjects} unless {@code condition} holds. */
  public boolean require(boolean condition, String rule, Object... subjects) {
    if (!condition) {
      scheduler.reportFailure(new AssertionError(rule + ": " + Arrays.toString(subjects)));
    }
    return condition;
  }
}
