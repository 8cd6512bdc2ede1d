package io.epochsync.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link LocalCluster} in the foreground until a signal ends this process. */
@Command(
    name = "dev",
    description = "Start a development cluster on loopback, with one process per node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DevCommand implements Callable<Integer> {
  public static final String DEFAULT_DIRECTORY = ".epochsync";

  @Spec private CommandSpec spec;

  @Option(names = "--nodes", defaultValue = "3", paramLabel = "N", description = "Number of nodes.")
  private int nodeCount;

  @Option(
      names = "--partitions",
      defaultValue = "64",
      paramLabel = "N",
      description = "Number of partitions of a new cluster.")
  private int partitionCount;

  @Option(
      names = "--data-dir",
      defaultValue = DEFAULT_DIRECTORY,
      paramLabel = "DIR",
      description = "Directory of the cluster's files, which are reused.")
  private Path directory;

  @Option(
      names = "--base-port",
      defaultValue = "7400",
      paramLabel = "PORT",
      description =
          "Client port of node 0, or 0 for any free port. The next 199 ports are reserved.")
  private int basePort;

  @Option(names = "--tls", description = "Use TLS with a test authority, DIR/tls/authority.pem.")
  private boolean tls;

  @Option(
      names = "--cors-origin",
      paramLabel = "ORIGIN",
      description = "Browser origin that may call the API. Repeatable.")
  private String[] corsOrigins = {};

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Option for each node's JVM, as in --jvm-option=-Xmx1g. Repeatable.")
  private String[] jvmOptions = {};

  @Option(
      names = "--restore-data-id",
      paramLabel = "ID",
      description =
          "Create a cluster that waits for 'epochsync restore' of a backup with this data ID.")
  private @Nullable String restoreDataId;

  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "File of write rules, which the nodes reload when it changes.")
  private @Nullable Path policyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalClusterOptions options =
        LocalClusterOptions.of(
                directory,
                nodeCount,
                partitionCount,
                basePort == 0 ? LocalClusterOptions.findFreeBasePort(nodeCount) : basePort)
            .withTls(tls)
            .withJvmOptions(List.of(jvmOptions))
            .withConfigOverrides(
                Map.of(
                    "cors",
                    Map.of("allowedOrigins", corsOrigins),
                    "policy",
                    LocalCluster.createPolicyConfig(policyFile),
                    "cluster",
                    restoreDataId == null ? Map.of() : Map.of("restoreDataId", restoreDataId)));
    PrintWriter output = spec.commandLine().getOut();
    output
        .printf(
            "starting %d nodes with %d partitions; logs are in %s%n",
            nodeCount, partitionCount, directory.resolve("node-N/server.log"))
        .flush();
    try (LocalCluster cluster = LocalCluster.start(options)) {
      output.printf("ready %s%n", String.join(" ", cluster.getClientUrls())).flush();
      for (int node = 0; node < nodeCount; node++) {
        String name = "node " + node;
        var _ =
            cluster
                .getProcess(node)
                .onExit()
                .thenAccept(
                    process ->
                        output
                            .printf("%s exited with code %d%n", name, process.exitValue())
                            .flush());
      }
      // LocalCluster's shutdown hook stops the nodes on SIGINT and SIGTERM.
      Thread.currentThread().join();
    }
    return 0;
  }
}
