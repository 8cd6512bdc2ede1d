package io.epochsync.bench.report;

/** The resources that one server process has used. A value that is unknown is 0. */
public record NodeUsage(double cpuSeconds, long residentBytes, long diskBytes) {
  public static final NodeUsage NONE = new NodeUsage(0, 0, 0);
}
