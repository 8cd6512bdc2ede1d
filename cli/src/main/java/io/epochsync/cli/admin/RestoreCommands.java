package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin restore} commands. */
@Command(name = "restore", description = "Close and open the cluster after a restore.")
final class RestoreCommands extends AdminSubcommand {
  @Command(
      name = "declare",
      description = "Declare a restore from copies of disks, which closes the cluster to tablets.")
  void declareRestore(
      @Parameters(paramLabel = "NAME", description = "A new name for this restore.") String name,
      @Option(
              names = "--resumed-memory",
              description =
                  "The nodes were resumed from memory snapshots, so no earlier cursor is trusted.")
          boolean isMemoryResumed)
      throws IOException {
    JsonNode result =
        getClient()
            .send(
                "POST",
                "/cluster/restores",
                Map.of("name", name, "isMemoryResumed", isMemoryResumed));
    if (!getClient().send("GET", "/cluster").path("isClosed").asBoolean()) {
      throw new IOException(
          "the cluster is open to tablets, because it was opened after the restore "
              + name
              + "; declare another restore with a new name");
    }
    getOutput()
        .printResult(
            result,
            "The cluster is closed to tablets. Repeat the lost access changes and purges, then run 'admin restore open'.");
  }

  @Command(name = "open", description = "Serve tablets again.")
  void openCluster() throws IOException {
    getOutput().printResult(getClient().send("POST", "/cluster/open"), "The cluster is open.");
  }
}
