package io.epochsync.cli.admin;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code admin user} commands. */
@Command(name = "user", description = "Show, suspend and resume users.")
final class UserCommands extends AdminSubcommand {
  @Command(name = "show", description = "Print a user's teams and devices.")
  void showUser(@Parameters(paramLabel = "USER") String user) throws IOException {
    getOutput().printDocument(getClient().send("GET", buildPath("/users/{}", user)));
  }

  @Command(
      name = "suspend",
      description = "End a user's access to all teams. No grant undoes this.")
  int suspendUser(@Parameters(paramLabel = "USER") String user) throws IOException {
    return setSuspension("PUT", user, " is suspended.");
  }

  @Command(name = "resume", description = "End a suspension, and apply the current memberships.")
  int resumeUser(@Parameters(paramLabel = "USER") String user) throws IOException {
    return setSuspension("DELETE", user, " is not suspended.");
  }

  private int setSuspension(String method, String user, String summarySuffix) throws IOException {
    return sendChange(
        method,
        buildPath("/users/{}/suspension", user),
        Json.MAPPER.createObjectNode(),
        _ -> user + summarySuffix);
  }
}
