package io.epochsync.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The durations and rates of a benchmark, with a row for each task and a column for each round. */
public final class TimingTable {
  /** The work that is timed. */
  public interface Task<E extends Exception> {
    void run() throws E;
  }

  private final Map<String, List<String>> rows = new LinkedHashMap<>();

  public <E extends Exception> void measureTask(String name, int itemCount, Task<E> task) throws E {
    long startNanos = System.nanoTime();
    task.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    rows.computeIfAbsent(name, unused -> new ArrayList<>())
        .add(String.format(Locale.ROOT, "%8.1f ms %,9.0f/s", seconds * 1000, itemCount / seconds));
  }

  public void printRows() {
    rows.forEach((name, rounds) -> System.out.printf("%-44s%s%n", name, String.join(" |", rounds)));
  }
}
