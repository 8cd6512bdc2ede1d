package io.epochsync.cli.admin;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin device} commands. */
@Command(name = "device", description = "Show and revoke devices.")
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

  @Command(name = "revoke-all", description = "Permanently revoke one device for all users.")
  int revokeSharedDevice(@Parameters(paramLabel = "DEVICE") String device) throws IOException {
    return sendChange(
        "DELETE",
        buildPath("/devices/{}", device),
        Json.MAPPER.createObjectNode(),
        _ -> "Device " + device + " is revoked for all users.");
  }

  @Command(name = "show", description = "Print the users and teams whose data a device may hold.")
  void showDevice(@Parameters(paramLabel = "DEVICE") String device) throws IOException {
    getOutput().printDocument(getClient().send("GET", buildPath("/devices/{}", device)));
  }
}
