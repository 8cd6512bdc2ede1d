package io.epochsync.bench.report;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The time that this machine's cores have together been idle, or taken by the hypervisor. */
public record CoreTimes(double idleSeconds, double stolenSeconds) {
  private static final int IDLE_COLUMN = 4;
  private static final int STEAL_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  /** Returns zeros on a system without /proc/stat. */
  public static CoreTimes readCurrent() {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return parse(reader.readLine());
    } catch (IOException _) {
      return new CoreTimes(0, 0);
    }
  }

  static CoreTimes parse(String totalLine) {
    String[] columns = totalLine.split(" +", -1);
    return new CoreTimes(
        Long.parseLong(columns[IDLE_COLUMN]) / TICKS_PER_SECOND,
        Long.parseLong(columns[STEAL_COLUMN]) / TICKS_PER_SECOND);
  }

  CoreTimes subtract(CoreTimes earlier) {
    return new CoreTimes(idleSeconds - earlier.idleSeconds, stolenSeconds - earlier.stolenSeconds);
  }
}
