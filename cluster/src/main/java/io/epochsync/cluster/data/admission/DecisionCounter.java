package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.RuleViolation;
import io.epochsync.cluster.runtime.SchedulingDecision;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the scheduling decisions and rule violations of one shard for its metrics. Owned by the
 * event loop.
 */
public final class DecisionCounter {
  private final Map<SchedulingDecision, Long> counts = new EnumMap<>(SchedulingDecision.class);
  private final Map<RuleViolation, Long> violationCounts = new HashMap<>();

  public void countDecision(SchedulingDecision decision) {
    counts.merge(decision, 1L, Long::sum);
  }

  public Map<SchedulingDecision, Long> copyCounts() {
    return new EnumMap<>(counts);
  }

  public void countViolation(RuleViolation violation) {
    violationCounts.merge(violation, 1L, Long::sum);
  }

  public Map<RuleViolation, Long> copyViolationCounts() {
    return Map.copyOf(violationCounts);
  }
}
