package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The {@code admin rotate-cursor-key} command. */
@Command(
    name = "rotate-cursor-key",
    description = "Sign cursors with a new key. Existing cursors stay valid.")
final class RotateCursorKeyCommand extends AdminSubcommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    JsonNode response = getClient().send("POST", "/cluster/cursor-keys");
    getOutput().printResult(response, "The cursor key is rotated.");
    return 0;
  }
}
