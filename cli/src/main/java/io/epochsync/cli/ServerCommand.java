package io.epochsync.cli;

import io.epochsync.server.config.ConfigLoader;
import io.epochsync.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until a signal ends this process. */
@Command(name = "server", description = "Run one node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's YAML configuration.")
  private Path configFile;

  @Option(
      names = "--create-cluster",
      description = "Create a new cluster of the seed nodes. Use it only for their first start.")
  private boolean createsCluster;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = ConfigLoader.load(configFile);
    throw new IOException(
        "node "
            + config.nodeId()
            + " cannot run: this build has no cluster runtime (createsCluster="
            + createsCluster
            + ")");
  }
}
