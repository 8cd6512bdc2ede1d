package io.epochsync.cli.bench;

import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.bench.net.GeneratorMesh;
import io.epochsync.bench.report.Report;
import io.epochsync.bench.run.BenchmarkRun;
import io.epochsync.bench.run.RemoteCluster;
import io.epochsync.bench.run.SaturationRun;
import io.epochsync.bench.workload.Workload;
import io.epochsync.bench.workload.WorkloadLoader;
import io.epochsync.cli.TextFiles;
import io.epochsync.server.auth.SharedSecret;
import io.epochsync.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a workload against a cluster that it starts, or against a given one. */
@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Run a workload, check every answer and report the timings. Exits with 1 on any violation.")
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "WORKLOAD.yaml",
      description = "The workload; see docs/reference/benchmark.md.")
  private Path workloadFile;

  @Option(names = "--scale", paramLabel = "X", description = "Replaces the workload's scale.")
  private @Nullable Double scale;

  @Option(
      names = "--set",
      paramLabel = "KEY=YAML",
      description = "Replaces another key of the workload.")
  private Map<String, String> overrides = new TreeMap<>();

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Roles in each tablet's token, for servers with write rules.")
  private List<String> roles = new ArrayList<>();

  @Option(names = "--report", paramLabel = "FILE", description = "Where to write the JSON report.")
  private @Nullable Path reportFile;

  @Option(
      names = "--peer-data",
      paramLabel = "DIR",
      description =
          "Instead of the storm, measure each kind of request at saturation, and write the figures and the data for bin/compare-peers to DIR.")
  private @Nullable Path peerDataDirectory;

  @ArgGroup(exclusive = false, heading = "%nOn a cluster that the command starts:%n")
  private ManagedCluster.@Nullable Options managedOptions;

  @ArgGroup(exclusive = false, heading = "%nOn a given, empty cluster:%n")
  private @Nullable RemoteOptions remoteOptions;

  static final class RemoteOptions extends TargetOptions {
    @Option(
        names = "--generators",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Where each generator process of this run listens for the others.")
    @Nullable List<String> generators;

    @Option(
        names = "--generator-index",
        paramLabel = "N",
        description = "This process's index in --generators, from 0.")
    int generatorIndex;

    @Option(
        names = "--cursor-file",
        paramLabel = "FILE",
        description =
            "If FILE does not exist, only load the cluster and save the tablets' cursors in it. If it exists, skip loading.")
    @Nullable Path cursorFile;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (scale != null) {
      overrides.put("scale", scale.toString());
    }
    Workload workload = WorkloadLoader.parse(TextFiles.readText(workloadFile), overrides);
    if (peerDataDirectory != null) {
      return measureSaturation(workload, peerDataDirectory);
    }
    if (reportFile != null) {
      // An unwritable path fails now instead of after the run, and no earlier report stays behind.
      Files.writeString(reportFile, "");
    }
    Optional<Report> result =
        remoteOptions == null
            ? runOnManagedCluster(workload)
            : runOnRemoteCluster(workload, remoteOptions);
    if (result.isEmpty()) {
      return 0;
    }
    Report report = result.get();
    if (reportFile != null) {
      Files.writeString(reportFile, report.formatJson());
    }
    spec.commandLine().getOut().append(report.formatSummary()).flush();
    return report.getViolationCount() == 0 ? 0 : 1;
  }

  private int measureSaturation(Workload workload, Path outputDirectory)
      throws IOException, InterruptedException {
    if (remoteOptions != null || reportFile != null) {
      throw new IllegalArgumentException("--peer-data cannot be combined with --urls or --report");
    }
    Files.createDirectories(outputDirectory);
    PrintWriter progressOutput = spec.commandLine().getErr();
    try (ManagedCluster cluster =
        ManagedCluster.start(
            Objects.requireNonNullElseGet(managedOptions, ManagedCluster.Options::new),
            workload,
            progressOutput)) {
      long violationCount =
          SaturationRun.runWorkload(
              workload,
              cluster,
              new SecretTokenIssuer(cluster.getSecret(), roles),
              outputDirectory,
              progressOutput);
      return violationCount == 0 ? 0 : 1;
    }
  }

  private Optional<Report> runOnManagedCluster(Workload workload)
      throws IOException, InterruptedException {
    ManagedCluster.Options options =
        Objects.requireNonNullElseGet(managedOptions, ManagedCluster.Options::new);
    PrintWriter progressOutput = spec.commandLine().getErr();
    try (ManagedCluster cluster = ManagedCluster.start(options, workload, progressOutput)) {
      return BenchmarkRun.runWorkload(
          workload,
          cluster,
          new SecretTokenIssuer(cluster.getSecret(), roles),
          GeneratorMesh.createSingle(),
          null,
          progressOutput);
    }
  }

  private Optional<Report> runOnRemoteCluster(Workload workload, RemoteOptions options)
      throws IOException, InterruptedException {
    if (managedOptions != null) {
      throw new IllegalArgumentException(
          "--urls cannot be combined with options for a cluster that the command starts");
    }
    if (!workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          "the workload has faults, which cannot be applied to the cluster at --urls; pass --set faults=[] and apply them yourself");
    }
    TokenIssuer tokens = new SecretTokenIssuer(SharedSecret.read(options.secretFile), roles);
    try (RemoteCluster cluster = new RemoteCluster(options.urls, options.authorityFile);
        GeneratorMesh mesh =
            options.generators == null
                ? GeneratorMesh.createSingle()
                : GeneratorMesh.connect(
                    options.generators.stream()
                        .map(address -> Address.parse(address).toSocketAddress())
                        .toList(),
                    options.generatorIndex,
                    (workload + " " + options.urls + options.generators).hashCode())) {
      return BenchmarkRun.runWorkload(
          workload, cluster, tokens, mesh, options.cursorFile, spec.commandLine().getErr());
    }
  }
}
