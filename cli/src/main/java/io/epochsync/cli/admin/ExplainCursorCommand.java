package io.epochsync.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin explain-cursor} command. */
@Command(
    name = "explain-cursor",
    description = "Print what a cursor holds and what its next pull would get.")
final class ExplainCursorCommand extends AdminSubcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TEAM")
  private String team;

  @Parameters(index = "1", paramLabel = "USER")
  private String user;

  @Parameters(index = "2", paramLabel = "CURSOR")
  private String cursor;

  @Option(
      names = "--device",
      paramLabel = "DEVICE",
      description = "Also check this device for a revocation.")
  private @Nullable String device;

  record Request(String team, String user, @Nullable String device, String cursor) {}

  @Override
  public Integer call() throws IOException {
    getOutput()
        .printDocument(
            getClient().send("POST", "/explain-cursor", new Request(team, user, device, cursor)));
    return 0;
  }
}
