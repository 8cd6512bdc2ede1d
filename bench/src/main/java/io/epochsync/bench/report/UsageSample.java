package io.epochsync.bench.report;

import java.util.List;
import java.util.stream.IntStream;

/** The time and resources that were used since the start of a run, or between two samples. */
public record UsageSample(
    double seconds, double generatorCpuSeconds, CoreTimes generatorCores, List<NodeUsage> nodes) {
  /** Returns the times since {@code earlier}, with this sample's peak memory and disk use. */
  public UsageSample subtract(UsageSample earlier) {
    return new UsageSample(
        seconds - earlier.seconds,
        generatorCpuSeconds - earlier.generatorCpuSeconds,
        generatorCores.subtract(earlier.generatorCores),
        IntStream.range(0, nodes.size())
            .mapToObj(
                node ->
                    new NodeUsage(
                        nodes.get(node).cpuSeconds() - earlier.nodes.get(node).cpuSeconds(),
                        nodes.get(node).residentBytes(),
                        nodes.get(node).diskBytes()))
            .toList());
  }

  public double sumServerCpuSeconds() {
    return nodes.stream().mapToDouble(NodeUsage::cpuSeconds).sum();
  }
}
