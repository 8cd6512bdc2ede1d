package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin device} commands. */
@Command(name = "device", description = "Revoke devices.")
final class DeviceCommands extends AdminSubcommand {
  @Command(name = "revoke", description = "Permanently revoke one device of a user.")
  void revokeDevice(
      @Parameters(paramLabel = "USER") String user,
      @Parameters(paramLabel = "DEVICE") String device)
      throws IOException {
    JsonNode response = getClient().send("DELETE", buildPath("/users/{}/devices/{}", user, device));
    getOutput().printResult(response, "Device " + device + " of " + user + " is revoked.");
  }
}
