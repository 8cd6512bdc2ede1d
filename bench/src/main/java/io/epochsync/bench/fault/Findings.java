package io.epochsync.bench.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The violations of each promise, with the first few descriptions. Not thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();

  Findings() {}

  public Set<Promise> getViolatedPromises() {
    return Collections.unmodifiableSet(counts.keySet());
  }

  public String formatSummary() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      text.append(
          "promise %-32s %d violations%n"
              .formatted(promise.getWireName(), counts.getOrDefault(promise, 0)));
    }
    examples.forEach(example -> text.append(example).append('\n'));
    return text + "violations: " + counts.values().stream().mapToInt(count -> count).sum() + "\n";
  }

  void addViolation(Promise promise, String description) {
    if (counts.merge(promise, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add("violation of " + promise.getWireName() + ": " + description);
    }
  }
}
