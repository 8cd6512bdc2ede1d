package io.epochsync.cli.admin;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin device} commands. */
@Command(name = "device", description = "Revoke devices.")
final class DeviceCommands extends AdminSubcommand {
  @Command(name = "revoke", description = "Permanently revoke one device of a user.")
  int revokeDevice(
      @Parameters(paramLabel = "USER") String user,
      @Parameters(paramLabel = "DEVICE") String device)
      throws IOException {
    return sendChange(
        "DELETE",
        buildPath("/users/{}/devices/{}", user, device),
        Json.MAPPER.createObjectNode(),
        _ -> "Device " + device + " of " + user + " is revoked.");
  }
}
