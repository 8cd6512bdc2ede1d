package io.epochsync.cli.demo;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Runs a temporary cluster and the demo page in the foreground until a signal ends this process.
 */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster with synthetic patients, and serve a page with two tablets.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int PARTITION_COUNT = 8;
  private static final int MAX_PATIENTS_PER_TEAM = 6000;

  /** The launcher sets this property to the directory of the built page. */
  private static final String PAGE_DIRECTORY_PROPERTY = "epochsync.demo.directory";

  @Spec private CommandSpec spec;

  @Option(
      names = "--port",
      defaultValue = "7300",
      paramLabel = "PORT",
      description = "Loopback port of the page, or 0 for any free port.")
  private int port;

  @Option(
      names = "--patients-per-team",
      defaultValue = "1500",
      paramLabel = "COUNT",
      description =
          "Generated patients in each team, besides the five examples. At most "
              + MAX_PATIENTS_PER_TEAM
              + ".")
  private int patientsPerTeam;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (patientsPerTeam < 0 || patientsPerTeam > MAX_PATIENTS_PER_TEAM) {
      throw new ParameterException(
          spec.commandLine(),
          "--patients-per-team is " + patientsPerTeam + ", expected 0 to " + MAX_PATIENTS_PER_TEAM);
    }
    PrintWriter output = spec.commandLine().getOut();
    try (DemoServer server =
        new DemoServer(port, Path.of(System.getProperty(PAGE_DIRECTORY_PROPERTY, "web/dist")))) {
      Path directory = Files.createTempDirectory("epochsync-demo-");
      output
          .printf("starting %d nodes in %s, which is deleted at exit%n", NODE_COUNT, directory)
          .flush();
      try (LocalCluster cluster =
          LocalCluster.startTemporary(createClusterOptions(directory, server.getOrigins()))) {
        server.start(DemoData.populateCluster(cluster, patientsPerTeam));
        output.printf("ready %s/%n", server.getOrigins().getFirst()).flush();
        Thread.currentThread().join();
      }
    }
    return 0;
  }

  private static LocalClusterOptions createClusterOptions(Path directory, List<String> origins)
      throws IOException {
    return LocalClusterOptions.of(
            directory,
            NODE_COUNT,
            PARTITION_COUNT,
            LocalClusterOptions.findFreeBasePort(NODE_COUNT))
        .withJvmOptions(List.of("-Xmx512m"))
        .withConfigOverrides(Map.of("cors", Map.of("allowedOrigins", origins)));
  }
}
