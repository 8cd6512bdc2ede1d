package io.epochsync.simulation.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts events by name, to show what the simulation has exercised. Thread-safe. */
public final class Statistics {
  private final Map<String, Long> counts = new HashMap<>();

  public synchronized void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  public synchronized void addCounts(Statistics other) {
    other.getCounts().forEach((name, count) -> counts.merge(name, count, Long::sum));
  }

  public synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }
}
