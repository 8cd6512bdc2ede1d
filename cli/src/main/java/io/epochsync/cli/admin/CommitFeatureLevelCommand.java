package io.epochsync.cli.admin;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin commit-feature-level} command. */
@Command(
    name = "commit-feature-level",
    description = "Finish a rolling upgrade. Releases without this level can no longer start.")
final class CommitFeatureLevelCommand extends AdminSubcommand implements Callable<Integer> {
  @Parameters(paramLabel = "LEVEL", description = "A level that every node supports.")
  private int level;

  @Override
  public Integer call() throws IOException {
    getOutput()
        .printResult(
            getClient().send("POST", "/cluster/feature-level", Map.of("level", level)),
            "Feature level " + level + " is committed.");
    return 0;
  }
}
