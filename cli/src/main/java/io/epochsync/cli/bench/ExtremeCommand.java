package io.epochsync.cli.bench;

import io.epochsync.bench.extreme.ApiClient;
import io.epochsync.bench.extreme.ExtremeRun;
import io.epochsync.bench.extreme.Shape;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the extreme shapes against a cluster that it starts. */
@Command(
    name = "extreme",
    sortOptions = false,
    description =
        "Try each limit and large quantities on three nodes with small heaps. Exits with 1 if an answer is wrong, a node exits or retains too much memory, or an unrelated write is slow.")
public final class ExtremeCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;

  @Spec private CommandSpec spec;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "NAME",
      description = "Run only these of: ${COMPLETION-CANDIDATES}.")
  private Set<Shape> selectedShapes = EnumSet.noneOf(Shape.class);

  @Option(names = "--skip", split = ",", paramLabel = "NAME", description = "Omit these shapes.")
  private Set<Shape> skippedShapes = EnumSet.noneOf(Shape.class);

  @Option(
      names = "--seed",
      defaultValue = "1",
      paramLabel = "N",
      description = "Determines all IDs and values.")
  private long seed;

  @Option(
      names = "--factor",
      defaultValue = "10",
      paramLabel = "X",
      description = "Multiplies the usual size of each quantity without a limit.")
  private double factor;

  @Option(
      names = "--heap-mib",
      defaultValue = "1024",
      paramLabel = "N",
      description = "The heap of each node.")
  private int heapMebibytes;

  @Option(
      names = "--partitions",
      defaultValue = "8",
      paramLabel = "N",
      description = "The number of partitions, each of which has a probe.")
  private int partitionCount;

  @Option(
      names = "--max-write-millis",
      defaultValue = "250",
      paramLabel = "N",
      description = "The latency limit of a probe's write, or 0 to only report it.")
  private int maxWriteMillis;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "A new directory that keeps the nodes' data and logs; by default a temporary one.")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(factor > 0)) {
      throw new IllegalArgumentException("--factor is " + factor + ", expected more than 0");
    }
    try (LocalCluster cluster = startCluster()) {
      ApiClient api =
          new ApiClient(
              cluster.getHttpClient(),
              cluster.getClientUrls(),
              new SecretTokenIssuer(cluster.getSecret()));
      ExtremeRun run = new ExtremeRun(api, partitionCount, seed, factor);
      spec.commandLine().getOut().println("SHAPE               SECONDS  SLOWEST WRITE  RESULT");
      boolean hasPassed = true;
      for (Shape shape : Shape.values()) {
        if ((selectedShapes.isEmpty() || selectedShapes.contains(shape))
            && !skippedShapes.contains(shape)) {
          hasPassed &= reportResult(shape, run.runShape(shape));
          requireRunningNodes(cluster);
        }
      }
      spec.commandLine().getOut().println("NODE  LIVE HEAP  CHARGED  POOL  RESIDENT  (MiB)");
      for (int node = 0; node < NODE_COUNT; node++) {
        hasPassed &= reportMemory(node, RetainedMemory.measure(cluster, node));
      }
      return hasPassed ? 0 : 1;
    }
  }

  private LocalCluster startCluster() throws IOException, InterruptedException {
    Path directory =
        dataDirectory == null
            ? Files.createTempDirectory("epochsync-extreme")
            : Files.createDirectory(dataDirectory);
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory,
                NODE_COUNT,
                partitionCount,
                LocalClusterOptions.findFreeBasePort(NODE_COUNT))
            .withTls(true)
            .withJvmOptions(List.of("-Xmx" + heapMebibytes + "m"));
    return dataDirectory == null
        ? LocalCluster.startTemporary(options)
        : LocalCluster.start(options);
  }

  /** Prints one row, and returns whether {@code shape} has passed. */
  private boolean reportResult(Shape shape, ExtremeRun.Result result) {
    long writeMillis = result.slowestProbeWrite().toMillis();
    boolean isSlow = maxWriteMillis > 0 && writeMillis > maxWriteMillis;
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%-19s %7.1f %11d ms  %s%n",
        shape,
        result.duration().toMillis() / 1e3,
        writeMillis,
        Objects.requireNonNullElse(result.failure(), isSlow ? "slow" : "ok"));
    output.flush();
    return result.failure() == null && !isSlow;
  }

  /** Prints one row, and returns whether the node is within its bounds. */
  private boolean reportMemory(int node, RetainedMemory memory) {
    boolean isWithinBounds = memory.isWithinBounds((long) heapMebibytes << 20);
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%4d %10d %8d %5d %9d  %s%n",
        node,
        memory.liveHeapBytes() >> 20,
        memory.chargedBytes() >> 20,
        memory.poolBytes() >> 20,
        memory.residentBytes() >> 20,
        isWithinBounds ? "bounded" : "exceeded");
    output.flush();
    return isWithinBounds;
  }

  private static void requireRunningNodes(LocalCluster cluster) throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      Process process = cluster.getProcess(node);
      if (!process.isAlive()) {
        throw cluster.createFailure(node, "exited with code " + process.exitValue());
      }
    }
  }
}
