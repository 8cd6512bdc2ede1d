package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code admin rotate-cursor-key} command. */
@Command(
    name = "rotate-cursor-key",
    description = "Sign cursors with a new key. Existing cursors stay valid.")
final class RotateCursorKeyCommand extends AdminSubcommand implements Callable<Integer> {
  @Option(names = "--wait", description = "Wait until every node has the key and it signs.")
  private boolean waitsForKey;

  @Override
  public Integer call() throws IOException {
    JsonNode response = getClient().send("POST", "/cluster/cursor-keys");
    if (waitsForKey) {
      pollUntil(
          "/cluster",
          status -> status.path("signingKeyId").asInt() >= response.path("keyId").asInt(),
          _ -> "Waiting until every node has stored the key.");
    }
    getOutput()
        .printResult(
            response,
            waitsForKey
                ? "The new key signs cursors."
                : "The new key will sign cursors once every node has stored it.");
    return 0;
  }
}
