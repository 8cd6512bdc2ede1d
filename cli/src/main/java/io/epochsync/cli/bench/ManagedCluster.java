package io.epochsync.cli.bench;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.epochsync.bench.report.NodeUsage;
import io.epochsync.bench.report.Report;
import io.epochsync.bench.run.TargetCluster;
import io.epochsync.bench.workload.Workload;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.server.auth.SharedSecret;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A local cluster that the benchmark starts, pins to cores, injects faults into, and deletes. */
final class ManagedCluster implements TargetCluster, AutoCloseable {
  private final Options options;
  private final CoreAssignment cores;
  private final LocalCluster cluster;
  private final @Nullable PeerProxy proxy;
  private final @Nullable SyncDelays syncDelays;
  private final Set<Process> stoppedProcesses = ConcurrentHashMap.newKeySet();

  /** The command line options of the cluster. */
  static final class Options {
    @Option(
        names = "--nodes",
        paramLabel = "N",
        defaultValue = "3",
        description = "Server processes.")
    int nodeCount = 3;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        defaultValue = "64",
        description = "Partitions.")
    int partitionCount = 64;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description = "Replicas of each partition: 3, or 1 with fewer than 3 nodes.")
    @Nullable Integer replicaCount;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description = "State threads of each server. By default they follow its cores.")
    int shardCount;

    @Option(names = "--tls", description = "Uses TLS for clients and between nodes.")
    boolean usesTls;

    @Option(
        names = "--no-warm-up",
        description =
            "Starts the servers without their warm-up, which shortens the run and slows its storm.")
    boolean omitsWarmUp;

    @Option(
        names = "--server-cores",
        paramLabel = "N",
        description =
            "After loading, pins each server to N of this process's cores, and the generator to the rest.")
    int serverCoreCount;

    @Option(
        names = "--server-memory-gib",
        paramLabel = "N",
        description =
            "Memory for each server, 13/16 of it heap and cache: 8, or less on a small machine.")
    @Nullable Double serverMemoryGibibytes;

    @Option(
        names = "--server-jvm-option",
        paramLabel = "OPTION",
        description = "An additional JVM option of the servers.")
    List<String> serverJvmOptions = new ArrayList<>();

    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        description =
            "A new directory for data and logs, which is kept. By default a temporary one is deleted.")
    @Nullable Path dataDirectory;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of 200 ports. By default, free ones are chosen.")
    @Nullable Integer basePort;

    @Option(
        names = "--policy",
        paramLabel = "FILE",
        description = "Write rules of the servers. They must permit every write of the workload.")
    @Nullable Path policyFile;

    long getServerMemoryBytes() {
      if (serverMemoryGibibytes == null) {
        long machineBytes =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(8L << 30, machineBytes * 3 / 5 / nodeCount);
      }
      if (!(serverMemoryGibibytes >= 1)) {
        throw new IllegalArgumentException(
            "--server-memory-gib is " + serverMemoryGibibytes + ", expected at least 1");
      }
      return (long) (serverMemoryGibibytes * (1 << 30));
    }
  }

  private ManagedCluster(
      Options options,
      CoreAssignment cores,
      LocalCluster cluster,
      @Nullable PeerProxy proxy,
      @Nullable SyncDelays syncDelays) {
    this.options = options;
    this.cores = cores;
    this.cluster = cluster;
    this.proxy = proxy;
    this.syncDelays = syncDelays;
  }

  static ManagedCluster start(Options options, Workload workload, PrintWriter progressOutput)
      throws IOException, InterruptedException {
    CoreAssignment cores = new CoreAssignment(options.nodeCount, options.serverCoreCount);
    if (options.dataDirectory != null
        && Files.exists(options.dataDirectory.resolve(LocalCluster.SECRET_FILE))) {
      throw new IllegalArgumentException(
          "--data-dir "
              + options.dataDirectory
              + " already holds a cluster; a run needs an empty one");
    }
    Map<String, String> policyConfig = LocalCluster.createPolicyConfig(options.policyFile);
    Path directory =
        options.dataDirectory != null
            ? options.dataDirectory
            : Files.createTempDirectory("epochsync-bench");
    int basePort =
        options.basePort != null
            ? options.basePort
            : LocalClusterOptions.findFreeBasePort(options.nodeCount);
    SyncDelays syncDelays =
        workload.faults().stream().anyMatch(fault -> fault.resource() == Workload.Resource.DISK)
            ? new SyncDelays(directory, options.nodeCount)
            : null;
    LocalClusterOptions clusterOptions =
        LocalClusterOptions.of(directory, options.nodeCount, options.partitionCount, basePort)
            .withTls(options.usesTls)
            .withCommandPrefix(
                node ->
                    Stream.concat(
                            cores.getCommandPrefix(node).stream(),
                            Stream.ofNullable(syncDelays)
                                .flatMap(delays -> delays.getCommandPrefix(node).stream()))
                        .toList())
            .withJvmOptions(createJvmOptions(options));
    if (options.replicaCount != null) {
      clusterOptions = clusterOptions.withReplicaCount(options.replicaCount);
    }
    PeerProxy proxy = null;
    if (workload.faults().stream()
        .anyMatch(
            fault ->
                fault.action() == Workload.FaultAction.ISOLATE
                    || fault.resource() == Workload.Resource.NETWORK)) {
      proxy = new PeerProxy(clusterOptions);
    }
    IntFunction<Map<String, ?>> proxyOverrides =
        proxy == null ? _ -> Map.of() : proxy::createConfigOverrides;
    clusterOptions =
        clusterOptions.withNodeConfigOverrides(
            node -> {
              Map<String, Object> overrides = new HashMap<>(proxyOverrides.apply(node));
              overrides.put("threads", Map.of("shards", options.shardCount));
              overrides.put("policy", policyConfig);
              overrides.put("warmUp", !options.omitsWarmUp);
              return overrides;
            });
    progressOutput.printf("starting %d nodes in %s%n", options.nodeCount, directory).flush();
    return new ManagedCluster(
        options,
        cores,
        options.dataDirectory == null
            ? LocalCluster.startTemporary(clusterOptions)
            : LocalCluster.start(clusterOptions),
        proxy,
        syncDelays);
  }

  SharedSecret getSecret() {
    return cluster.getSecret();
  }

  @Override
  public List<String> getUrls() {
    return cluster.getClientUrls();
  }

  @Override
  public @Nullable Path getAuthorityFile() {
    return options.usesTls ? cluster.getAuthorityFile() : null;
  }

  @Override
  public Map<String, Object> describeSettings() {
    return Map.of(
        "partitions",
        options.partitionCount,
        "replicas",
        cluster.getOptions().replicaCount(),
        "coresPerServer",
        options.serverCoreCount,
        Report.SERVER_MEMORY_SETTING,
        options.getServerMemoryBytes(),
        "serverJvmOptions",
        cluster.getOptions().jvmOptions());
  }

  @Override
  public @Nullable NodeUsage readUsage(int node) throws IOException {
    Process process = cluster.getProcess(node);
    if (!process.isAlive() && !stoppedProcesses.contains(process)) {
      throw cluster.createFailure(node, "exited with code " + process.exitValue());
    }
    return process
        .info()
        .totalCpuDuration()
        .map(
            cpuTime ->
                new NodeUsage(
                    cpuTime.toMillis() / 1e3,
                    Processes.readPeakResidentBytes(process.pid()),
                    sumFileBytes(cluster.getDataDirectory(node).toFile())))
        .orElse(null);
  }

  @Override
  public int getGeneratorCoreCount() {
    return cores.getGeneratorCoreCount();
  }

  @Override
  public void pinProcesses() throws IOException, InterruptedException {
    cores.pinProcesses(cluster);
  }

  @Override
  public ActiveFault startFault(Workload.Fault fault, int node)
      throws IOException, InterruptedException {
    Process process = cluster.getProcess(node);
    return switch (fault.action()) {
      case CRASH, RESTART -> {
        boolean wasRunning = stoppedProcesses.add(process);
        if (fault.action() == Workload.FaultAction.CRASH) {
          cluster.killNode(node);
        } else {
          cluster.stopNode(node);
        }
        yield wasRunning ? () -> cluster.startNode(node) : () -> {};
      }
      case PAUSE -> {
        Processes.sendSignal(process, "STOP");
        yield () -> Processes.sendSignal(process, "CONT");
      }
      case ISOLATE -> requireNonNull(proxy).isolateNode(node);
      case SLOW -> slowNode(node, requireNonNull(fault.resource()), fault.delayMs());
    };
  }

  private ActiveFault slowNode(int node, Workload.Resource resource, int delayMillis)
      throws IOException {
    return switch (resource) {
      case CPU -> {
        Process throttle =
            Processes.throttleProcess(
                cluster.getProcess(node), delayMillis, Workload.Fault.CPU_PERIOD_MILLIS);
        yield () -> {
          throttle.destroy();
          throttle.waitFor();
        };
      }
      case DISK -> requireNonNull(syncDelays).delaySyncs(node, delayMillis);
      case NETWORK -> requireNonNull(proxy).delayTraffic(node, delayMillis);
    };
  }

  @Override
  public void close() {
    cluster.close();
    if (proxy != null) {
      proxy.close();
    }
  }

  private static List<String> createJvmOptions(Options options) {
    long memoryMebibytes = options.getServerMemoryBytes() >> 20;
    // The cache outside the heap has 3/4 of its size, so both take 13/16 of the memory.
    long heapMebibytes = memoryMebibytes * 13 / 28;
    List<String> jvmOptions =
        new ArrayList<>(
            List.of(
                "-XX:+AlwaysPreTouch",
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-XX:MaxDirectMemorySize=" + memoryMebibytes / 8 + "m"));
    if (options.serverCoreCount > 0) {
      // The servers load on all cores, but must size their thread pools for the pinned ones.
      jvmOptions.add("-XX:ActiveProcessorCount=" + options.serverCoreCount);
    }
    jvmOptions.addAll(options.serverJvmOptions);
    return jvmOptions;
  }

  /**
   * Uses {@link File}, which ignores the files that a running node deletes during the traversal.
   */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ManagedCluster::sumFileBytes).sum();
  }
}
