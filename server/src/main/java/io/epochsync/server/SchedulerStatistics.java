package io.epochsync.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Reads what Linux's scheduler has counted for this process's threads and for the cores. */
record SchedulerStatistics(Path procDirectory) {
  static final SchedulerStatistics CURRENT = new SchedulerStatistics(Path.of("/proc"));

  private static final String CORE_PREFIX = "cpu";

  /** The first columns of /proc/stat, which together cover all of a core's time. */
  enum CoreMode {
    USER,
    NICE,
    SYSTEM,
    IDLE,
    IOWAIT,
    IRQ,
    SOFTIRQ,
    STEAL
  }

  /** The time in which a thread ran, and in which it was runnable without a core. */
  record ThreadTimes(long runNanos, long waitNanos) {}

  /** Returns an empty list on other systems than Linux. */
  List<String> listThreadIds() {
    return List.of(
        Objects.requireNonNullElse(
            procDirectory.resolve("self/task").toFile().list(), new String[0]));
  }

  ThreadPool readPool(String threadId) throws IOException {
    return ThreadPool.of(readFile("self/task/" + threadId + "/comm"));
  }

  ThreadTimes readTimes(String threadId) throws IOException {
    String[] columns = readFile("self/task/" + threadId + "/schedstat").split(" ", 3);
    return new ThreadTimes(Long.parseLong(columns[0]), Long.parseLong(columns[1]));
  }

  /** Returns the ticks of each {@link CoreMode}, by the core's name. */
  Map<String, long[]> readCoreTicks() throws IOException {
    Map<String, long[]> ticksByCore = new HashMap<>();
    readFile("stat")
        .lines()
        .takeWhile(line -> line.startsWith(CORE_PREFIX))
        .map(line -> line.split(" +"))
        .forEach(
            columns ->
                ticksByCore.put(
                    columns[0],
                    Arrays.stream(columns)
                        .skip(1)
                        .limit(CoreMode.values().length)
                        .mapToLong(Long::parseLong)
                        .toArray()));
    return ticksByCore;
  }

  /**
   * Returns the ticks of each {@link CoreMode} between two results of {@link #readCoreTicks}, on
   * the cores that the process may use now.
   */
  long[] sumAllowedTicks(Map<String, long[]> first, Map<String, long[]> last) throws IOException {
    long[] sums = new long[CoreMode.values().length];
    for (String core : readAllowedCores()) {
      long[] start = first.get(core);
      long[] end = last.get(core);
      for (int mode = 0; start != null && end != null && mode < end.length; mode++) {
        sums[mode] += Math.max(0, end[mode] - start[mode]);
      }
    }
    return sums;
  }

  /** Returns the names of the cores in the process's affinity mask. */
  List<String> readAllowedCores() throws IOException {
    return readFile("self/status")
        .lines()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> Arrays.stream(line.substring(line.indexOf(':') + 1).strip().split(",")))
        .map(range -> Arrays.stream(range.split("-")).mapToInt(Integer::parseInt).toArray())
        .flatMapToInt(bounds -> IntStream.rangeClosed(bounds[0], bounds[bounds.length - 1]))
        .mapToObj(core -> CORE_PREFIX + core)
        .toList();
  }

  private String readFile(String path) throws IOException {
    return Files.readString(procDirectory.resolve(path), StandardCharsets.ISO_8859_1);
  }
}
