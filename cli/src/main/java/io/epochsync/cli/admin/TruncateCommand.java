package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code admin truncate} command. */
@Command(
    name = "truncate",
    description = "Drop old changes from every feed. Tablets with older cursors resync.")
final class TruncateCommand extends AdminSubcommand implements Callable<Integer> {
  @Option(
      names = "--before",
      required = true,
      paramLabel = "TIME",
      description = "RFC 3339 time, such as 2027-01-01T00:00:00Z.")
  private String before;

  @Override
  public Integer call() throws IOException {
    JsonNode response = getClient().send("POST", "/truncate", Map.of("before", before));
    getOutput().printResult(response, "Changes committed before " + before + " are dropped.");
    return 0;
  }
}
